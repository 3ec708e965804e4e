package dev.tidemark.core.catalog.history;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.Alterations;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what was begun before a {@linkplain Breaks break} out of the {@linkplain
 * CollectionSpec#history history} after it. Workers, pipelines and clients run through a restore,
 * and need not notice it ({@code BegunBeforeABreakTest}).
 */
public final class HistoryRules {
  private HistoryRules() {}

  /**
   * A compaction leaves out the rows that later writes hide. If a restore has undone those writes,
   * its inputs are still there, and it would delete the rows that have come back. See also {@link
   * SegmentRenumbering}.
   */
  public static void requireBuiltInThis(Catalog catalog, CollectionState state, Call.Submit call) {
    boolean same =
        call.history() != null
            ? call.history() == state.spec().history()
            : call.job() == null || call.job().term() == catalog.term();
    if (!same && call.external()) {
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the coordinators were restored or restarted while this change was verified; send it again");
    }
    if (!same) {
      throw conflict("the coordinators were restored or restarted since these objects were built");
    }

    long loss = Breaks.lastLoss(catalog, state.spec());
    List<Long> older =
        state.spec().opaque()
            ? Alterations.namedBy(call.change()).stream().filter(id -> id < loss).toList()
            : List.of();
    if (older.isEmpty()) {
      return;
    }
    if (Stream.of(state.current(), SavedRows.asVersion(state))
        .noneMatch(version -> version.piece(older.getFirst()).isPresent())) {
      throw conflict(
          "segment %d is from before a restore or forced start, which may have undone what this change builds on; list the segments and work it out again"
              .formatted(older.getFirst()));
    }
  }

  /**
   * Whoever fills a draft may not know that a break has taken one of its batches, and its publish
   * would delete those rows from the collection. A restart of a majority is such a break too, since
   * older disks need not show. So such a draft is published only as its first break left it, and
   * only by a caller who names that state.
   */
  public static void requireWhole(CollectionState draft, @Nullable Long expected) {
    if (expected != null && draft.spec().hasLost(expected)) {
      throw conflict(
          "the draft's write %d was lost in a restore or restart; make the draft again"
              .formatted(expected));
    }
    long first = Breaks.first(draft);
    if (first == 0) {
      return;
    }
    String why =
        "the draft began before a restore or a restart of most coordinators, which may have lost some of its writes";
    if (Objects.requireNonNull(draft.draft()).lastOwn() > first) {
      throw conflict(why + ", and has been written since; make the draft again");
    }
    if (expected == null) {
      throw conflict(why + "; check it and give its saved as expect_saved, or make it again");
    }
  }

  private static TidemarkException conflict(String why) {
    return new TidemarkException(ErrorCode.CONFLICT, why);
  }
}
