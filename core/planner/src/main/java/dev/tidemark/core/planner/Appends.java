package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.LogRoom;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.planner.draft.Drafts;
import dev.tidemark.core.planner.draft.HeldWrites;
import dev.tidemark.core.planner.jobs.Jobs;
import dev.tidemark.core.planner.memory.Intake;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.session.Tails;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Optional;

/**
 * Saves small writes as lines in the log, exactly once: in a collection's tail, or in a draft as a
 * seal that a worker has yet to build. One whose exact size decides whether it fits must be built
 * first.
 */
record Appends(PlannerState planner, Tails tails, Drafts drafts, Jobs jobs) {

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
    if (!call.suits(spec)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "these lines were checked for another definition");
    }
    Submissions.requireMatchedInEdition(state, call.write());
    planner.heap().admitSources(state, List.of(call.write()));
    drafts.carryOver().checkingWrite(runtime);
    HeldWrites.requireNoStalledSwitch(runtime);
    boolean onlyDeletes = true;
    boolean patches = false;
    long bytes = 0;
    for (ShardLines lines : call.lines()) {
      onlyDeletes &= lines.deletes() == lines.rows();
      patches |= lines.patches() > 0;
      bytes += lines.bytes().length;
    }
    PushBack.beforeAppending(runtime, onlyDeletes)
        .ifPresent(why -> Submissions.refuse(runtime, why));
    var entry =
        new TailEntry(0, 0, 0, patches ? runtime.footprint().patchCharge() : 0, call.lines());
    if (runtime.replicas().isDraft()) {
      saveInDraft(runtime, call, entry);
    } else {
      saveInTail(runtime, call, entry, onlyDeletes);
    }
    runtime.compaction().appended(bytes);
    runtime.dropGuard().written();
    return new Call.Saved(runtime.state().counters().change(), false);
  }

  private void saveInTail(
      CollectionRuntime runtime, Call.Append call, TailEntry entry, boolean onlyDeletes) {
    requireRoomInLog(runtime, entry.heapBytes(), onlyDeletes);
    if (!onlyDeletes
        && (runtime.gate().awaitsFlushes(entry) || !runtime.gate().tryTakeShare(entry))) {

      Submissions.refuse(
          runtime,
          "small writes reach the nodes of "
              + runtime.name()
              + " faster than they can be stored and freed; send fewer, or add workers or memory");
    }
    if (!runtime.gate().admit(call.write().key(), entry, Intake.of(call))) {
      throw sealInstead();
    }
    record(runtime, call, entry);
    runtime.jobs().flushes().appended();
    tails.appended(runtime);
    drafts.feed().appended(runtime, call.write().byFilter());
  }

  private void saveInDraft(CollectionRuntime draft, Call.Append call, TailEntry entry) {
    if (!LogRoom.has(planner.catalog(), draft.state(), entry.heapBytes())) {
      throw sealInstead();
    }
    drafts.carryOver().writing(draft);
    record(draft, call, entry);
    drafts.carryOver().refilter(draft, call.write());
    draft.replicas().wakeAtNextTick();
    jobs.review(draft.jobs());
  }

  private static void record(CollectionRuntime runtime, Call.Append call, TailEntry entry) {
    runtime
        .replicas()
        .record(CallRules.appended(runtime.state().spec(), call, entry.patchCharge()));
  }

  private void requireRoomInLog(CollectionRuntime runtime, long bytes, boolean onlyDeletes) {
    long all = planner.settings().tailBytes();
    long own = Tail.MAX_BYTES;
    long has = runtime.state().tail().log().heapBytes() + bytes;
    int drafts = planner.catalog().draftsOf(runtime.name()).size();
    long allHave = planner.catalog().tailBytesWithCopies() + (1L + drafts) * bytes;
    // One draft is usual, as in a nightly rebuild, and its copy costs the collection no share.
    long share = Math.max(1, drafts) * has;
    if (!onlyDeletes) {
      all -= all / DELETES_SHARE;
      own -= own / DELETES_SHARE;
    }
    if (has > own || !Shares.allows(share, allHave, all)) {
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
