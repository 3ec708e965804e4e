package dev.tidemark.engine.flat;

import dev.tidemark.engine.ValueRange;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Condition} in one segment. It tests a few rows by their values. For more, it first
 * <em>resolves</em> the condition into the ordinals that pass, which takes a search of the column
 * for each value that the condition names.
 */
final class ColumnFilter {
  private static final int FEW_ROWS = 16;

  /** To mark a row from the column's list takes as long as to test this many side by side. */
  private static final int TESTS_PER_MARK = 12;

  private final Condition condition;
  private final Column column;
  private boolean resolved;
  private int lowest;
  private int highest;
  private int count;

  /** The ordinals of the condition's list, if it has one. */
  private @Nullable BitSet listed;

  ColumnFilter(Condition condition, Column column) {
    this.condition = condition;
    this.column = column;
  }

  /**
   * How many of the segment's rows pass, live or not. With arrays it counts values instead, and
   * never equals the number of rows, which would say that all pass.
   */
  int count() {
    resolve();
    return column.isMulti() ? (count == column.rows() ? count + 1 : count) : count;
  }

  /** No row that passes has a better rank than this. */
  int bestRank(SortKey key) {
    resolve();
    return countsRows() && key.column().equals(column) && lowest != Column.MISSING
        ? Math.min(key.ofOrdinal(lowest), key.ofOrdinal(highest))
        : Integer.MIN_VALUE;
  }

  /** Whether {@link #count} is of rows. */
  boolean countsRows() {
    return !column.isMulti();
  }

  /** The rows that pass, at a cost set by their number. It may overwrite {@code marks}. */
  RowSource rows(FixedBitSet marks) {
    resolve();
    if (listed == null && lowest == highest) {
      return column.rowsOf(lowest);
    }
    marks.clear();
    return RowSource.of(markPassing(marks));
  }

  /** A new mask of the rows that pass, live or not. */
  FixedBitSet mask() {
    resolve();
    if (count == 0) {
      return new FixedBitSet(column.rows());
    }
    int from = listed == null ? lowest : listed.nextSetBit(0);
    int to = listed == null ? highest : listed.length() - 1;
    boolean oneRange = listed == null || listed.nextClearBit(from) > to;
    return oneRange
            && countsRows()
            && column.distinct() > 0
            && count > column.rows() / TESTS_PER_MARK
        ? column.rowsBetween(from, to)
        : markPassing(new FixedBitSet(column.rows()));
  }

  private FixedBitSet markPassing(FixedBitSet marks) {
    if (listed == null) {
      mark(marks, lowest, highest);
    } else {
      for (int each = listed.nextSetBit(0); each >= 0; each = listed.nextSetBit(each + 1)) {
        mark(marks, each, each);
      }
    }
    return marks;
  }

  /** Drops the rows that fail. */
  void apply(Block block) {
    if (column.isMulti()) {
      applyToArrays(block);
      return;
    }
    int[] ordinals = column.ordinals(block);
    int kept = 0;
    if (!resolved && block.size <= FEW_ROWS) {
      for (int i = 0; i < block.size; i++) {
        block.move(i, kept);
        kept += condition.holds(column, ordinals[i]) ? 1 : 0;
      }
    } else {
      resolve();
      for (int i = 0; i < block.size; i++) {
        // Whether a row is in range is hard to predict, so nothing branches on it.
        int ordinal = listed == null || listed.get(ordinals[i]) ? ordinals[i] : -1;
        block.move(i, kept);
        kept += ~((ordinal - lowest) | (highest - ordinal)) >>> 31;
      }
    }
    block.size = kept;
  }

  private void applyToArrays(Block block) {
    int kept = 0;
    for (int i = 0; i < block.size; i++) {
      boolean passes = passesRow(block.rows[i]);
      block.move(i, kept);
      kept += passes ? 1 : 0;
    }
    block.size = kept;
  }

  /** A row passes if any one of its values does. */
  boolean passesRow(int row) {
    resolve();
    int at = column.first(row);
    int end = at + column.count(row);
    boolean passes = at == end && passes(Column.MISSING);
    for (; at < end && !passes; at++) {
      passes = passes(column.ordinalAt(at));
    }
    return passes;
  }

  private boolean passes(int ordinal) {
    return ordinal >= lowest && ordinal <= highest && (listed == null || listed.get(ordinal));
  }

  private void mark(FixedBitSet rows, int from, int to) {
    for (int i = column.start(from), end = column.start(to + 1); i < end; i++) {
      rows.set(column.listed(i));
    }
  }

  private void resolve() {
    if (resolved) {
      return;
    }
    resolved = true;
    lowest = condition.takesMissing ? Column.MISSING : 1;
    highest = condition.takesValues ? column.distinct() : Column.MISSING;
    for (Condition.Bound bound : condition.lower) {
      lowest = Math.max(lowest, (column.place(bound.value()) + (bound.included() ? 1 : 2)) / 2);
    }
    for (Condition.Bound bound : condition.upper) {
      highest = Math.min(highest, (column.place(bound.value()) - (bound.included() ? 0 : 1)) / 2);
    }
    if (condition.listed == null) {
      count = lowest > highest ? 0 : column.start(highest + 1) - column.start(lowest);
      return;
    }
    listed = new BitSet();
    for (ValueRange range : condition.listed) {
      int first = column.place(range.first());
      int last = Arrays.equals(range.first(), range.last()) ? first : column.place(range.last());
      int from = Math.max(lowest, (first + 1) / 2);
      int to = Math.min(highest, last / 2);
      if (from <= to) {
        listed.set(from, to + 1);
        count += column.start(to + 1) - column.start(from);
      }
    }
  }
}
