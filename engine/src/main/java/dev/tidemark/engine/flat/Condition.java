package dev.tidemark.engine.flat;

import dev.tidemark.api.Filter;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.ValueRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A filter as bounds on {@link SortableBytes} and, for {@code in}, a list. */
final class Condition {
  /** One end of a range. */
  @SuppressWarnings("ArrayRecordComponent")
  record Bound(byte[] value, boolean included) {}

  private static final Comparator<ValueRange> BY_FIRST =
      Comparator.comparing(ValueRange::first, Arrays::compareUnsigned);
  private static final Comparator<ValueRange> WIDEST_FIRST =
      BY_FIRST.thenComparing(ValueRange::last, (a, b) -> Arrays.compareUnsigned(b, a));

  final List<Bound> lower = new ArrayList<>(1);
  final List<Bound> upper = new ArrayList<>(1);

  /** In order and apart from each other, or null if any value will do. */
  final ValueRange @Nullable [] listed;

  /** Whether a row without a value passes. */
  final boolean takesMissing;

  /** Whether a row with a value can pass. */
  final boolean takesValues;

  Condition(Filter filter) {
    add(lower, filter.gt(), ValueRange::last, false);
    add(lower, filter.gte(), ValueRange::first, true);
    add(lower, filter.eq(), ValueRange::first, true);
    add(upper, filter.lt(), ValueRange::first, false);
    add(upper, filter.lte(), ValueRange::last, true);
    add(upper, filter.eq(), ValueRange::last, true);
    listed = filter.in() == null ? null : rangesOf(filter.in());
    takesValues = !Boolean.FALSE.equals(filter.exists());
    takesMissing = !takesValues && lower.isEmpty() && upper.isEmpty() && listed == null;
  }

  /** Tests one row's value. */
  boolean holds(Column column, int ordinal) {
    if (ordinal == Column.MISSING || !takesValues) {
      return ordinal == Column.MISSING && takesMissing;
    }
    for (Bound bound : lower) {
      if (column.compare(ordinal, bound.value) < (bound.included ? 0 : 1)) {
        return false;
      }
    }
    for (Bound bound : upper) {
      if (column.compare(ordinal, bound.value) > (bound.included ? 0 : -1)) {
        return false;
      }
    }
    return listed == null || isListed(listed, Objects.requireNonNull(column.value(ordinal)));
  }

  private static boolean isListed(ValueRange[] ranges, byte[] value) {
    int found = Arrays.binarySearch(ranges, new ValueRange(value, value), BY_FIRST);
    int before = -2 - found;
    return found >= 0 || (before >= 0 && ranges[before].placeOf(value) == 0);
  }

  /** Two ranges overlap only if one holds the other, as a day does an instant. */
  private static ValueRange[] rangesOf(List<Object> operands) {
    ValueRange[] ranges = operands.stream().map(ValueRange::of).toArray(ValueRange[]::new);
    Arrays.sort(ranges, WIDEST_FIRST);
    int kept = 0;
    for (ValueRange range : ranges) {
      if (kept == 0 || ranges[kept - 1].placeOf(range.first()) > 0) {
        ranges[kept++] = range;
      }
    }
    return Arrays.copyOf(ranges, kept);
  }

  private static void add(
      List<Bound> bounds,
      @Nullable Object operand,
      Function<ValueRange, byte[]> end,
      boolean included) {
    if (operand != null) {
      bounds.add(new Bound(end.apply(ValueRange.of(operand)), included));
    }
  }
}
