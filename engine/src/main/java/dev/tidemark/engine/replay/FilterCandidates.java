package dev.tidemark.engine.replay;

import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.RowConditions;
import dev.tidemark.model.Piece;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;

/**
 * Finds the ids of a draft that deletes by filter may take, from the columns, as a search does. A
 * publish holds writers back for its last such job. While that tested every row, a large draft was
 * never published beside a stream of those deletes ({@code FilterCandidatesTest}).
 *
 * <p>What an id comes to is one of its stored rows, unless it has lines that are yet to be carried
 * out. So it is a candidate if any of its rows passes, hidden or not, or if it has such lines.
 */
final class FilterCandidates {
  private final List<PieceRows> draft;
  private final Collection<RowConditions> filters;

  /** Those of the pieces that have shards still to come. */
  private final IdentityHashMap<PieceRows, FixedBitSet> marks = new IdentityHashMap<>();

  FilterCandidates(List<PieceRows> draft, Collection<RowConditions> filters) {
    this.draft = draft;
    this.filters = filters;
  }

  /** To be called for the shards in order. */
  IdWalk in(int shard) {
    marks.keySet().removeIf(rows -> rows.piece().shards().next(shard) < 0);
    return IdWalk.ofMarked(
        shard, PieceRows.having(shard, draft), rows -> marks.computeIfAbsent(rows, this::mark));
  }

  private FixedBitSet mark(PieceRows rows) {
    RowTable table = rows.table();
    var marked = new FixedBitSet(table.size());
    filters.forEach(filter -> marked.or(filter.mayHoldIn(table)));
    if (table.hasMarks() && mayHaveLines(rows.piece())) {
      for (int row = 0; row < table.size(); row++) {
        if (table.mark(row).kind() == RowMark.Kind.STEPS) {
          marked.set(row);
        }
      }
    }
    return marked;
  }

  private static boolean mayHaveLines(Piece piece) {
    return piece.isCut() || piece.content().isOfPatches() || piece.content().editCount() > 0;
  }
}
