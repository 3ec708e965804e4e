package dev.tidemark.engine.lucene;

import dev.tidemark.engine.FacetCounts;
import java.util.BitSet;
import org.apache.lucene.util.ArrayUtil;

/** Counts one field by ordinal, and looks up only the values that occurred in each segment. */
final class FacetCounter {
  private final int field;
  private final FacetCounts counts;

  /** All zero between segments. */
  private int[] byOrdinal = {};

  private int[] seen = {};
  private int seenCount;

  FacetCounter(int field, FacetCounts counts) {
    this.counts = counts;
    this.field = field;
  }

  void count(RowsObject rows, Block block) {
    Column column = rows.column(field);
    int[] ordinals = column.ordinals(block);
    byOrdinal = ArrayUtil.growNoCopy(byOrdinal, column.distinct() + 1);
    seen = ArrayUtil.grow(seen, seenCount + block.size);
    for (int i = 0; i < block.size; i++) {
      if (byOrdinal[ordinals[i]]++ == 0) {
        seen[seenCount++] = ordinals[i];
      }
    }
  }

  /** Adds up what has been counted of one segment. */
  void leave(RowsObject rows) {
    Column column = rows.column(field);
    for (int i = 0; i < seenCount; i++) {
      add(column, seen[i], byOrdinal[seen[i]]);
      byOrdinal[seen[i]] = 0;
    }
    seenCount = 0;
  }

  /** Counts all live rows of a segment, reading only those that are dead. */
  void countAll(RowsObject rows, BitSet dead) {
    Column column = rows.column(field);
    var uncounted = new int[column.distinct() + 1];
    dead.stream().forEach(row -> uncounted[column.ordinal(row)]++);
    for (int ordinal = 1; ordinal <= column.distinct(); ordinal++) {
      add(column, ordinal, column.start(ordinal + 1) - column.start(ordinal) - uncounted[ordinal]);
    }
  }

  private void add(Column column, int ordinal, int count) {
    byte[] value = column.value(ordinal);
    if (value != null && count > 0) {
      counts.add(value, count);
    }
  }
}
