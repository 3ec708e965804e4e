package dev.tidemark.engine.lucene;

import dev.tidemark.engine.FacetCounts;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Counts one field by ordinal, and looks up only the values that occurred in each segment. */
final class FacetCounter {
  private final int field;
  private final FacetCounts counts = new FacetCounts();
  private @Nullable Column column;

  /** All zero between segments. */
  private int[] byOrdinal = {};

  private int[] seen = {};
  private int seenCount;

  FacetCounter(int field) {
    this.field = field;
  }

  void enter(RowsObject rows) {
    column = rows.column(field);
    byOrdinal = ArrayUtil.growNoCopy(byOrdinal, column.distinct() + 1);
  }

  void count(Block block) {
    int[] ordinals = Objects.requireNonNull(column).ordinals(block);
    seen = ArrayUtil.grow(seen, seenCount + block.size);
    for (int i = 0; i < block.size; i++) {
      if (byOrdinal[ordinals[i]]++ == 0) {
        seen[seenCount++] = ordinals[i];
      }
    }
  }

  void leave() {
    for (int i = 0; i < seenCount; i++) {
      byte[] value = Objects.requireNonNull(column).value(seen[i]);
      if (value != null) {
        counts.add(value, byOrdinal[seen[i]]);
      }
      byOrdinal[seen[i]] = 0;
    }
    seenCount = 0;
  }

  FacetCounts counts() {
    return counts;
  }
}
