package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.Written;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.Alterations;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.FlushRules;
import dev.tidemark.core.catalog.collection.OpaqueCompaction;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.collection.Withdrawal;
import dev.tidemark.core.catalog.history.HistoryRules;
import dev.tidemark.core.planner.credit.PushBack;
import dev.tidemark.core.planner.draft.CarryOver;
import dev.tidemark.core.planner.draft.HeldWrites;
import dev.tidemark.core.planner.memory.Intake;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Optional;

/** Saves changes exactly once, if there is room for them and their writers need not wait. */
record Submissions(PlannerState planner, CarryOver carryOver, WriteUploads uploads) {
  private static final int MAX_WAITING = 3 * PushBack.MAX_WAITING_SEALS;

  Call.Saved submit(CollectionRuntime runtime, Call.Submit call) {
    call.writes().forEach(write -> uploads.ended(call.collection(), write));
    return runtime.gate().notingBacklog(() -> saveForAnyAttempt(runtime, call));
  }

  private Call.Saved saveForAnyAttempt(CollectionRuntime runtime, Call.Submit call) {
    try {
      return save(runtime, call);
    } catch (TidemarkException why) {
      if (why.code() != ErrorCode.FENCED) {
        throw why;
      }
      return save(runtime, uploads.asLatest(call));
    }
  }

  private Call.Saved save(CollectionRuntime runtime, Call.Submit call) {
    CollectionState state = runtime.state();
    Optional<Call.Saved> earlier = CallRules.earlier(planner.catalog(), state.newestSpec(), call);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    HistoryRules.requireBuiltInThis(planner.catalog(), state, call);
    call.writes().forEach(write -> requireMatchedInEdition(state, write));
    planner.heap().admitSources(state, call.writes());
    carryOver.checking(runtime, call);
    List<Waiting> superseded =
        call.external() ? runtime.losses().supersededBy(call.change()) : List.of();
    ChangeRules.check(
        planner.catalog(), state, call.change(), superseded, planner.uploads().floorFor(call));
    FlushRules.requireSameEntries(state, call);
    requireServedOrCapped(runtime, call.change());
    CatalogRecord.Saved saved = CallRules.saved(state.spec(), call).countingAs(Written.by(call));
    if (call.change() instanceof Change.Seal seal) {
      List<Content> segments = Alterations.loadedFor(state, seal);
      Intake intake = Intake.of(segments, call.writes());
      HeldWrites.requireNoStalledSwitch(runtime);
      PushBack.whenBuilt(runtime, intake != Intake.ROWS)
          .ifPresent(why -> PushBack.refuse(runtime, why));
      if (state.draft() == null) {
        runtime
            .gate()
            .admit(call.writes().stream().map(Call.Write::key).toList(), segments, intake);
      }
      runtime
          .compaction()
          .sealed(call.change().objects().stream().mapToLong(StoredObject::length).sum());
    } else if (call.change() instanceof Change.Fold merge) {
      runtime.jobs().backlog().admit(merge, runtime.writes());
    } else if (OpaqueCompaction.sealAmendedBy(state, call.change()).isPresent()) {
      List<Content> outputs = ((Change.Compact) call.change()).outputs();
      if (state.draft() == null && !outputs.isEmpty()) {
        runtime
            .gate()
            .admit(call.writes().stream().map(Call.Write::key).toList(), outputs, Intake.ROWS);
      }
    } else if (call.change() instanceof Change.Withdraw(long seal)) {
      Withdrawal.of(state, seal).orElseThrow().requireTruePositions(state, saved.sources());
    } else if (call.external() && state.waiting().size() >= MAX_WAITING) {
      PushBack.refuse(runtime, PushBack.waiting(runtime));
    }

    superseded.forEach(runtime.losses()::discard);
    runtime.save(saved.with(carryOver.changing(runtime, saved.change())));
    carryOver.saved(runtime, state, call, saved.sources());
    runtime.saved(call.change());
    if (!call.writes().isEmpty()) {
      runtime.dropGuard().written();
    }
    return new Call.Saved(runtime.state().counters().change(), false);
  }

  /** Refuses a write now, rather than once it has been built. */
  Call.Admitted admit(CollectionRuntime runtime, Call.Admit call) {
    uploads.ended(call.collection(), call.write());
    return runtime.gate().notingBacklog(() -> check(runtime, call));
  }

  private Call.Admitted check(CollectionRuntime runtime, Call.Admit call) {
    Optional<Call.Saved> earlier =
        CallRules.earlier(planner.catalog(), runtime.state().spec(), call.write());
    if (earlier.isEmpty()) {
      requireMatchedInEdition(runtime.state(), call.write());
      // A bad file stops the writes. It must not stop the change that removes it
      // (OpaqueHistoryTest).
      if (!call.replaces()) {
        HeldWrites.requireNoStalledSwitch(runtime);
        PushBack.beforeBuilding(runtime).ifPresent(why -> PushBack.refuse(runtime, why));
      }
      if (!call.write().findsRows()) {
        runtime.gate().admitAgain(call.write().key());
      }
      if (call.bytes() == 0 || call.bytes() > Call.Append.MAX_BYTES) {
        uploads.begun(call.collection(), call.write());
      }
    }
    return new Call.Admitted(earlier.orElse(null), runtime.compaction().rules());
  }

  /**
   * The ids that a filter matched in one edition say nothing of what it matches in the next, or in
   * a later collection of that name.
   */
  static void requireMatchedInEdition(CollectionState state, Call.Write write) {
    boolean leftToAWorker =
        state.draft() != null && Call.Matched.nowhere(state.spec().id()).equals(write.matched());
    if (write.matchedBefore(state.newestSpec()) && !leftToAWorker) {
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the collection was published, rolled back, restored or created again while the matches were sought; nothing was deleted, so send the call again");
    }
  }

  /**
   * A job that was to make a seal may end once its ceiling has been lifted. Its entries would then
   * pass for the tail's front, and the next ceiling could lie beneath them ({@code
   * ReleasedEntriesTest}).
   */
  private static void requireServedOrCapped(CollectionRuntime runtime, Change change) {
    if (change instanceof Change.Flush flush
        && flush.cut() == null
        && flush.last() > runtime.replicas().served().length()
        && !runtime.state().tail().isCapped()) {
      throw new TidemarkException(ErrorCode.CONFLICT, "these writes are about to be served");
    }
  }
}
