package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.credit.Credit;
import dev.tidemark.core.planner.draft.Drafts;
import dev.tidemark.core.planner.draft.HeldWrites;
import dev.tidemark.core.planner.placement.Allocator;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.session.Feeding;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Optional;

/** Saves small writes in their collections' tails, exactly once. */
record Appends(
    PlannerState planner, Credit credit, Feeding feeding, Drafts drafts, Allocator allocator) {

  Call.Saved append(CollectionRuntime runtime, Call.Append call) {
    if (runtime.replicas().isDraft()) {
      throw new TidemarkException(ErrorCode.LOG_FULL, "a draft has no tail");
    }
    if (planner.catalog().level() < FeatureLevels.THIRD) {
      throw FeatureLevels.smallWritesPaused();
    }
    return runtime.gate().notingBacklog(() -> save(runtime, call));
  }

  private Call.Saved save(CollectionRuntime runtime, Call.Append call) {
    CollectionState state = runtime.state();
    CollectionSpec spec = state.newestSpec();
    Optional<Call.Saved> earlier = CallRules.earlier(planner.catalog(), spec, call.write());
    if (earlier.isPresent()) {
      return earlier.get();
    }
    if (!call.suits(spec)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "these lines were checked for another definition");
    }
    Submissions.requireMatchedInEdition(state, call.write());
    planner.heap().admitSources(state, List.of(call.write()));
    HeldWrites.requireNoStalledSwitch(runtime);
    long bytes = 0;
    for (ShardLines lines : call.lines()) {
      bytes += lines.bytes().length;
    }
    var entry = new TailEntry(0, 0, 0, 0, call.lines());
    credit.spend(runtime, call, entry);
    runtime.replicas().record(CallRules.appended(runtime.state().spec(), call));
    runtime.jobs().flushes().appended();
    feeding.appended(runtime.replicas());
    drafts.feed().appended(runtime, call.write().byFilter());
    runtime.compaction().appended(bytes);
    allocator.wrote(runtime, entry.charge());
    runtime.dropGuard().written();
    return new Call.Saved(runtime.state().counters().change(), false);
  }
}
