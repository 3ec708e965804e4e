package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Alterations;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.OpaqueCompaction;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.collection.Withdrawal;
import dev.tidemark.core.planner.barrier.Barrier;
import dev.tidemark.core.planner.barrier.RouteIds;
import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.jobs.CollectionJobs;
import dev.tidemark.core.planner.jobs.Flushes;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.memory.Accounts;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.ReplicaAdmission;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.memory.TailAdmission;
import dev.tidemark.core.planner.memory.WriteAdmission;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.promotion.Promotion;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Change;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One collection's parts. Each owns its soft state, which a new planner rebuilds from reports. */
public record CollectionRuntime(
    ReplicaSet replicas,
    Reservations reservations,
    Accounts accounts,
    ReplicaAdmission admission,
    WriteAdmission writes,
    WriteGate gate,
    Promotion promotion,
    Losses losses,
    Barrier barrier,
    Compaction compaction,
    CollectionJobs jobs,
    DropGuard dropGuard,
    Unloaded unloaded) {

  static CollectionRuntime of(
      PlannerState planner, String name, Ledgers ledgers, RouteIds routes, Workers workers) {
    var replicas = new ReplicaSet(planner, name);
    var reservations = new Reservations(replicas, ledgers);
    var barrier = new Barrier(replicas, routes);

    var accounts = new Accounts(replicas, reservations, ledgers);
    var promotion = new Promotion(replicas, reservations);
    var losses = new Losses(replicas, reservations, promotion, ledgers);
    var writes = new WriteAdmission(replicas, reservations, ledgers);
    var compaction =
        new Compaction(
            planner, replicas, reservations, losses, ledgers, writes, workers::buildableBytes);
    var admission = new ReplicaAdmission(replicas, reservations, accounts, ledgers);
    var jobs =
        new CollectionJobs(
            replicas,
            compaction,
            reservations,
            losses,
            workers,
            new Flushes(planner, replicas, compaction, reservations.footprint(), ledgers));
    return new CollectionRuntime(
        replicas,
        reservations,
        accounts,
        admission,
        writes,
        new WriteGate(
            replicas,
            new Quota(replicas, reservations.footprint(), compaction),
            writes,
            new TailAdmission(replicas, reservations.footprint(), ledgers)),
        promotion,
        losses,
        barrier,
        compaction,
        jobs,
        new DropGuard(planner, replicas.state()),
        new Unloaded(
            replicas,
            planner.settings(),
            reservations,
            admission,
            writes,
            promotion,
            compaction,
            jobs));
  }

  /**
   * Takes the collection as far as it can go now. Copies get their memory before changes do. What
   * the last step releases wakes whoever waits for it, this collection included.
   *
   * @param served is told how long each seal that this puts in service has waited
   */
  public void advance(LongConsumer served) {
    accounts.stopWaiting();
    reservations.reset();
    boolean serving = admission.admit(this::giveWay);
    if (replicas.isAsleep()) {
      giveWay();
      serving = false;
    }

    losses.handle();
    losses.discardOvertaken();
    promotion.promote(served);
    if (serving && !replicas.state().waiting().isEmpty()) {
      reservations.reserve(losses.lost().keySet()).forEach(this::unfit);
    }
    if (serving && !unloaded.hasNoCopy()) {
      promotion.choose();
    }
    unloaded.advance();
    if (replicas.isWaking() && canAnswer()) {
      replicas.woke();
    }
    hold();
  }

  private void unfit(Waiting change, long lack) {
    if (change.flushesTail()) {
      jobs.flushes().foundUnfit();
    }
    compaction.unfit(change, lack);
  }

  /**
   * An engine's own seals have waited for the wake, which ends without them only from one that the
   * engine refuses. Those may be weeks old, so no failure to load is a reason ({@code SleepTest}).
   */
  private boolean canAnswer() {
    return replicas.isCoveredBy(ReplicaState::isInSync)
        && (!state().spec().opaque()
            || state().current().through() >= replicas.wakesThrough()
            || losses.isNextSealRefused());
  }

  /** Whether a load fails or hangs, or a change lacks room that will not come by itself. */
  public boolean isStuck() {
    Shortage shortage = reservations.shortage();
    return (shortage != null && shortage.lasting())
        || replicas.replicas().stream().anyMatch(replica -> !replica.troubles().isEmpty());
  }

  private void hold() {
    barrier.retain(reservations.staged());
    accounts.book();
  }

  private void giveWay() {
    promotion.abandon(List.of());
    reservations.staged().forEach(change -> promotion.unstage(change, 0));
    hold();
  }

  /** Records a change. A seal whose files it changes leaves next, and asks for room anew. */
  public void save(CatalogRecord.Saved saved) {
    OpaqueCompaction.sealAmendedBy(state(), saved.change()).ifPresent(losses::tryAfresh);
    Alterations.fillingSwappedBy(state(), saved.change()).ifPresent(losses::tryAfresh);
    if (saved.change() instanceof Change.Withdraw(long seal)) {
      losses.tryAfresh(Withdrawal.of(state(), seal).orElseThrow().from());
    }
    replicas.record(saved);
    if (state().spec().opaque() && saved.change() instanceof Change.Compact) {
      replicas.record(new CatalogRecord.Positioned(name()));
    }
  }

  /** Takes in a change that was just saved. */
  public void saved(Change change) {
    if (change instanceof Change.Seal) {
      replicas.wakeAtItsPace();
    } else {
      replicas.wake();
    }
  }

  /**
   * Takes in a node's report, which is null if it holds nothing of the collection.
   *
   * <p>A pass looks at every replica, and a hot collection has a hundred. With a pass for each
   * report, its seals cost the square of that (StepCostTest). So a report calls for one at once
   * only if it may let something happen, and at the next tick if it only changes what is counted.
   */
  public void reported(ReplicaState replica, @Nullable ReplicaReport holding) {
    ReplicaReport last = replica.report();
    ShardSet routable = replica.shardsWhere(ReplicaState::isRoutable);
    replica.reported(holding);
    barrier.reported(replica, holding);
    if (holding != null) {
      compaction.reported(holding.waste());
      if (!replicas.servedTail().hasServed()) {
        holding.rows().forEach(rows -> replicas.ignoredLines().reported(rows.ignored()));
      }
    }
    if (replicas.isDue()) {
      return;
    }
    if (last == null
        || holding == null
        || !(last.troubles().isEmpty() && holding.troubles().isEmpty())
        || !replica.isEntry()
        || !routable.equals(replica.shardsWhere(ReplicaState::isRoutable))
        || (!holding.stagedReady().isEmpty() && promotion.isUnblockedBy(holding))) {
      replicas.wake();
    } else if (promotion.isCompletedBy(replica)) {
      replicas.wakeAtItsPace();
    } else if (!holding.countsAs(last) || !replicas.placement().moving().isEmpty()) {
      replicas.wakeAtNextTick();
    }
  }

  /** Whether one that was made afresh from the catalog would do and say the same. */
  boolean hasNothingToKeep() {
    return replicas.replicas().isEmpty()
        && !replicas.isOnAgenda()
        && unloaded.isAtRest()
        && compaction.isSurveyed()
        && !compaction.lacksRoom()
        && !jobs.hasWork()
        && jobs.failure() == null
        && jobs.setback().isEmpty()
        && jobs.flushes().isSmall()
        && losses.lost().isEmpty()
        && gate.problem().isEmpty()
        && !dropGuard.holdsWrites();
  }

  public void forget(ReplicaState replica) {
    accounts.close(replica);
    barrier.forget(replica);
    replicas.forget(replica);
  }

  /** Whether every live entry admits searches of all shards, at a version that has this seal. */
  public boolean isSearchableThrough(long seal) {
    List<ReplicaState> entries =
        replicas.replicas().stream()
            .filter(replica -> replica.node().isLive() && replica.isEntry())
            .toList();
    return !entries.isEmpty()
        && entries.stream()
            .allMatch(
                entry ->
                    barrier
                        .admittedBy(entry)
                        .filter(route -> replicas.isCoveredBy(route.copies()))
                        .flatMap(route -> state().retained(route.version()))
                        .filter(version -> version.through() >= seal)
                        .isPresent());
  }

  /** One part tells it from all others, and sets of them are on the way of every write. */
  @Override
  public boolean equals(Object other) {
    return other instanceof CollectionRuntime that && replicas.equals(that.replicas);
  }

  @Override
  public int hashCode() {
    return replicas.hashCode();
  }

  public String name() {
    return replicas.name();
  }

  public CollectionState state() {
    return replicas.state();
  }

  public Footprint footprint() {
    return reservations.footprint();
  }

  public void checkInvariants() {
    admission.checkInvariants();
    reservations.checkInvariants();
    accounts.checkInvariants();
    promotion.checkInvariants();
    barrier.checkInvariants();
  }
}
