package dev.tidemark.engine;

import dev.tidemark.api.Stats;
import dev.tidemark.model.FieldType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The lowest and highest value of a field, as {@link SortableBytes}, or null for no value. */
@SuppressWarnings("ArrayRecordComponent")
public record Range(byte @Nullable [] min, byte @Nullable [] max) {
  public static final Range EMPTY = new Range(null, null);

  public Range union(Range other) {
    if (min == null || other.min == null) {
      return min == null ? other : this;
    }
    return new Range(
        Arrays.compareUnsigned(min, other.min) <= 0 ? min : other.min,
        Arrays.compareUnsigned(max, other.max) >= 0 ? max : other.max);
  }

  public Stats toStats(FieldType type) {
    return min == null || max == null
        ? new Stats(null, null)
        : new Stats(SortableBytes.value(type, min), SortableBytes.value(type, max));
  }
}
