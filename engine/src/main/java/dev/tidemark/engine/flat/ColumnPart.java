package dev.tidemark.engine.flat;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One of the columns that a {@link ColumnReader} is made of: the stored one, or a layer's. Its
 * ordinals are in the order of its values, so it can be searched and walked. It is <em>current</em>
 * for those of its rows that no newer part has.
 *
 * @param cells null for the stored column
 * @param offset what the reader adds to its ordinals
 * @param newer the rows of the parts above it
 */
@SuppressWarnings("ArrayRecordComponent")
record ColumnPart(Column column, Layer.@Nullable Cells cells, int offset, SparseRows[] newer) {
  int segmentRows() {
    return cells == null ? column.rows() : cells.rows().segmentRows;
  }

  /** Which row of {@link #column} stands for a row of the segment. Negative if none does. */
  int indexOf(int row) {
    return cells == null ? row : cells.rows().indexOf(row);
  }

  /** The reverse. */
  int rowOf(int index) {
    return cells == null ? index : cells.rows().row(index);
  }

  /** How many of the column's rows come before a row of the segment. */
  int countBefore(int row) {
    return cells == null ? row : cells.rows().countBefore(row);
  }

  /** As {@link Column#listed}, as a row of the segment. */
  int listed(int at) {
    return rowOf(column.listed(at));
  }

  boolean isCurrent(int row) {
    for (SparseRows rows : newer) {
      if (rows.indexOf(row) >= 0) {
        return false;
      }
    }
    return true;
  }

  /** The {@link Column#place} in the stored column of one of its values, or 0 for none. */
  int storedPlace(int ordinal) {
    return cells == null || ordinal == Column.MISSING
        ? 2 * ordinal
        : cells.places().get(ordinal - 1);
  }

  /** Gives the rows of the segment that now have its ordinals from one to below another. */
  void forEachRow(int from, int to, IntConsumer action) {
    for (int at = column.start(from), end = column.start(to); at < end; at++) {
      int row = listed(at);
      if (isCurrent(row)) {
        action.accept(row);
      }
    }
  }

  /** Those of one ordinal, in order. */
  CandidateSource rowsOf(int ordinal) {
    if (cells == null && newer.length == 0) {
      return column.rowsOf(ordinal);
    }
    CandidateSource indexes = column.rowsOf(ordinal);
    return (block, from, to) -> {
      int end = countBefore(to);
      for (int next = countBefore(from); next < end && !block.isFull(); ) {
        int kept = block.size;
        next = indexes.fill(block, next, end);
        for (int i = kept; i < block.size; i++) {
          block.rows[kept] = rowOf(block.rows[i]);
          kept += isCurrent(block.rows[kept]) ? 1 : 0;
        }
        block.size = kept;
      }
      return block.isFull() ? block.rows[block.size - 1] + 1 : to;
    };
  }
}
