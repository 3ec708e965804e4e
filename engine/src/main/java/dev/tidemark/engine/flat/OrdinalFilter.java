package dev.tidemark.engine.flat;

import dev.tidemark.engine.ValueRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ColumnFilter} on one {@link Column}. It tests a few rows by their values. For more, it
 * first <em>resolves</em> the condition into the ordinals that pass, which takes a search of the
 * column for each value that the condition names.
 */
final class OrdinalFilter implements ColumnFilter {
  private static final int FEW_ROWS = 16;

  /** To mark a row from the column's list takes as long as to test this many side by side. */
  private static final int TESTS_PER_MARK = 12;

  private final Condition condition;
  private final Column column;
  private boolean resolved;
  private int lowest;
  private int highest;
  private int count;
  private int tested;

  /** The ordinals of the condition's list, if it has one. */
  private @Nullable BitSet listed;

  /** Takes the ordinals from one to below another. */
  interface Run {
    void accept(int from, int to);
  }

  OrdinalFilter(Condition condition, Column column) {
    this.condition = condition;
    this.column = column;
  }

  @Override
  public int count() {
    resolve();
    return column.isMulti() ? (count == column.rows() ? count + 1 : count) : count;
  }

  @Override
  public int bestRank(ValueOrder order) {
    resolve();
    return countsRows() && order.column().equals(column) && lowest != Column.MISSING
        ? Math.min(order.ofOrdinal(lowest), order.ofOrdinal(highest))
        : Integer.MIN_VALUE;
  }

  @Override
  public boolean countsRows() {
    return !column.isMulti();
  }

  @Override
  public CandidateSource rows(FixedBitSet marks) {
    resolve();
    if (listed == null && lowest == highest) {
      return column.rowsOf(lowest);
    }
    marks.clear();
    return CandidateSource.of(markPassing(marks));
  }

  @Override
  public FixedBitSet mask() {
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

  /** Gives the ordinals that pass. */
  void forEachRun(Run run) {
    resolve();
    if (listed == null) {
      if (lowest <= highest) {
        run.accept(lowest, highest + 1);
      }
      return;
    }
    for (int from = listed.nextSetBit(0), to; from >= 0; from = listed.nextSetBit(to)) {
      to = listed.nextClearBit(from);
      run.accept(from, to);
    }
  }

  /** How many things have an ordinal that passes, given how many are {@code below} each. */
  int countBy(IntUnaryOperator below) {
    int[] sum = {0};
    forEachRun((from, to) -> sum[0] += below.applyAsInt(to) - below.applyAsInt(from));
    return sum[0];
  }

  private FixedBitSet markPassing(FixedBitSet marks) {
    forEachRun((from, to) -> mark(marks, from, to));
    return marks;
  }

  @Override
  public void apply(Block block) {
    if (column.isMulti()) {
      test(block.rows, block.size, block.scratch);
      block.keep(block.scratch);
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
        block.move(i, kept);
        kept += verdict(ordinals[i]);
      }
    }
    block.size = kept;
  }

  /** Writes 1 for each of some rows that passes, and 0 for each other. The arrays may be one. */
  void test(int[] rows, int size, int[] into) {
    if (column.isMulti()) {
      for (int i = 0; i < size; i++) {
        into[i] = passesRow(rows[i]) ? 1 : 0;
      }
      return;
    }
    column.ordinals().gather(rows, 0, size, into);
    tested += size;
    if (tested > FEW_ROWS) {
      resolve();
    }
    for (int i = 0; i < size; i++) {
      into[i] = resolved ? verdict(into[i]) : condition.holds(column, into[i]) ? 1 : 0;
    }
  }

  /** 1 or 0. Whether a row is in range is hard to predict, so nothing branches on it. */
  private int verdict(int ordinal) {
    int known = listed == null || listed.get(ordinal) ? ordinal : -1;
    return ~((known - lowest) | (highest - known)) >>> 31;
  }

  @Override
  public boolean passesRow(int row) {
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
    for (int i = column.start(from), end = column.start(to); i < end; i++) {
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
