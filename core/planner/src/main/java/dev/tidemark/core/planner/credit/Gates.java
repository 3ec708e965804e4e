package dev.tidemark.core.planner.credit;

import dev.tidemark.core.planner.memory.Intake;
import dev.tidemark.core.planner.memory.TailAdmission;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;

/** Credit that is worked out for each write as it comes, by asking every limit in turn. */
record Gates(PlannerState planner, WaitingAppends waiting) implements Credit {
  /** The last part in so many of each room is for deletes. */
  private static final int DELETES_SHARE = 16;

  @Override
  public boolean holdsBack(CollectionRuntime collection, Call.Append write, Runnable resume) {
    return waiting.holdsBack(collection, write, resume);
  }

  @Override
  public void grant() {
    waiting.advance(planner.now());
  }

  @Override
  public void spend(CollectionRuntime runtime, Call.Append write, TailEntry entry) {
    boolean onlyDeletes = write.hasOnlyDeletes();
    PushBack.beforeAppending(runtime, onlyDeletes).ifPresent(why -> PushBack.refuse(runtime, why));
    requireRoomInLog(runtime, entry.heapBytes(), onlyDeletes);
    TailAdmission nodes = runtime.gate().tail();
    if (!onlyDeletes && (nodes.awaitsFlushes(entry) || !nodes.tryTakeShare(entry))) {
      PushBack.refuse(
          runtime,
          "small writes reach the nodes of "
              + runtime.name()
              + " faster than they can be stored and freed; send fewer, or add workers or memory");
    }
    if (!runtime.gate().admit(write.write().key(), entry, Intake.of(write))) {
      throw sealInstead();
    }
  }

  private void requireRoomInLog(CollectionRuntime runtime, long bytes, boolean onlyDeletes) {
    long all = planner.settings().tailBytes();
    long own = planner.settings().bytesPerTail();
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
      PushBack.refuse(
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
