package dev.tidemark.engine.lucene;

import dev.tidemark.api.Filter;
import dev.tidemark.engine.SortableBytes;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One filter, which each segment turns into a range of ordinals, and for a list into a set. */
final class ColumnFilter {
  private final int field;
  private final @Nullable Boolean exists;
  private final boolean needsValue;
  private final byte @Nullable [] gt;
  private final byte @Nullable [] gte;
  private final byte @Nullable [] lt;
  private final byte @Nullable [] lte;
  private final byte @Nullable [] eq;
  private final @Nullable List<byte[]> in;

  private @Nullable Column column;
  private int lowest;
  private int highest;
  private final BitSet listed = new BitSet(0);

  ColumnFilter(int field, Filter filter) {
    this.field = field;
    exists = filter.exists();
    gt = bytes(filter.gt());
    gte = bytes(filter.gte());
    lt = bytes(filter.lt());
    lte = bytes(filter.lte());
    eq = bytes(filter.eq());
    in = filter.in() == null ? null : filter.in().stream().map(SortableBytes::of).toList();
    needsValue =
        Boolean.TRUE.equals(exists)
            || gt != null
            || gte != null
            || lt != null
            || lte != null
            || eq != null
            || in != null;
  }

  /** Moves to a segment, and returns false if none of its rows can pass. */
  boolean enter(RowsObject rows) {
    Column values = rows.column(field);
    column = values;
    lowest = needsValue ? 1 : Column.MISSING;
    highest = Boolean.FALSE.equals(exists) ? Column.MISSING : values.distinct();
    if (gt != null) {
      fromPlace(values.place(gt) + 1);
    }
    if (gte != null) {
      fromPlace(values.place(gte));
    }
    if (lt != null) {
      toPlace(values.place(lt) - 1);
    }
    if (lte != null) {
      toPlace(values.place(lte));
    }
    if (eq != null) {
      int place = values.place(eq);
      fromPlace(place);
      toPlace(place);
    }
    if (in != null) {
      listed.clear();
      for (byte[] value : in) {
        int place = values.place(value);
        if (place % 2 == 0) {
          listed.set(place / 2);
        }
      }
      highest = Math.min(highest, listed.length() - 1);
    }
    return lowest <= highest;
  }

  /**
   * Drops the rows that fail. Whether a row passes is hard to predict, so nothing branches on it.
   */
  void apply(Block block) {
    int[] ordinals = Objects.requireNonNull(column).ordinals(block);
    int kept = 0;
    for (int i = 0; i < block.size; i++) {
      int ordinal = in == null || listed.get(ordinals[i]) ? ordinals[i] : -1;
      block.move(i, kept);
      kept += ~((ordinal - lowest) | (highest - ordinal)) >>> 31;
    }
    block.size = kept;
  }

  private void fromPlace(int place) {
    lowest = Math.max(lowest, (place + 1) / 2);
  }

  private void toPlace(int place) {
    highest = Math.min(highest, place / 2);
  }

  private static byte @Nullable [] bytes(@Nullable Object value) {
    return value == null ? null : SortableBytes.of(value);
  }
}
