package dev.tidemark.engine.flat;

import dev.tidemark.engine.FacetCounts;
import dev.tidemark.engine.FacetPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Counts rows by range. It finds the ordinals of the bounds once a segment, and reads no value. */
final class RangeFacetCounter implements FacetCounter {
  /** Up to this many ranges, a mask for each costs less than reading many rows. */
  private static final int MOST_MASKS = 16;

  private final FacetPlan plan;
  private final int field;
  private final FacetCounts counts;
  private final long[] byRange;
  private final List<Condition> masked = new ArrayList<>();

  /** By part of the present segment's column: its first ordinal in each range. */
  private int @Nullable [][] starts;

  RangeFacetCounter(FacetPlan plan, int field, FacetCounts counts, SearchContext context) {
    this.plan = plan;
    this.field = field;
    this.counts = counts;
    context.heap.take((long) Long.BYTES * plan.ranges());
    byRange = new long[plan.ranges()];
    for (int range = 0; byRange.length <= MOST_MASKS && range < byRange.length; range++) {
      masked.add(new Condition(plan.filterOf(range).check(context.query.spec())));
    }
  }

  @Override
  public void count(RowsObject rows, Block block) {
    ColumnReader column = rows.reader(field);
    int[][] firsts = startsIn(column);
    if (column.isMulti()) {
      countArrays(column, firsts, block);
      return;
    }
    int[] ordinals = column.ordinals(block);
    for (int i = 0; i < block.size; i++) {
      if (ordinals[i] != Column.MISSING) {
        byRange[rangeOf(ordinals[i], firsts[column.partOf(ordinals[i])])]++;
      }
    }
  }

  private void countArrays(ColumnReader column, int[][] firsts, Block block) {
    var had = new BitSet();
    for (int i = 0; i < block.size; i++) {
      column.forEachOrdinal(
          block.rows[i], ordinal -> had.set(rangeOf(ordinal, firsts[column.partOf(ordinal)])));
      for (int range = had.nextSetBit(0); range >= 0; range = had.nextSetBit(range + 1)) {
        byRange[range]++;
      }
      had.clear();
    }
  }

  @Override
  public void countAll(PassingRows matches, Block block) {
    if (masked.isEmpty()) {
      FacetCounter.super.countAll(matches, block);
    }
    for (int range = 0; range < masked.size(); range++) {
      FixedBitSet inRange = ColumnFilter.of(masked.get(range), matches.rows.reader(field)).mask();
      byRange[range] += FixedBitSet.intersectionCount(inRange, matches.mask());
    }
  }

  /** The last range that starts at or below an ordinal. Those before it may be empty. */
  private static int rangeOf(int ordinal, int[] firsts) {
    int range = 0;
    for (int left = firsts.length; left > 1; left -= left / 2) {
      range += (left / 2) & ~((ordinal - firsts[range + left / 2]) >> 31);
    }
    return range;
  }

  private int[][] startsIn(ColumnReader column) {
    if (starts == null) {
      starts = new int[column.parts()][byRange.length];
      for (int number = 0; number < starts.length; number++) {
        ColumnPart part = column.part(number);
        for (int range = 1; range < byRange.length; range++) {
          starts[number][range] =
              part.offset() + (part.column().place(plan.startOf(range)) + 1) / 2;
        }
      }
    }
    return starts;
  }

  @Override
  public void leave(RowsObject rows) {
    starts = null;
  }

  @Override
  public void finish() {
    for (int range = 0; range < byRange.length; range++) {
      if (byRange[range] > 0) {
        counts.add(FacetPlan.keyOfRange(range), byRange[range]);
      }
    }
  }
}
