package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Share;
import dev.tidemark.model.Index;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one collection's waiting changes may be loaded. A change is reserved on all its
 * nodes or on none, so half-loaded targets cannot block each other, and only reserved changes enter
 * a next. A backlog of any size thus passes through the free memory in whole versions.
 */
public final class Reservations {
  /** Bounds the list of seals that each assignment repeats. */
  private static final int MAX_SEALS_AHEAD = 256;

  /** How far a waiting change has come. One without a ticket has not asked for room yet. */
  private sealed interface Ticket {}

  /**
   * It found no room, and keeps its place.
   *
   * @param lasting false if the room will come by itself
   */
  private record Queued(long since, boolean lasting) implements Ticket {}

  /**
   * Its bytes are set aside on every active copy's node. It keeps them if it enters a next.
   *
   * @param inRoomOf the lost index that it replaces, if it was given that index's room
   */
  private record Reserved(Waiting change, @Nullable StoredObject inRoomOf) implements Ticket {}

  /** Its load stalled, so it gave its room back for a while. */
  private record Backoff(long until) implements Ticket {}

  /**
   * What a change asks of each node that it touches.
   *
   * @param inTheWay the copies for heat that it does not fit beside. They are evicted only once it
   *     has its room, or each pass would admit and evict them again ({@code ReservationsTest}).
   */
  private record Ask(Map<ReplicaState, Claim> claims, List<ReplicaState> inTheWay) {}

  private final ReplicaSet collection;
  private final Ledgers ledgers;
  private final Footprint footprint;
  private final UnbuiltPatches unbuilt;
  private final Map<Long, Ticket> tickets = new HashMap<>();

  private @Nullable Shortage shortage;

  public Reservations(ReplicaSet collection, Ledgers ledgers) {
    this.collection = collection;
    this.ledgers = ledgers;
    this.footprint = new Footprint(collection);
    this.unbuilt = new UnbuiltPatches(collection);
    collection
        .backlog()
        .inNext()
        .forEach(change -> tickets.put(change.number(), new Reserved(change, null)));
  }

  /**
   * Reserves every waiting change that fits.
   *
   * @param lost the objects that the store has lost
   * @return our own compactions that grow and lack room, and the flushes that are too long for it,
   *     with the bytes that they lack
   */
  public Map<Waiting, Long> reserve(Set<StoredObject> lost) {
    reserveSeals(collection.backlog().seals());
    var unfit = new LinkedHashMap<Waiting, Long>();
    // Replacements are independent, so one that would grow a node holds up none that would shrink
    // it. But one that waits its turn speaks for all those behind it on the same shards.
    ShardSet queued = ShardSet.EMPTY;
    for (Waiting change : collection.backlog().replacements()) {
      if (isReserved(change) || isResting(change)) {
        continue;
      }
      StoredObject mended = lostIndex(change, lost);
      if (mended == null && queued.intersects(shardsOf(change)) && queues(change)) {
        continue;
      }
      Ask ask = ask(change);
      Map<ReplicaState, Claim> claims = ask.claims();
      Ledger.Line line = mended == null ? lineOf(change, claims) : Ledger.Line.DELETES;
      if (change.flushesTail()) {
        claims.replaceAll(
            (replica, claim) -> claim.stoppingAt(ledgers.of(replica.node()).lineToLoad(true)));
      } else if (line != Ledger.Line.DELETES) {
        claims.replaceAll((_, claim) -> claim.stoppingAt(line));
      }
      long lack = awaitRoom(change, claims);
      if (lack > 0) {
        boolean grows = line == Ledger.Line.ROWS || line == Ledger.Line.CAN_WAIT;
        if (change.flushesTail()
            ? isTooLong(change, claims)
            : grows && collection.state().isOwn(change)) {
          unfit.put(change, lack);
        }
      } else if (mended == null && awaitsTurn(change, claims)) {
        queued =
            claims.keySet().stream()
                .map(ReplicaState::activeShards)
                .reduce(queued, ShardSet::union);
      } else {
        // No version loads until all its lost indexes are replaced, so they cannot go a few at a
        // time. The node never loaded the lost one, so its room is really free.
        grant(change, ask, mended);
      }
    }
    return unfit;
  }

  /**
   * Whether a flush of fewer entries could do with the room that every flush may have, or could
   * pass through what is left beside the tail.
   */
  private boolean isTooLong(Waiting flush, Map<ReplicaState, Claim> claims) {
    return collection.state().tail().log().countThrough(((Waiting.Compaction) flush).flushes()) > 1
        && claims.entrySet().stream().anyMatch(it -> isTooLong(it.getValue(), it.getKey()));
  }

  private boolean isTooLong(Claim flush, ReplicaState replica) {
    Ledger ledger = ledgers.of(replica.node());
    return flush.growth() > ledger.flushStep()
        || ledger.lack(flush, replica) > ledger.lack(flush.withLoad(0), replica);
  }

  private void reserveSeals(List<Waiting.Seal> seals) {
    int first = reservedSeals().size();
    // Seals enter in order, so none keeps its room behind one that has lost its own.
    for (Waiting.Seal seal :
        seals.subList(first, Math.min(seals.size(), MAX_SEALS_AHEAD + first))) {
      tickets.computeIfPresent(
          seal.number(), (_, ticket) -> ticket instanceof Reserved ? null : ticket);
    }
    for (int at = first; at < Math.min(seals.size(), MAX_SEALS_AHEAD); at++) {
      Waiting.Seal seal = seals.get(at);
      if (!collection.state().mayLoad(seal) || isResting(seal)) {
        return;
      }
      Ask ask = ask(seal);
      boolean onlyDeletes =
          seal.transfer() == null
              && seal.alterations().isEmpty()
              && seal.segments().stream().map(Segment::content).allMatch(Intake::hasOnlyDeletes);
      ask.claims()
          .replaceAll(
              (replica, claim) ->
                  claim.stoppingAt(ledgers.of(replica.node()).lineToLoad(onlyDeletes)));
      if (awaitsFlush(seal, ask.claims())
          || awaitRoom(seal, ask.claims()) > 0
          || awaitsTurn(seal, ask.claims())) {
        return;
      }
      grant(seal, ask, null);
    }
  }

  /**
   * A seal has the entries before it built beside it. If only those lack room, it waits for their
   * flush, which needs none that the seal's own write did not leave ({@code FlushRoomTest}).
   */
  private boolean awaitsFlush(Waiting.Seal seal, Map<ReplicaState, Claim> claims) {
    for (Map.Entry<ReplicaState, Claim> each : claims.entrySet()) {
      long under = footprint.toBuild(seal, each.getKey().activeShards());
      long lack =
          under == 0 ? 0 : ledgers.of(each.getKey().node()).lack(each.getValue(), each.getKey());
      if (lack > 0 && lack <= under) {
        await(seal, each.getKey(), each.getValue().withLoad(0), lack, false);
        return true;
      }
    }
    return false;
  }

  /**
   * A replacement that takes more than it frees, on its nodes taken together, stops where rows do.
   * A cut by shards can wait, and would otherwise fill a small node until no write fits. One that
   * splits an oversize segment stops at no line, since that segment is what has lowered them
   * (SmallerBudgetsTest).
   */
  private Ledger.Line lineOf(Waiting change, Map<ReplicaState, Claim> claims) {
    long input = footprint.largestInput(change);
    boolean splits =
        collection.state().isOwn(change)
            && Footprint.largest(change.added(), collection.allShards()) < input;
    long growth = 0;
    for (Map.Entry<ReplicaState, Claim> each : claims.entrySet()) {
      growth += each.getValue().growth();
      if (splits && Ledger.isOversize(input, ledgers.of(each.getKey().node()).step())) {
        return Ledger.Line.BUDGET;
      }
    }
    if (growth <= 0) {
      return Ledger.Line.DELETES;
    }
    return collection.state().isOwn(change) && Footprint.cutsByShards(change)
        ? Ledger.Line.CAN_WAIT
        : Ledger.Line.ROWS;
  }

  /** A minor compaction is in the seals' lane, since it is what keeps their number down. */
  private static boolean queues(Waiting change) {
    return !(change instanceof Waiting.Seal)
        && change.added().stream().noneMatch(each -> each.origin() == Segment.Origin.GATHER);
  }

  private static ShardSet shardsOf(Waiting change) {
    ShardSet shards = change instanceof Waiting.Swap swap ? swap.shards() : ShardSet.EMPTY;
    for (Segment segment : change.added()) {
      shards = shards.union(segment.content().shards());
    }
    return shards;
  }

  /** A copy for heat holds up no change. */
  private Ask ask(Waiting change) {
    // A flush stores kept rows. The seals behind it may wait for it, so it does not wait for them.
    Claim.Kind kind =
        change instanceof Waiting.Seal || change.flushesTail()
            ? Claim.Kind.KEPT
            : Claim.Kind.PASSING;
    boolean queues = queues(change);
    KeptShards kept = KeptShards.of(collection);
    var claims = new LinkedHashMap<ReplicaState, Claim>();
    var inTheWay = new ArrayList<ReplicaState>();
    for (ReplicaState replica : collection.replicas()) {
      ShardSet shards = replica.activeShards();
      List<StoredObject> objects = change.objectsFor(shards);
      long growth =
          change instanceof Waiting.Seal seal
              ? footprint.added(List.of(seal), shards)
              : footprint.growth(change, shards);
      long toBuild = unbuilt.bytes(change, shards) + footprint.toBuild(change, shards);
      if (objects.isEmpty() && growth == 0 && toBuild == 0) {
        continue;
      }
      // No ledger has the slot of an on-demand collection, which it needs in order to wake.
      long largest =
          !(change instanceof Waiting.Seal) && collection.state().spec().onDemand()
              ? footprint.largestWith(change)
              : Footprint.largest(change.added(), shards);
      long load = replica.held().bytesToAdd(objects) + toBuild + footprint.rebuilt(change, replica);
      if (change.flushesTail() && toBuild > ledgers.of(replica.node()).flushStep()) {
        growth += toBuild; // The compaction that stores so many rows may not fit the slot.
      }
      var claim = new Claim(kind, Ledger.Line.DELETES, load, growth + toBuild, largest, queues);
      if (collection.isDraft()) {
        claims.put(replica, claim.asOptional());
      } else if (!kept.isOptional(replica)) {
        claims.put(replica, claim);
      } else if (fitsBesideOthers(replica, claim)) {
        claims.put(replica, claim.asOptional());
      } else if (KeptShards.isDispensable(replica, inTheWay)) {
        inTheWay.add(replica);
      } else {
        claims.put(replica, claim);
      }
    }
    return new Ask(claims, inTheWay);
  }

  private @Nullable StoredObject lostIndex(Waiting change, Set<StoredObject> lost) {
    return !lost.isEmpty() && change instanceof Waiting.Swap swap
        ? collection
            .state()
            .current()
            .piece(swap.segment())
            .flatMap(piece -> piece.content().index(swap.index().field()))
            .map(Index::object)
            .filter(lost::contains)
            .orElse(null)
        : null;
  }

  /**
   * A silent entry pins old versions for many seconds. A hot collection's seals then filled its
   * extra copies' nodes, and waited there with those of every neighbour (HeatTest).
   */
  private boolean fitsBesideOthers(ReplicaState extra, Claim claim) {
    Ledger ledger = ledgers.of(extra.node());
    Claim optional = claim.asOptional();
    return ledger.lack(optional) == 0 && (claim.queues() || ledger.delay(optional, 0) == 0);
  }

  /** Waits on each node that lacks the room for good, and returns the most that one lacks. */
  private long awaitRoom(Waiting change, Map<ReplicaState, Claim> claims) {
    long most = 0;
    for (Map.Entry<ReplicaState, Claim> each : claims.entrySet()) {
      long lack = ledgers.of(each.getKey().node()).lack(each.getValue(), each.getKey());
      if (lack > 0) {
        most = Math.max(most, lack);
        await(change, each.getKey(), each.getValue(), lack, true);
      }
    }
    return most;
  }

  /** Waits on all its nodes if it may not yet load on one of them, and says whether it does. */
  private boolean awaitsTurn(Waiting change, Map<ReplicaState, Claim> claims) {
    long since = queuedSince(change);
    ToLongFunction<Map.Entry<ReplicaState, Claim>> delay =
        each -> ledgers.of(each.getKey().node()).delay(each.getValue(), since);
    boolean delayed = false;
    for (Map.Entry<ReplicaState, Claim> each : claims.entrySet()) {
      delayed |= delay.applyAsLong(each) > 0;
    }
    if (!delayed) {
      return false;
    }
    for (Map.Entry<ReplicaState, Claim> each : claims.entrySet()) {
      await(change, each.getKey(), each.getValue(), delay.applyAsLong(each), false);
    }
    return true;
  }

  private long queuedSince(Waiting change) {
    return tickets.get(change.number()) instanceof Queued old ? old.since() : collection.now();
  }

  private void await(
      Waiting change, ReplicaState replica, Claim claim, long bytes, boolean lasting) {
    long since = queuedSince(change);
    ShardSet held = replica.activeShards();
    ShardSet shards = shardsOf(change).intersection(held);
    var waiter =
        new Shortage(
            replica,
            (shards.isEmpty() ? held : shards).first(),
            change instanceof Waiting.Seal ? Shortage.Subject.SEAL : Shortage.Subject.REPLACEMENT,
            claim,
            bytes,
            lasting,
            since);
    ledgers.of(replica.node()).await(waiter);
    shortage = shortage == null && bytes > 0 ? waiter : shortage;
    tickets.put(change.number(), new Queued(since, lasting));
    collection.wakeAtNextTick();
  }

  private void grant(Waiting change, Ask ask, @Nullable StoredObject inRoomOf) {
    for (ReplicaState extra : ask.inTheWay()) {
      extra.setActive(List.of());
      collection.wakeAtNextTick();
    }
    tickets.put(change.number(), new Reserved(change, inRoomOf));
    ask.claims()
        .forEach(
            (replica, claim) -> {
              replica.held().stage(change, replica.activeShards());
              ledgers.of(replica.node()).add(replica, shareOf(claim, change));
            });
  }

  private static Share shareOf(Claim claim, Waiting change) {
    return new Share(
        claim.load(),
        change instanceof Waiting.Seal ? 0 : claim.load(),
        claim.growth(),
        claim.kind() == Claim.Kind.OPTIONAL ? claim.growth() : 0,
        claim.kind() == Claim.Kind.PASSING ? Math.max(0, claim.growth()) : 0,
        0,
        0,
        0);
  }

  private boolean isResting(Waiting change) {
    boolean resting =
        tickets.get(change.number()) instanceof Backoff(long until) && collection.now() < until;
    if (resting) {
      collection.wakeAtNextTick();
    }
    return resting;
  }

  /** Gives a change's room back. It asks for it again after {@code ms}. */
  public void giveBack(Waiting change, long ms) {
    tickets.put(change.number(), new Backoff(collection.now() + ms));
  }

  /** Begins a pass: forgets what the last one was short of, and the changes that wait no longer. */
  public void reset() {
    shortage = null;
    if (tickets.size() > 2 * collection.state().waiting().size()) {
      tickets.keySet().retainAll(collection.waitingNumbers());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A backlog merge puts another change under the number.
  public boolean isReserved(Waiting change) {
    return tickets.get(change.number()) instanceof Reserved reserved
        && (reserved.change() == change || isMended(reserved.change(), change));
  }

  /**
   * A seal keeps its room while its lost indexes are replaced. Each would otherwise start its whole
   * load afresh ({@code VersionFailuresTest}).
   */
  private static boolean isMended(Waiting before, Waiting now) {
    return !before.added().isEmpty()
        && !now.added().isEmpty()
        && before.added().getFirst().id() == now.added().getFirst().id();
  }

  /** The lost index whose room a swap was given, if it was. */
  public @Nullable StoredObject inRoomOf(Waiting change) {
    return tickets.get(change.number()) instanceof Reserved reserved ? reserved.inRoomOf() : null;
  }

  /** The seals that load ahead of next. They are always the oldest. */
  public List<Waiting.Seal> reservedSeals() {
    List<Waiting.Seal> seals = collection.backlog().seals();
    int count = 0;
    while (count < seals.size() && isReserved(seals.get(count))) {
      count++;
    }
    return seals.subList(0, count);
  }

  public List<Waiting> reservedReplacements() {
    List<Waiting> all = collection.backlog().replacements();
    return all.isEmpty() ? all : all.stream().filter(this::isReserved).toList();
  }

  /** The numbers of the replacements that cannot load until somebody makes room. */
  public Set<Long> lackingRoom() {
    var numbers = new HashSet<Long>();
    for (Waiting change : collection.backlog().replacements()) {
      if (tickets.get(change.number()) instanceof Queued queued && queued.lasting()) {
        numbers.add(change.number());
      }
    }
    return numbers;
  }

  /** The reserved changes that are not in next. */
  public List<Waiting> staged() {
    var staged = new ArrayList<>(reservedReplacements());
    staged.addAll(reservedSeals());
    return staged;
  }

  /** What the first change that found no room is short of. Seals ask first. */
  public @Nullable Shortage shortage() {
    return shortage;
  }

  /** Whether the first seal that is not reserved waits until somebody makes room. */
  public boolean sealLacksRoom() {
    return shortage != null && shortage.lasting() && shortage.subject() == Shortage.Subject.SEAL;
  }

  public Footprint footprint() {
    return footprint;
  }

  public UnbuiltPatches unbuiltPatches() {
    return unbuilt;
  }

  public void checkInvariants() {
    Invariant.check(
        collection.backlog().inNext().stream().allMatch(this::isReserved),
        "next has only reserved changes");
  }
}
