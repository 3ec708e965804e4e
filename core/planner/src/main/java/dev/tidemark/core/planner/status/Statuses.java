package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.jobs.Jobs;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.placement.Allocator;
import dev.tidemark.core.planner.placement.Crowding;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.session.Sessions;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Entries;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionStatus.CopyState;
import dev.tidemark.model.status.CollectionStatus.CopyStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.Freshness;
import dev.tidemark.model.status.State;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the views that status is made from. It reads the planner's state, and so on its thread. */
public final class Statuses {
  private final PlannerState planner;

  private final Ledgers ledgers;
  private final Allocator allocator;
  private final Sessions sessions;
  private final Workers workers;
  private final Jobs jobs;

  private Freshness freshness = Freshness.NONE;

  public Statuses(
      PlannerState planner,
      Ledgers ledgers,
      Allocator allocator,
      Sessions sessions,
      Workers workers,
      Jobs jobs) {
    this.planner = planner;

    this.ledgers = ledgers;
    this.allocator = allocator;
    this.sessions = sessions;
    this.workers = workers;
    this.jobs = jobs;
  }

  public void served(long waitedMs) {
    freshness = freshness.plus(waitedMs);
  }

  /** For the reply to a call that has changed the collection. */
  public CollectionStatus status(CollectionRuntime runtime) {
    return view(runtime).status();
  }

  public CollectionSummary summary(CollectionRuntime runtime) {
    return view(runtime).summary();
  }

  CollectionView view(CollectionRuntime runtime) {
    ReplicaSet collection = runtime.replicas();
    List<Crowding> crowding = allocator.crowding(runtime);
    var findings = new Findings();
    if (collection.isAsleep()) {
      new SleepWaits(runtime, ledgers.wakeRoom(), findings).add();
    } else {
      new CopyWaits(runtime, allocator, findings).add(crowding);
    }
    new Waits(runtime, !workers.ids().isEmpty(), findings).add();
    new BarrierWaits(runtime, sessions, findings).add();
    var copies = new ArrayList<CopyStatus>();
    collection.placement().all().forEach(copy -> copies.add(status(collection, copy)));
    var entries = new ArrayList<String>();
    List<NodeState> live = entries(runtime).stream().filter(NodeState::isLive).toList();
    Entries.among(live, NodeState::isUnready).forEach(node -> entries.add(node.info().url()));
    return new CollectionView(
        runtime.state(),
        collection.served(),
        collection.isAsleep() && findings.blocked() == null ? State.ASLEEP : findings.state(),
        findings.blocked(),
        findings.all(),
        new CollectionProblems(planner, runtime).find(findings.blocked()),
        collection.lagMs(),
        copies,
        collection.inSync(),
        entries,
        reportedRows(runtime),
        runtime.footprint().tail().of(collection.allShards()),
        !crowding.isEmpty(),
        collection.ignoredLines().total());
  }

  public static @Nullable Long rows(CollectionRuntime runtime) {
    return SliceRows.total(runtime.state().current(), reportedRows(runtime));
  }

  private static List<SliceRows> reportedRows(CollectionRuntime runtime) {
    var reports = new ArrayList<SliceRows>();
    boolean hasTail = runtime.replicas().servedTail().hasServed();
    for (ReplicaState replica : runtime.replicas().replicas()) {
      ReplicaReport report = replica.report();
      if (!hasTail) {
        reports.addAll(report == null ? List.of() : report.rows());
      } else {
        replica.feed().rows().forEach(reports::add);
      }
    }
    return reports;
  }

  public List<NodeState> entries(CollectionRuntime runtime) {
    return runtime.state().placement().entries().stream().map(planner::node).toList();
  }

  private static CopyStatus status(ReplicaSet collection, Copy copy) {
    ReplicaState replica = collection.of(copy);
    Placement placement = collection.placement();
    Version current = collection.state().current();
    Version newest = collection.state().newest();
    boolean inSync = replica.canServe(current, copy);
    long served = inSync ? collection.served().version() : 0;
    long readable = Math.max(served, replica.canServe(newest, copy) ? newest.number() : 0);
    ShardSet leads = replica.shardsAmong(placement.leaders()).intersection(copy.shards());
    CopyState state;
    if (!replica.node().isLive()) {
      state = CopyState.DOWN;
    } else if (placement.leaving().contains(copy)) {
      state = CopyState.LEAVING;
    } else if (placement.moving().contains(copy)) {
      state = CopyState.MOVING;
    } else {
      state = inSync ? CopyState.IN_SYNC : CopyState.CATCHING_UP;
    }
    return new CopyStatus(copy.node(), copy.shards(), state, readable, leads);
  }

  /** Whether every node has reported to this planner, and some worker. */
  boolean hasHeardFromAll() {
    return !workers.ids().isEmpty()
        && planner.nodes().stream()
            .noneMatch(node -> node.presence() == NodeState.Presence.UNHEARD);
  }

  CellView.Totals totals() {
    var nodes = new ArrayList<CellView.Node>(planner.nodes().size());
    for (NodeState node : planner.nodes()) {
      nodes.add(
          new CellView.Node(
              node.info(),
              node.isLive(),
              node.isDraining(),
              ledgers.of(node).reserve(),
              node.memory(),
              node.load(),
              node.heat(),
              node.isWarming(),
              node.isStopping(),
              ledgers.wakeRoom().holdsUpDrainOf(node)));
    }
    return new CellView.Totals(
        planner.catalog().term(), nodes, workers.ids().size(), freshness, jobs.problems());
  }
}
