package dev.tidemark.core.planner.session;

import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.CollectionSpec;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells the workers when a collection's definition has changed. Each would otherwise build its next
 * small seal by the old rules, be refused, ask and build again. See {@code SealerTest}.
 */
final class RuleNews {
  private final PlannerState planner;
  private final Workers workers;
  private final Map<ReplicaSet, CollectionSpec> told = new HashMap<>();

  RuleNews(PlannerState planner, Workers workers) {
    this.planner = planner;
    this.workers = workers;
  }

  void note(CollectionRuntime runtime) {
    CollectionSpec spec = runtime.state().newestSpec();
    CollectionSpec last = told.put(runtime.replicas(), spec);
    if (last != null && !last.equals(spec)) {
      var news = new ToPeer.Rules(runtime.compaction().rules());
      workers.ids().forEach(worker -> planner.output().send(worker, news));
    }
  }

  void forget(CollectionRuntime runtime) {
    told.remove(runtime.replicas());
  }
}
