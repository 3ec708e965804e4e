package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.planner.jobs.Conversions;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Adds a collection's small writes to its drafts' changes since the fork, many at a time. Until
 * then they are safe in its tail, so a write costs no more beside a draft than without one.
 *
 * <p>They catch up before any call that could tell: one that changes the collection in another way,
 * as a flush does, one about a copy that follows, and a read of any draft that does. A draft that
 * follows also catches up once a tick.
 */
public final class SinceForkFeed {
  /** A job that carries writes over has all these lines in one message, of 128 MiB at most. */
  private static final long MAX_LINES_BYTES = 112 << 20;

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final CarryOver carryOver;

  /** The drafts that follow. */
  private final Set<CollectionRuntime> following = new LinkedHashSet<>();

  SinceForkFeed(PlannerState planner, Runtimes runtimes, CarryOver carryOver) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.carryOver = carryOver;
  }

  void watch(CollectionRuntime draft) {
    if (draftOf(draft).follows()) {
      following.add(draft);
    }
  }

  /** To be called before any call is handled. */
  public void before(Call<?> call, boolean onlyReads) {
    String name = Call.collectionOf(call);
    if (DraftName.isDraft(name)) {
      boolean ofJob = call instanceof Call.Submit submit && submit.job() != null;
      CollectionRuntime draft = runtimes.find(name).orElse(null);
      if (draft != null
          && !ofJob
          && (draftOf(draft).mirrors() || (onlyReads && draftOf(draft).follows()))) {
        catchUp(draft);
        carryOver.advance();
      }
    } else if (!onlyReads && !leavesTailAlone(call)) {
      catchUpDraftsOf(name);
    }
  }

  void catchUpDraftsOf(String collection) {
    planner.catalog().draftsOf(collection).forEach(draft -> catchUp(runtimes.get(draft)));
  }

  private static boolean leavesTailAlone(Call<?> call) {
    return call instanceof Call.Fence
        || (call instanceof Call.Append append && !append.write().byFilter());
  }

  /**
   * To be called once an entry has been saved. A delete by filter is noted alone, since a draft
   * runs it again. A draft of format 2 has no record of how far it has come, and so takes each
   * write at once.
   */
  public void appended(CollectionRuntime collection, boolean byFilter) {
    long after = collection.state().counters().change() - 1;
    for (String name : planner.catalog().draftsOf(collection.name())) {
      CollectionRuntime draft = runtimes.get(name);
      if ((byFilter || draft.state().sinceFork().isEmpty()) && carryOver.takesWrites(draft)) {
        note(draft, after, byFilter);
      }
    }
  }

  /** A draft that waits for a worker or for the store is given no more meanwhile. */
  void tick() {
    following.removeIf(draft -> draft.replicas().isDropped());
    for (CollectionRuntime draft : following) {
      if (lags(draft)
          && draft.jobs().conversions().oldest().isEmpty()
          && draft.state().sinceFork().orElseThrow().loggedBytes()
              <= ChangesSinceFork.USUAL_LOGGED_BYTES) {
        catchUp(draft);
      }
    }
  }

  void catchUp(CollectionRuntime draft) {
    if (lags(draft) && !hasRoomToCatchUp(draft)) {
      CarryOver.miss(draft, "the small writes that piled up while workers could not build them");
      // One that follows goes on after a miss, which is of one change and not of all later ones.
      if (lags(draft)) {
        draft.replicas().record(new CatalogRecord.Overrun(draft.name()));
      }
    }
    if (lags(draft)) {
      note(draft, draft.state().sinceFork().orElseThrow().through(), false);
    }
  }

  /**
   * A job with too many lines could never be sent, so the publish would wait for ever. And behind a
   * write that a copy cannot convert, lines would pile up until the coordinators' heaps were gone
   * ({@code HeapSharesTest}).
   */
  private boolean hasRoomToCatchUp(CollectionRuntime draft) {
    ChangesSinceFork sinceFork = draft.state().sinceFork().orElseThrow();
    SavedRows start = sinceFork.start();
    List<TailEntry> unnoted =
        carryOver.collectionOf(draft).tail().log().readAfter(sinceFork.through());
    long more = WriteLog.of(unnoted).heapBytes();
    long began = start.hasCut() ? start.pieces().getLast().content().loggedBytes() : 0;
    Conversions conversions = draft.jobs().conversions();
    boolean blocked = conversions.oldest().isPresent() && conversions.failsForGood();
    return began + sinceFork.loggedBytes() + more <= MAX_LINES_BYTES
        && (!draftOf(draft).follows()
            || planner.heap().hasRoomToFollow(draft.state(), more, blocked));
  }

  boolean lags(CollectionRuntime draft) {
    ChangesSinceFork sinceFork = draftOf(draft).sinceFork();
    return sinceFork != null
        && carryOver.takesWrites(draft)
        && !carryOver.collectionOf(draft).tail().log().readAfter(sinceFork.through()).isEmpty();
  }

  private void note(CollectionRuntime draft, long after, boolean byFilter) {
    carryOver.follow(draft, new CatalogRecord.FollowedTail(draft.name(), after, byFilter));
    draft.replicas().wake();
  }

  private static Draft draftOf(CollectionRuntime draft) {
    return Objects.requireNonNull(draft.state().draft());
  }
}
