package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.history.HistoryRules;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.status.Statuses;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TidemarkException;
import java.util.Objects;
import java.util.stream.Stream;

/** Whether a draft may be published. Each check throws the refusal that says why not. */
record PublishChecks(
    Catalog catalog, Call.Publish call, CollectionRuntime collection, CollectionRuntime draft) {
  private static final double DEFAULT_SHARE = 0.9;

  /** In a small collection a few rows are a large share. */
  private static final int FEW_ROWS = 100;

  private static final double DEFAULT_SHARE_OF_FEW = 0.5;

  /** Those that no waiting would change. */
  void checkAtOnce() {
    CollectionState state = draft.state();
    Draft own = Objects.requireNonNull(state.draft());
    long newest = state.counters().seal();
    // What a publish carries over is no write of the draft's, although it gets a number there.
    long lastWrite = own.mirrors() ? newest : own.lastOwn();
    Long expected = call.expectSaved();
    HistoryRules.requireWhole(state, expected);
    if (expected != null && (expected < lastWrite || expected > newest)) {
      throw conflict("the draft's newest write is %d, and not %d".formatted(lastWrite, expected));
    }
    if (call.discardRevisions() && own.fromCurrent()) {
      throw conflict(
          "only a draft that began empty can discard_revisions, since a copy's rows have them");
    }
    if (!call.discardChanges()) {
      own.obstacle(collection.state())
          .ifPresent(
              why -> {
                throw wouldLose(why);
              });
    }
    Drafts.requireRoom(collection, draft);
  }

  /** Once the draft has taken over what the collection's definition has gained. */
  void checkRights() {
    if (!call.mayRedefine()
        && !draft.state().newestSpec().hasLayoutOf(collection.state().newestSpec())) {
      throw new TidemarkException(
          ErrorCode.FORBIDDEN,
          "the draft has other shards, fields or indexes, so publishing it needs an admin token");
    }
  }

  static TidemarkException wouldLose(String why) {
    return conflict(
        why + "; make the draft again, or publish it with discard_changes if that loss is meant");
  }

  /**
   * No node counts the rows of a sleeping draft, and its lines may be repeats, patches and deletes.
   * So it is rewritten before its share is judged, which this orders ({@code SleepTest}).
   */
  boolean awaitsRewrite() {
    CollectionState state = draft.state();
    if (!draft.replicas().isAsleep() || Objects.equals(call.minRowsShare(), 0.0)) {
      return false;
    }
    long lastOwn = Objects.requireNonNull(state.draft()).lastOwn();
    return state.counters().orderedAt() < lastOwn
        ? draft.unloaded().shrink()
        : draft.unloaded().isShrinking();
  }

  /** Refuses what looks like a feed that was cut short. */
  void checkShare() {
    boolean opaque = draft.state().spec().opaque();
    long has = opaque ? bytes(draft) : rows(draft);
    long had = opaque ? bytes(collection) : rows(collection);
    double share =
        Objects.requireNonNullElse(
            call.minRowsShare(),
            rows(collection) < FEW_ROWS ? DEFAULT_SHARE_OF_FEW : DEFAULT_SHARE);
    if (has < share * had) {
      throw conflict(
          "the draft has %d %s and the collection %d, which is under the min_rows_share of %s; lower that if it is meant"
              .formatted(has, opaque ? "bytes" : "rows", had, share));
    }
  }

  /** Where no node has counted the rows, all that were written stand in for them. */
  private static long rows(CollectionRuntime runtime) {
    Long counted = Statuses.rows(runtime);
    return counted != null
        ? counted
        : withoutLaidRevisions(runtime)
                .filter(content -> !content.isOfPatches())
                .mapToLong(content -> content.rowCount() - content.deleteCount())
                .sum()
            + runtime.state().tail().served().stream()
                .flatMap(entry -> entry.lines().stream())
                .mapToLong(lines -> lines.rows() - lines.deletes())
                .sum();
  }

  /**
   * The revision of each row that a draft lacks counts as a row of its segment, so a file that was
   * cut short would pass for whole ({@code RebuiltRevisionsTest}).
   */
  private static Stream<Content> withoutLaidRevisions(CollectionRuntime runtime) {
    if (!CarryOver.hasRevisionsOnTop(runtime.state())) {
      return segments(runtime);
    }
    return runtime.state().sinceFork().orElseThrow().ownAndCarried().map(Piece::content);
  }

  private static long bytes(CollectionRuntime runtime) {
    return segments(runtime).mapToLong(content -> content.rows().length()).sum();
  }

  private static Stream<Content> segments(CollectionRuntime runtime) {
    return runtime.state().current().pieces().stream().map(Piece::content);
  }

  private static TidemarkException conflict(String message) {
    return new TidemarkException(ErrorCode.CONFLICT, message);
  }
}
