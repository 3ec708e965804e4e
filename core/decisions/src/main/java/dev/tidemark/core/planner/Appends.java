package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CallRules;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.entry.Shares;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.session.Tails;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.Optional;

/**
 * Saves small writes as tail entries, exactly once. It says which of them must be built as seals
 * instead.
 */
record Appends(PlannerState planner, Tails tails) {

  /** A new copy is sent the whole tail, and a checkpoint has it as one object. */
  private static final long MAX_COLLECTION_BYTES = 48 << 20;

  /** The last part in so many of each room is for deletes. */
  private static final int DELETES_SHARE = 16;

  Call.Saved append(CollectionRuntime runtime, Call.Append call) {
    return runtime.gate().notingBacklog(() -> save(runtime, call));
  }

  private Call.Saved save(CollectionRuntime runtime, Call.Append call) {
    CollectionState state = runtime.state();
    CollectionSpec spec = state.newestSpec();
    Optional<Call.Saved> earlier = CallRules.earlier(planner.catalog(), spec, call.write());
    if (earlier.isPresent()) {
      return earlier.get();
    }
    if (call.collectionId() != spec.id()
        || call.edition() != spec.edition()
        || !call.layout().suits(spec)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "these lines were checked for another definition");
    }
    Submissions.requireMatchedInEdition(state, call.write());
    if (needsSegments(runtime)) {
      throw sealInstead();
    }
    boolean onlyDeletes = true;
    boolean patches = false;
    for (ShardLines lines : call.lines()) {
      onlyDeletes &= lines.deletes() == lines.rows();
      patches |= lines.patches() > 0;
    }
    PushBack.beforeAppending(runtime, onlyDeletes)
        .ifPresent(why -> Submissions.refuse(runtime, why));
    var entry =
        new TailEntry(0, 0, 0, patches ? runtime.footprint().patchCharge() : 0, call.lines());
    requireRoomInLog(runtime, entry.heapBytes(), onlyDeletes);
    if (!runtime.gate().admit(call.write().key(), entry, onlyDeletes)) {
      throw sealInstead();
    }
    runtime.replicas().record(CallRules.appended(spec, call, entry.patchCharge()));
    runtime.compaction().sealed(0);
    runtime.jobs().flushes().appended();
    runtime.dropGuard().written();
    tails.appended(runtime);
    return new Call.Saved(runtime.state().counters().change(), false);
  }

  /**
   * Drafts take their collection's writes as segments, and a switch or a drop holds back only
   * seals.
   */
  private boolean needsSegments(CollectionRuntime runtime) {
    return runtime.replicas().isDraft()
        || runtime.state().opening() != null
        || runtime.dropGuard().holdsWrites()
        || !planner.catalog().draftsOf(runtime.name()).isEmpty();
  }

  private void requireRoomInLog(CollectionRuntime runtime, long bytes, boolean onlyDeletes) {
    long all = planner.settings().tailBytes();
    long own = MAX_COLLECTION_BYTES;
    long has = runtime.state().tail().all().heapBytes() + bytes;
    long allHave = planner.catalog().tailBytes() + bytes;
    if (!onlyDeletes) {
      all -= all / DELETES_SHARE;
      own -= own / DELETES_SHARE;
    }
    if (has > own || !Shares.allows(has, allHave, all)) {
      runtime.jobs().flushes().want();
      Submissions.refuse(
          runtime,
          "too many small writes of "
              + runtime.name()
              + " wait in the log for the store to take them; the cluster's status says if the store or the workers are at fault");
    }
  }

  private static TidemarkException sealInstead() {
    return new TidemarkException(ErrorCode.LOG_FULL, "this write must be built as a seal");
  }
}
