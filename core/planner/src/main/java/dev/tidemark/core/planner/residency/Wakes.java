package dev.tidemark.core.planner.residency;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Need;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Residency;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Takes on-demand collections from state to state. The only transitions are:
 *
 * <ul>
 *   <li>asleep to waking, by a record that places all its copies: for a search, a publish or a
 *       rollback, or for changes that only its own engine can check;
 *   <li>waking to awake, once every shard has a copy in sync. Its entries get their routes then;
 *   <li>either to asleep, by a record that has all its copies leave: see {@link Sleep}.
 * </ul>
 *
 * Only the placement is durable. Callers ask a new planner again.
 */
public final class Wakes {
  private static final int MAX_WAKES = 4_096;

  /** How long the oldest wake waits for others' room before it displaces a better collection. */
  private static final long PATIENT_MS = 1_000;

  /** A round ends once so many wakes have had to wait. */
  private static final int MAX_PASSED = 4;

  /** A sleeper wakes for so many of its engine's own seals, long before writers are pushed back. */
  private static final int MAX_UNCHECKED_SEALS = 64;

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Ledgers ledgers;
  private final Uses uses;
  private final Victims victims;
  private final Sleep sleep;
  private final FailedLoaders failed;

  /** In the order of their turns. One that is placed goes last, as it may need another. */
  private final SequencedMap<ReplicaSet, Wake> wakes = new LinkedHashMap<>();

  /** Those that something has happened to. A tick adds them all. */
  private final SequencedSet<Wake> due = new LinkedHashSet<>();

  /** A wake that has left a collection's reason to wake as it was is not repeated sooner. */
  private static final long AGAIN_MS = 20_000;

  /** When a collection last woke with changes waiting or objects lost, and its last change then. */
  private record Attempt(long at, long change) {}

  private final Map<String, Attempt> wokenFor = new HashMap<>();

  /** Whether something has happened that may give a wake its room. */
  private boolean roundDue;

  public Wakes(PlannerState planner, Runtimes runtimes, Ledgers ledgers) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.ledgers = ledgers;
    uses = new Uses(planner);
    failed = new FailedLoaders(planner);
    victims = new Victims(planner, uses);
    sleep = new Sleep(planner, runtimes, ledgers, uses, victims, wakes);
    ledgers.wakeRoom().plan();
  }

  public void handle(Call.Wake call, Outcome<Object> outcome) {
    CollectionRuntime target = runtimes.get(call.collection());
    if (target.replicas().maySleep() || target.replicas().isWaking()) {
      want(runtimes.get(DraftName.owner(target.name()))).add(target, call.ticket(), outcome);
    } else {
      outcome.answer(
          new Call.Woken(Wake.entries(target), target.state().placement().entries(), false));
    }
  }

  public void used(Call.WakeUsed call) {
    makeDue(call.collection()).ifPresent(wake -> wake.used(call.ticket()));
  }

  /**
   * Notes which collections a node has searched, and which it may have begun to admit searches of.
   */
  public void reported(FromPeer.Report report) {
    if (report.heat() != null) {
      uses.searched(report.heat().keySet());
    }
    report.holdings().forEach(holding -> makeDue(holding.collection()));
  }

  /** Returns the wake of a collection or of a draft's collection, if there is one. */
  private Optional<Wake> makeDue(String name) {
    if (wakes.isEmpty()) {
      return Optional.empty();
    }
    Optional<Wake> wake = runtimes.find(DraftName.owner(name)).map(it -> wakes.get(it.replicas()));
    wake.ifPresent(due::add);
    return wake;
  }

  private Wake want(CollectionRuntime collection) {
    Wake wake = wakes.get(collection.replicas());
    if (wake == null) {
      if (wakes.size() >= MAX_WAKES) {
        throw new TidemarkException(ErrorCode.OVERLOADED, "too many collections are waking");
      }
      wake = new Wake(collection);
      wakes.put(collection.replicas(), wake);
      collection.unloaded().awaited(true);
      roundDue = true;
    }
    due.add(wake);
    return wake;
  }

  /**
   * Wakes a collection for a publish or rollback, and makes room for the drafts that it loads. Says
   * whether the call can go on. It is to be asked again for as long as the call waits. A sleeper
   * that no longer fits is switched where it lies, since that may be its cure ({@code SleepTest}).
   */
  public boolean prepareSwitch(CollectionRuntime collection, List<CollectionRuntime> drafts) {
    if (!collection.state().spec().onDemand()) {
      return drafts.stream().noneMatch(sleep::makeRoomFor);
    }
    if (collection.state().isAsleep() && isHopeless(collection)) {
      ledgers.wakeRoom().reclaim();
      if (collection.state().spec().opaque()) {
        throw noRoom(collection); // Only its engine could check the new files.
      }
      return true;
    }
    Wake wake = want(collection);
    wake.prolong();
    return !makeRoom(wake, drafts) && !collection.state().isAsleep() && !wake.isLoading();
  }

  /**
   * If drafts cannot fit beside their collection where that is, it sleeps and wakes where they can.
   */
  private boolean makeRoom(Wake wake, List<CollectionRuntime> drafts) {
    CollectionRuntime collection = wake.collection;
    if (collection.state().isAsleep()) {
      wake.drafts = drafts;
      return true;
    } else if (drafts.stream().anyMatch(sleep::makeRoomFor)) {
      return true;
    } else if (wake.drafts.containsAll(drafts)
        || wake.hasRunningSearches()
        || drafts.stream().allMatch(it -> it.unloaded().lack() == null)) {
      return false;
    }
    wake.drafts = Stream.concat(wake.drafts.stream(), drafts.stream()).distinct().toList();
    Need both = needWithDrafts(wake);
    boolean moves =
        collection.state().spec().onDemand()
            && !fitsWhereItIs(collection, both, Ledger::roomToWake)
            && fitsSomewhere(both);
    if (moves) {
      sleep.putToSleep(collection);
    }
    return moves;
  }

  private static Need needWithDrafts(Wake wake) {
    Need need = wake.collection.footprint().toWake();
    int shards = need.spec().shards();
    for (CollectionRuntime draft : wake.drafts) {
      Need its = draft.footprint().toWake();
      need =
          need.plus(some -> its.of(some.scaled(shards, its.spec().shards())), its.largestSegment());
    }
    return need;
  }

  private boolean fitsWhereItIs(
      CollectionRuntime collection, Need need, ToLongBiFunction<Ledger, Long> room) {
    return collection.state().placement().asked(need.spec().copies()).stream()
        .allMatch(
            copy ->
                need.of(copy.shards())
                    <= Math.max(
                        0,
                        room.applyAsLong(
                            ledgers.of(planner.node(copy.node())), need.largestSegment())));
  }

  private boolean fitsSomewhere(Need need) {
    return fitsOn(need, NodeState::isLive);
  }

  private boolean fitsOn(Need need, Predicate<NodeState> nodes) {
    return !need.place(1, nodesFor(need, nodes), node -> node.roomToWake(need.largestSegment()))
        .isEmpty();
  }

  private List<Ledger> nodesFor(Need need, Predicate<NodeState> test) {
    return planner.nodes().stream()
        .filter(node -> test.test(node) && node.info().canServe(need.spec()))
        .map(ledgers::of)
        .toList();
  }

  /** Whether neither a rewrite nor a node that is only restarting would let a sleeper wake. */
  private boolean isHopeless(CollectionRuntime collection) {
    return !ledgers.wakeRoom().hasRoomForOneCopy(collection.footprint().toWake())
        && !collection.unloaded().shrink();
  }

  private static TidemarkException noRoom(CollectionRuntime collection) {
    return new TidemarkException(
        ErrorCode.NO_ROOM,
        "%s needs %d bytes for each copy, which the nodes lack beside the collections that stay in memory; start or add a node, or give the nodes a larger budget"
            .formatted(collection.name(), collection.footprint().toWake().whole()));
  }

  /** To be called before each pass, so that no claim is refused room which a sleep would make. */
  public void relieveNodes() {
    for (NodeState node = planner.agenda().pollCrowded();
        node != null;
        node = planner.agenda().pollCrowded()) {
      sleep.relieve(ledgers.of(node));
    }
  }

  /** To be called after each pass. */
  public void passed(CollectionRuntime collection) {
    makeDue(collection.name());
    if (!collection.state().spec().onDemand()) {
      return;
    }
    ledgers.wakeRoom().keep(collection.footprint().toWake());
    Wake wake = wakes.get(collection.replicas());
    if (collection.state().isAsleep()) {
      roundDue |= wake != null;
      wakeUnasked(collection);
      return;
    }
    uses.of(collection.name());
    failed.note(collection.replicas());
    if (collection.state().waiting().isEmpty() && collection.losses().lost().isEmpty()) {
      wokenFor.remove(collection.name());
    } else if (collection.isStuck()) {
      noteAttempt(collection);
    }
    if ((wake == null || !wake.hasRunningSearches()) && sleep.hasOutgrownItsNodes(collection)) {
      sleep.putToSleep(collection);
    }
  }

  /**
   * What replaces or removes an engine's own files frees nothing until the engine has loaded it.
   * And only a node can put back an object that the store has lost, or find that it is back.
   */
  private void wakeUnasked(CollectionRuntime collection) {
    CollectionState state = collection.state();
    Attempt last = wokenFor.getOrDefault(collection.name(), new Attempt(-AGAIN_MS, 0));
    boolean forEngine =
        state.spec().opaque()
            && last.change() < state.counters().change()
            && (state.waiting().size() >= MAX_UNCHECKED_SEALS
                || state.waiting().stream()
                    .anyMatch(it -> !(it instanceof Waiting.Seal) || !it.alterations().isEmpty()));
    boolean forLoss =
        !collection.losses().lost().isEmpty() && planner.now() - last.at() >= AGAIN_MS;
    if ((forEngine || forLoss) && wakes.size() < MAX_WAKES / 2) {
      want(collection).prolong();
      collection.replicas().wakeAtNextTick();
    }
  }

  public void tick() {
    sleep.tick();
    // A step that no event calls for is otherwise left to the round, which can take a minute.
    wakes.values().stream()
        .filter(Wake::isAwaited)
        .forEach(wake -> wake.collection.replicas().wakeAtNextTick());
    due.addAll(wakes.values());
    roundDue = !wakes.isEmpty();
  }

  /**
   * Answers callers, ends holds, and places what can be placed. Says whether any pass is now due.
   */
  public boolean advance() {
    boolean changed = false;
    while (!due.isEmpty()) {
      Wake wake = due.removeFirst();
      boolean hadSearches = wake.hasRunningSearches();
      wake.answer();
      CollectionRuntime collection = wake.collection;
      if (wake.isOver()) {
        wakes.remove(collection.replicas());
        ended(collection);
      } else if (collection.state().spec().onDemand()) {
        if (!hadSearches && wake.hasRunningSearches()) {
          uses.of(collection.name()).woke(planner.now());
        }
        changed |= mend(wake);
      }
    }
    return (roundDue && round()) || changed;
  }

  private void ended(CollectionRuntime collection) {
    collection.unloaded().awaited(false);
    collection.replicas().wakeAtNextTick();
    roundDue = true;
    if (collection.state().isAsleep() && !collection.replicas().isDropped()) {
      uses.fellAsleep(collection.name());
    }
  }

  /**
   * A collection whose nodes are down or cannot load it wakes elsewhere, which is quicker than a
   * repair.
   */
  private boolean mend(Wake wake) {
    CollectionRuntime collection = wake.collection;
    boolean placed = !collection.state().isAsleep();
    if (placed && wake.isAwaited() && !awaitsRollCall() && isBetterOffElsewhere(wake)) {
      sleep.putToSleep(collection);
      return true;
    }
    List<CollectionRuntime> drafts = wake.searchedDrafts();
    return !drafts.isEmpty() && makeRoom(wake, drafts) && placed;
  }

  private boolean isBetterOffElsewhere(Wake wake) {
    ReplicaSet replicas = wake.collection.replicas();
    if (!wake.hasCopiesWhere(it -> it.node().isLive())) {
      return fitsSomewhere(wake.collection.footprint().toWake());
    }
    return replicas.isWaking()
        && !wake.hasCopiesWhere(it -> it.node().isLive() && !FailedLoaders.fails(it))
        && fitsOn(
            wake.collection.footprint().toWake(), node -> node.isOpen() && !failed.includes(node));
  }

  /** A new planner would otherwise put every copy on the first node to report. */
  private boolean awaitsRollCall() {
    return planner.now() < Timing.SILENCE_MS
        && planner.nodes().stream().anyMatch(node -> node.presence() == NodeState.Presence.UNHEARD);
  }

  private boolean round() {
    if (awaitsRollCall()) {
      return false;
    }
    roundDue = false;
    var round = new WakePlacement(planner, ledgers, sleep, victims, failed);
    wakes.keySet().stream().filter(sleep::isHeld).forEach(round::hold);
    var placed = new ArrayList<Wake>();
    int passed = 0;
    for (Iterator<Wake> all = wakes.values().iterator(); all.hasNext() && passed < MAX_PASSED; ) {
      Wake wake = all.next();
      CollectionRuntime collection = wake.collection;
      if (!collection.state().isAsleep() || !wake.hasStoppedAdmitting()) {
        continue;
      }
      collection.unloaded().skipWrites();
      switch (choose(round, wake)) {
        case WakePlacement.Place(List<Copy> copies) -> {
          wake.placed();
          place(collection, copies);
          placed.add(wake);
        }
        case WakePlacement.Wait _ -> {
          if (passed++ == 0) {
            wake.firstInLineAt = Math.min(wake.firstInLineAt, planner.now());
          }
        }
        case WakePlacement.NoRoom _ -> {
          ledgers.wakeRoom().reclaim();
          if (isHopeless(collection)) {
            wake.refuse(noRoom(collection));
            due.add(wake);
          }
        }
      }
    }
    placed.forEach(wake -> wakes.putLast(wake.collection.replicas(), wake));
    return !placed.isEmpty();
  }

  private WakePlacement.Verdict choose(WakePlacement round, Wake wake) {
    Need need = needWithDrafts(wake);
    return round.choose(
        wake.drafts.isEmpty() || fitsSomewhere(need) ? need : wake.collection.footprint().toWake(),
        uses.of(wake.collection.name()),
        planner.now() - PATIENT_MS < wake.firstInLineAt);
  }

  private void noteAttempt(CollectionRuntime collection) {
    wokenFor.put(
        collection.name(), new Attempt(planner.now(), collection.state().counters().change()));
  }

  private void place(CollectionRuntime collection, List<Copy> copies) {
    noteAttempt(collection);
    sleep.place(collection, collection.state().placement().assign(copies));
    relieveNodes();
  }

  /**
   * Changes a collection's residency. A sleeper that is to stay in memory wakes for that.
   *
   * @throws TidemarkException with NO_ROOM if it could then not be served
   */
  public void setResidency(CollectionRuntime collection, Residency wanted) {
    CollectionSpec spec = collection.state().spec();
    if (collection.replicas().isDraft()) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "a draft has its collection's residency");
    }
    if (spec.onDemand() && wanted == Residency.MEMORY) {
      admitToMemory(collection);
      forget(collection);
    } else if (!spec.onDemand() && wanted == Residency.ON_DEMAND) {
      requireRoomToWake(collection);
    }
    collection
        .replicas()
        .record(new CatalogRecord.Redefined(spec.name(), spec.withResidency(wanted)));
    collection.accounts().book();
    collection.replicas().wake();
    if (wanted == Residency.ON_DEMAND) {
      ledgers.wakeRoom().keep(collection.footprint().toWake());
    }
  }

  /**
   * Deletes may fill a node further than a wake can. A collection that they had filled went off
   * line with the new residency, and had no room for the old ({@code WakeRoomTest}).
   */
  private void requireRoomToWake(CollectionRuntime collection) {
    Need need = collection.footprint().toWake();
    List<Copy> withRoom =
        collection.state().placement().serving().stream()
            .filter(
                copy -> {
                  Shortage lack = collection.admission().shortageOf(copy);
                  return lack == null || !lack.lasting();
                })
            .toList();
    int copies =
        Math.min(need.spec().copies(), Coverage.of(withRoom).fewest(need.spec().allShards()));
    var own = new HashMap<Ledger, Long>();
    collection
        .replicas()
        .replicas()
        .forEach(it -> own.put(ledgers.of(it.node()), it.share().kept()));
    if (copies > 0
        && need.whole() > 0
        && !ledgers.wakeRoom().hasRoomFor(copies, need, it -> own.getOrDefault(it, 0L))) {
      throw noRoom(collection);
    }
  }

  private void admitToMemory(CollectionRuntime collection) {
    boolean asleep = collection.state().isAsleep();
    if (asleep) {
      collection.unloaded().skipWrites();
    }
    Need need = collection.footprint().toWake();
    List<Ledger> nodes = nodesFor(need, NodeState::isOpen);
    if (nodes.isEmpty() || awaitsRollCall()) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE, "the query nodes that would hold the collection are not up");
    }
    ledgers.wakeRoom().forget(collection.name());
    ledgers.wakeRoom().plan();
    if (!asleep
        && fitsWhereItIs(
            collection, need, (node, segment) -> node.room(Ledger.Line.ROWS, segment))) {
      return;
    }
    ToLongFunction<Ledger> room = node -> node.room(Ledger.Line.ROWS, need.largestSegment());
    List<Copy> copies =
        need.place(
            need.copiesOn(nodes),
            nodes.stream().sorted(Comparator.comparingLong(room).reversed()).toList(),
            room);
    if (copies.isEmpty()) {
      ledgers.wakeRoom().keep(need);
      throw noRoom(collection);
    }
    if (!asleep) {
      sleep.putToSleep(collection);
    }
    sleep.place(collection, collection.state().placement().assign(copies));
  }

  /**
   * For a collection that is dropped, or no longer on demand. A dropped one's wake must end before
   * the next round, which would try to place it ({@code DroppedWakeTest}).
   */
  public void forget(CollectionRuntime collection) {
    Optional.ofNullable(wakes.get(collection.replicas())).ifPresent(due::add);
    uses.forget(collection.name());
    wokenFor.remove(collection.name());
    ledgers.wakeRoom().forget(collection.name());
  }
}
