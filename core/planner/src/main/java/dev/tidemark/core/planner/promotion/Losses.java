package dev.tidemark.core.planner.promotion;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Index;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Deals with loads that stall and objects that the store has lost. Only what the cluster can make
 * again is ever given up for them. Any other change waits, and is reported.
 */
public final class Losses {
  /** How long the nodes get to put an object back before it is rebuilt or reported. */
  private static final long RESTORE_MS = 2_000;

  private static final long RETRY_MS = 3_000;

  /** A next gets this long, so that a trouble that no next escapes cannot spin the planner. */
  private static final long REPLACE_MS = 500;

  /** A replacement that has stalled this often is built again, if Tidemark can build it. */
  private static final int MAX_STALLS = 3;

  private final ReplicaSet collection;
  private final Reservations reservations;
  private final Promotion promotion;
  private final Ledgers ledgers;

  /** Objects that the store has lost, and since when. */
  private final Map<StoredObject, Long> lost = new LinkedHashMap<>();

  /** Those that no node reports: a worker has missed them, or their seal has lost its room. */
  private final Set<StoredObject> lostInputs = new LinkedHashSet<>();

  private final Map<Long, Integer> stalls = new HashMap<>();
  private final Map<ReplicaState, List<StoredObject>> toRestore = new HashMap<>();
  private long restoreAt;

  public Losses(
      ReplicaSet collection, Reservations reservations, Promotion promotion, Ledgers ledgers) {
    this.collection = collection;
    this.reservations = reservations;
    this.promotion = promotion;
    this.ledgers = ledgers;
  }

  public void handle() {
    freeRoomOfPatches();
    boolean troubled = !lostInputs.isEmpty();
    for (ReplicaState replica : collection.replicas()) {
      troubled |= !replica.troubles().isEmpty();
    }
    if (!stalls.isEmpty()) {
      stalls.keySet().retainAll(collection.waitingNumbers());
    }
    if (!troubled && lost.isEmpty()) {
      return;
    }
    collection.wakeAtNextTick();
    noteLost();
    restore();
    for (Waiting change : collection.state().waiting()) {
      // An index that turns up again needs the room that its replacement was given.
      StoredObject replaced = reservations.inRoomOf(change);
      if (isRecomputable(change)
          && ((replaced != null && !lost.containsKey(replaced)) || lacksAnObject(change))) {
        discard(change);
      } else if (replaced != null && !lost.containsKey(replaced)) {
        unload(change);
      }
    }
    // A refused load is remembered, since nodes stop reporting a change that gives its room back.
    reservations.reservedReplacements().stream()
        .filter(change -> hasRefusedObject(change) && !collection.state().inNext(change))
        .filter(change -> stallsShard(change::objectsFor))
        .forEach(promotion::refusedAlone);
    replaceStalledNext();
    reservations.staged().forEach(this::giveBackIfStalled);
  }

  /**
   * Replacements may be staged in the room that is kept for patched rows, since some of them settle
   * those. But a node needs that room to build its tail's rows again on next. If it lacks it, next
   * never opens and the staged ones never enter a version, so they give their room back for a
   * while, but for next's oldest ({@code PatchesBehindRewritesTest}).
   */
  private void freeRoomOfPatches() {
    Step next = collection.state().next();
    if (next == null || collection.state().tail().isEmpty()) {
      return;
    }
    if (collection.replicas().stream().noneMatch(replica -> lacksRoomFor(next, replica))) {
      return;
    }
    collection.wakeAtNextTick();
    if (collection.now() - promotion.newestSince() < Timing.STALL_MS) {
      return;
    }
    var inTheWay = new ArrayList<>(reservations.reservedReplacements());
    collection.backlog().inNext().stream()
        .filter(change -> !(change instanceof Waiting.Seal))
        .skip(1)
        .forEach(inTheWay::add);
    for (Waiting change : inTheWay) {
      takeOutOfNext(change);
      promotion.unstage(change, RETRY_MS);
    }
  }

  /** Whether a replica has loaded next, and has too little free to build its tail again. */
  private boolean lacksRoomFor(Step next, ReplicaState replica) {
    Ledger ledger = ledgers.of(replica.node());
    ReplicaReport report = replica.report();
    return replica.share().patchRoom() + replica.share().tail()
            > ledger.budget() - ledger.total().held()
        && replica.node().isLive()
        && report != null
        && report.missingBytes() == 0
        && replica.active().stream().anyMatch(copy -> !replica.canServe(next.version(), copy));
  }

  private boolean isRecomputable(Waiting change) {
    return change.isRecomputableIn(collection.state().spec());
  }

  public boolean lacksAnObject(Waiting change) {
    return change.objects().stream().anyMatch(lost::containsKey);
  }

  /**
   * The waiting replacements that a pipeline's new change takes the place of: those whose whole
   * input it has, and that are blocked for a lost file or by their engine. Nothing could ever
   * replace that input otherwise. One node's bad reads must not be enough, or two changes that race
   * are both acknowledged and one is gone (HistoryTest).
   */
  public List<Waiting> supersededBy(Change fresh) {
    return collection.state().waiting().stream()
        .filter(change -> ChangeRules.replacesAllOf(fresh, change))
        .filter(this::hasBadFile)
        .toList();
  }

  /**
   * Whether a waiting change is known not to load, for a file that is lost or that its engine
   * refuses.
   */
  public boolean hasBadFile(Waiting change) {
    return promotion.wasRefusedAlone(change) || isBlocked(change);
  }

  /** Whether an engine refuses the oldest seal that waits, and no later one can be to blame. */
  public boolean isNextSealRefused() {
    return collection.state().waiting().stream()
        .filter(Waiting.Seal.class::isInstance)
        .limit(1)
        .anyMatch(
            seal ->
                promotion.wasRefusedAlone(seal)
                    || (collection.backlog().inNext().stream().allMatch(seal::equals)
                        && hasRefusedObject(seal)
                        && stallsShard(seal::objectsFor)));
  }

  private boolean isBlocked(Waiting change) {
    return (change.objects().stream().anyMatch(this::isGone) || hasRefusedObject(change))
        && stallsShard(change::objectsFor);
  }

  private boolean hasRefusedObject(Waiting change) {
    return collection.replicas().stream()
        .flatMap(replica -> replica.troubles().stream())
        .anyMatch(trouble -> trouble.refused() && change.objects().contains(trouble.object()));
  }

  /** A worker has found an input missing or corrupt. */
  public void missed(StoredObject input) {
    lostInputs.add(input);
  }

  private void noteLost() {
    if (!lostInputs.isEmpty()) {
      var inputs = new HashSet<StoredObject>();
      collection
          .state()
          .current()
          .pieces()
          .forEach(piece -> inputs.addAll(piece.content().objects()));
      collection
          .state()
          .waiting()
          .forEach(change -> inputs.addAll(change.objectsFor(collection.allShards())));
      lostInputs.retainAll(inputs);
    }
    var all = new LinkedHashSet<>(lostInputs);
    collection.replicas().stream()
        .flatMap(replica -> replica.troubles().stream())
        .filter(ReplicaReport.Trouble::lost)
        .forEach(trouble -> all.add(trouble.object()));
    lost.keySet().retainAll(all);
    all.forEach(object -> lost.putIfAbsent(object, collection.now()));
  }

  private void restore() {
    if (lost.isEmpty() || collection.now() < restoreAt) {
      return;
    }
    restoreAt = collection.now() + RESTORE_MS;
    for (ReplicaState replica : collection.replicas()) {
      // A job stops at its first lost input, and the rest of that file is probably gone too.
      Set<String> files = lostInputs.stream().map(StoredObject::file).collect(Collectors.toSet());
      List<StoredObject> has =
          replica.held().objects().stream()
              .filter(object -> lost.containsKey(object) || files.contains(object.file()))
              .filter(object -> !replica.isTroubledBy(List.of(object)))
              .sorted(Comparator.comparing(StoredObject::id))
              .toList();
      if (!has.isEmpty()) {
        toRestore.put(replica, has);
        has.forEach(lostInputs::remove);
      }
    }
  }

  /**
   * Discards the replacements that a later order has overtaken: indexes of other settings, and
   * outputs that would be loaded only to be rewritten ({@code ReservationsTest}).
   */
  public void discardOvertaken() {
    CollectionState state = collection.state();
    for (Waiting change : collection.backlog().replacements()) {
      if (change instanceof Waiting.Swap swap
          ? !state.spec().wants(swap.index())
          : state.isOwn(change)
              && !reservations.isReserved(change)
              && (change.number() <= state.counters().rewrite() || hasOutdatedIndex(change))) {
        discard(change);
      }
    }
  }

  private boolean hasOutdatedIndex(Waiting change) {
    CollectionState state = collection.state();
    return change instanceof Waiting.Compaction compaction
        && change.added().stream()
            .flatMap(segment -> segment.content().indexes().stream())
            .anyMatch(
                index ->
                    !state.spec().wants(index)
                        && !ChangeRules.keepsSettings(state, compaction.inputs(), index));
  }

  /** Its inputs are still in current, so the work can be done again. */
  public void discard(Waiting replacement) {
    takeOutOfNext(replacement);
    collection.record(new CatalogRecord.Discarded(collection.name(), replacement.number()));
  }

  /**
   * Unloads a seal whose files are about to change. The verdict on its old ones gave a publish a
   * final 409 while the new ones loaded ({@code RefusedFilesTest}).
   */
  public void tryAfresh(Waiting seal) {
    unload(seal);
    promotion.forgetRefusalOf(seal);
  }

  /** Has the nodes let go of a change, which goes on waiting. */
  public void unload(Waiting change) {
    takeOutOfNext(change);
    promotion.unstage(change, 0);
  }

  private void takeOutOfNext(Waiting change) {
    if (collection.state().inNext(change)) {
      promotion.abandon(List.of());
    }
  }

  /** Next is given up if some shard cannot load it and another next might do better. */
  private void replaceStalledNext() {
    Step next = collection.state().next();
    if (next == null
        || collection.now() - promotion.newestSince() < REPLACE_MS
        || !stallsShard(
            shards ->
                next
                    .version()
                    .piecesOf(collection.state().shardsIn(next.version(), shards))
                    .stream()
                    .flatMap(piece -> piece.content().objects().stream())
                    .toList())) {
      return;
    }
    if (reservations.unbuiltPatches().noteIfLacking()) {
      promotion.abandon(List.of());
      reservations.reservedSeals().forEach(seal -> promotion.unstage(seal, 0));
      return;
    }
    // One refusal is enough: a copy that is behind never comes to open next (RefusedOpensTest).
    List<Waiting> culprits =
        collection.backlog().inNext().stream()
            .filter(change -> hasRefusedObject(change) || stallsShard(change::objectsFor))
            .toList();
    if (culprits.stream().anyMatch(this::hasRefusedObject)) {
      promotion.refused();
    }
    if (!culprits.isEmpty()
        || reservations.reservedReplacements().stream().anyMatch(promotion::isResident)) {
      promotion.abandon(culprits);
    }
  }

  private void giveBackIfStalled(Waiting change) {
    if (!stallsShard(change::objectsFor)) {
      return;
    }
    // A flush is all that small writes give a node to load. If it came and went, a copy that can
    // load
    // nothing would never be replaced (ChurnTest).
    if (!isRecomputable(change) || change.flushesTail()) {
      // Nodes stop reporting what they are no longer to load. A loss that was given back at once
      // never grew old enough to be mended, for as long as another collection waited (LossesTest).
      boolean awaitsRestore =
          lacksAnObject(change) && change.objects().stream().noneMatch(this::isGone);
      if (!awaitsRestore
          && collection.replicas().stream()
              .anyMatch(it -> ledgers.of(it.node()).waitlist().hasOthersThan(collection))) {
        // For the same reason a loss that is old enough must be remembered until it is mended.
        toMend().stream()
            .flatMap(mend -> mend.segment().content().index(mend.field()).stream())
            .forEach(index -> lostInputs.add(index.object()));
        promotion.unstage(change, RETRY_MS);
      }
    } else if (stalls.merge(change.number(), 1, Integer::sum) >= MAX_STALLS) {
      discard(change);
    } else {
      promotion.unstage(change, RETRY_MS);
    }
  }

  /** Whether some shard has only copies that cannot load their part of these objects. */
  private boolean stallsShard(Function<ShardSet, List<StoredObject>> objects) {
    BiPredicate<ReplicaState, Copy> troubled =
        (replica, copy) ->
            !replica.troubles().isEmpty() && replica.isTroubledBy(objects.apply(copy.shards()));
    return Copy.shardsOf(collection.active(troubled))
        .intersects(collection.missingFrom(collection.active(troubled.negate())));
  }

  /** The objects that a node should now put back into the store. They are given once. */
  public List<StoredObject> takeRestores(ReplicaState replica) {
    return toRestore.isEmpty()
        ? List.of()
        : Objects.requireNonNullElse(toRestore.remove(replica), List.of());
  }

  /** An index to build again, for a segment that no version has yet. */
  public record Mend(Segment segment, String field) {}

  /** The lost indexes of the seals behind next. Each is built from its own segment's rows alone. */
  public List<Mend> toMend() {
    var mends = new ArrayList<Mend>();
    if (lost.isEmpty() || collection.state().spec().opaque()) {
      return mends;
    }
    for (Waiting.Seal seal : collection.backlog().seals()) {
      for (Segment segment : seal.needsConverting() ? List.<Segment>of() : seal.segments()) {
        for (Index index : segment.content().indexes()) {
          if (isGone(index.object())) {
            mends.add(new Mend(segment, index.field()));
          }
        }
      }
    }
    return mends;
  }

  /** The objects that the store has lost, and since when. */
  public Map<StoredObject, Long> lost() {
    return Collections.unmodifiableMap(lost);
  }

  /** Whether an object is lost, and the nodes have had their chance to put it back. */
  public boolean isGone(StoredObject object) {
    return !lost.isEmpty()
        && collection.now() - lost.getOrDefault(object, collection.now()) >= RESTORE_MS;
  }
}
