package dev.tidemark.core.planner.promotion;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves one collection from version to version. The only transitions are:
 *
 * <ul>
 *   <li>no next, to a next made of reserved changes and the newest definition ({@link #choose});
 *   <li>next to current, once every shard's leader has reported exactly that next ({@link
 *       #promote}). A leader that is behind a ready copy hands its shards to that one at once;
 *   <li>next to no next ({@link #abandon}), when it cannot be loaded. Never because of its age, or
 *       because newer changes wait.
 * </ul>
 */
public final class Promotion {
  /** A seal of this size is slow enough to load that readier changes go in a version before it. */
  private static final long LARGE_SEAL_BYTES = 1 << 20;

  /** How long a replacement that every shard has waits for the other in-sync copies to load it. */
  private static final long STAGING_PATIENCE_MS = 30_000;

  /** What a waiting change has been through, if anything. */
  private sealed interface Mark {}

  /** Every shard has had it resident on some copy since then. */
  private record Covered(long since) implements Mark {}

  /** It was in a next that was abandoned for another's sake, and is still loaded. */
  private record Loaded() implements Mark {}

  /** Its load stalled a next. It enters another only once it is resident. */
  private record Stalled() implements Mark {}

  private final ReplicaSet collection;
  private final Reservations reservations;
  private final ShardLeaders leaders;
  private final Map<Long, Mark> marks = new HashMap<>();
  private final Trials trials = new Trials();

  /** The last spec whose definition current was found to name. */
  private @Nullable CollectionSpec servedSpec;

  private long chosenAt;
  private long promotedAt;

  public Promotion(ReplicaSet collection, Reservations reservations) {
    this.collection = collection;
    this.reservations = reservations;
    this.leaders = new ShardLeaders(collection);
    chosenAt = collection.now();
    promotedAt = collection.now();
  }

  /** Replacements enter only once they are resident, so a slow one never holds back fresh rows. */
  public void choose() {
    if (collection.state().next() != null) {
      return;
    }
    var step = new ArrayList<Long>();
    for (Waiting change : reservations.reservedReplacements()) {
      if (marks.get(change.number()) instanceof Loaded || isResident(change)) {
        step.add(change.number());
      }
    }
    for (Waiting seal : reservations.reservedSeals()) {
      boolean slow =
          marks.get(seal.number()) instanceof Stalled
              || (!step.isEmpty() && seal.chargeFor(collection.allShards()) > LARGE_SEAL_BYTES);
      if (slow && !isCovered(seal)) {
        break;
      }
      if (collection.servedTail().waitsBefore(seal.number())) {
        break;
      }
      step.add(seal.number());
    }
    List<Long> chosen = trials.choose(step);
    if (!chosen.isEmpty() || awaitsDefinition()) {
      collection.record(new CatalogRecord.NextChosen(collection.name(), chosen));
      chosenAt = collection.now();
      collection.wakeAtNextTick(); // A next that changes no view brings no report.
    }
  }

  @SuppressWarnings("ReferenceEquality") // It spares each pass a comparison of all the fields.
  private boolean awaitsDefinition() {
    CollectionState state = collection.state();
    if (state.spec() == servedSpec || state.opening() != null) {
      return false;
    }
    boolean awaits = state.awaitsDefinition();
    servedSpec = awaits ? null : state.spec();
    return awaits;
  }

  /**
   * Makes next current once every shard has a copy that is ready, which leads it from then on. No
   * follower is waited for. One that keeps up is in the route all the same, since it is nearly
   * always open by the time that a search arrives.
   *
   * @param served is told how long each seal that this puts in service has waited
   */
  public void promote(LongConsumer served) {
    Step next = collection.state().next();
    if (next == null) {
      leaders.review();
      awaitFollowers();
      return;
    }
    BiPredicate<ReplicaState, Copy> isReady =
        (replica, copy) -> replica.canServe(next.version(), copy);
    List<Copy> copies = collection.withoutStopping(collection.active(isReady));
    if (!collection.isCoveredBy(copies)) {
      awaitFollowers();
      return;
    }
    long now = collection.now();
    for (ReplicaState replica : collection.replicas()) {
      var keepingUp = new ArrayList<Copy>(1);
      for (Copy copy : replica.active()) {
        if (hasHadTimeToLoad(replica, next) && keepsUp(replica, copy)) {
          keepingUp.add(copy);
        }
      }
      replica.expect(keepingUp, now + Timing.LAG_MS);
    }
    for (Waiting change : collection.backlog().inNext()) {
      if (change instanceof Waiting.Seal) {
        served.accept(collection.waitedMs(change));
      }
    }
    collection.record(new CatalogRecord.Promoted(collection.name(), leaders.handedTo(copies)));
    promotedAt = now;
    awaitFollowers();
    if (!marks.isEmpty() || !trials.isEmpty()) {
      marks.keySet().retainAll(collection.waitingNumbers());
      trials.retainAll(collection.waitingNumbers());
    }
  }

  /**
   * Whether a follower has been loading next for as long as the leader that is ready. One that was
   * evicted or placed since has not (PromotionTest). Nor need one have after a publish, whose
   * leader may have had the draft's rows loaded already.
   */
  private boolean hasHadTimeToLoad(ReplicaState replica, Step next) {
    return replica.hasFollowed(next.version()) && collection.state().opening() == null;
  }

  /** Whether a replica's report may be the one that lets next become current. */
  public boolean isCompletedBy(ReplicaState reporter) {
    Step next = collection.state().next();
    if (next == null) {
      return false;
    }
    BiPredicate<ReplicaState, Copy> isReady =
        (replica, copy) -> replica.canServe(next.version(), copy);
    return !reporter.shardsWhere(isReady).isEmpty() && collection.isCoveredBy(isReady);
  }

  /** Whether the changes that a replica has just loaded may let another next be chosen. */
  public boolean isUnblockedBy(ReplicaReport report) {
    if (collection.state().next() == null) {
      for (Waiting change : reservations.staged()) {
        if (report.stagedReady().contains(change.number())
            && (change instanceof Waiting.Seal || isResident(change))) {
          return true;
        }
      }
    }
    return false;
  }

  /** A follower that never reports must leave the route when its time is up. */
  private void awaitFollowers() {
    for (ReplicaState replica : collection.replicas()) {
      if (replica.isExpected()) {
        collection.wakeAtNextTick();
        return;
      }
    }
  }

  /**
   * Whether a copy has current, or has just shown that its steps are quick. One that is a little
   * slower than the leader would otherwise never serve while writes go on (LoadedRun).
   */
  private boolean keepsUp(ReplicaState replica, Copy copy) {
    return replica.troubles().isEmpty() && (replica.isInSync(copy) || replica.isCloseBehind(copy));
  }

  /**
   * Gives next up. Its changes keep their reservations, so the nodes keep what they have loaded.
   *
   * @param stalled those of its changes that are to blame
   */
  public void abandon(List<Waiting> stalled) {
    if (collection.state().next() != null) {
      for (Waiting change : collection.backlog().inNext()) {
        marks.put(change.number(), stalled.contains(change) ? new Stalled() : new Loaded());
      }
      collection.record(new CatalogRecord.NextAbandoned(collection.name()));
    }
  }

  /** To be called before a next that an engine has refused is given up. */
  void refused() {
    trials.refused(collection.backlog().inNext());
  }

  /** Notes that no copy of some shard can load a change, and that an engine has refused it. */
  void refusedAlone(Waiting change) {
    trials.refusedAlone(change.number());
  }

  void forgetRefusalOf(Waiting change) {
    trials.forgetRefusalOf(change.number());
  }

  /** Whether an engine has refused to load it, or to open a next that had no other change. */
  boolean wasRefusedAlone(Waiting change) {
    return trials.wasRefusedAlone(change.number());
  }

  /** Takes a change's room away, and with it all that the nodes have loaded of it. */
  public void unstage(Waiting change, long forMs) {
    reservations.giveBack(change, forMs);
    marks.computeIfPresent(change.number(), (_, mark) -> mark instanceof Stalled ? mark : null);
  }

  private boolean isCovered(Waiting change) {
    return collection.isCoveredBy((replica, _) -> replica.hasResident(change));
  }

  /**
   * Whether every shard has a staged replacement, and no healthy in-sync copy still has time to.
   */
  boolean isResident(Waiting change) {
    if (!isCovered(change)) {
      marks.computeIfPresent(change.number(), (_, mark) -> mark instanceof Covered ? null : mark);
      return false;
    }
    long since =
        marks.get(change.number()) instanceof Covered covered ? covered.since() : collection.now();
    marks.put(change.number(), new Covered(since));
    boolean awaits = collection.now() < since + STAGING_PATIENCE_MS && isAwaitedOnSomeCopy(change);
    if (awaits) {
      collection.wakeAtNextTick();
    }
    return !awaits;
  }

  private boolean isAwaitedOnSomeCopy(Waiting change) {
    for (ReplicaState replica : collection.replicas()) {
      if (!replica.hasResident(change) && !replica.shardsWhere(this::keepsUp).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** When the version that is being loaded, or else current, came to be. */
  public long newestSince() {
    return collection.state().next() == null ? promotedAt : chosenAt;
  }

  public long promotedAt() {
    return promotedAt;
  }

  public void checkInvariants() {
    Invariant.check(
        Coverage.of(collection.placement().leaders()).atLeast(2).isEmpty(),
        "no shard has two leaders");
  }
}
