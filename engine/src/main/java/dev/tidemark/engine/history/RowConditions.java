package dev.tidemark.engine.history;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Row;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.ValueRange;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A saved line's condition. It tests one row's values, where a search tests columns. */
public final class RowConditions {
  private static final Set<FieldType> NUMBERS = EnumSet.of(FieldType.LONG, FieldType.DOUBLE);

  private static final Comparator<ValueRange> WIDEST_FIRST =
      Comparator.comparing(ValueRange::first, Arrays::compareUnsigned)
          .thenComparing(ValueRange::last, (a, b) -> Arrays.compareUnsigned(b, a));

  private final boolean asWritten;
  private final List<Filter> checked;
  private final Predicate<OpenRow> test;

  /** {@code line} is the step's, and was saved under {@code spec}. */
  RowConditions(WriteStep step, Row line, CollectionSpec spec) {
    asWritten = step.asWritten();
    checked = line.edit().condition().stream().map(filter -> filter.check(spec)).toList();
    test = allOf(checked);
  }

  /**
   * The condition of a line that was saved under {@code from}, for rows of {@code to}. Dates and
   * keywords compare differently, so a filter that was judged again under the other type would undo
   * an acknowledged write ({@code RetypedDraftTest}).
   *
   * @throws TidemarkException unless it means the same there
   */
  public static RowConditions carried(
      WriteStep step, Row line, CollectionSpec from, CollectionSpec to) {
    for (Filter leaf : line.edit().condition().stream().flatMap(Filter::leaves).toList()) {
      String field = Objects.requireNonNull(leaf.field());
      FieldType was = Checks.field(from, "filter", field).type();
      FieldType is = Checks.field(to, "filter", field).type();
      boolean same =
          was == is
              || leaf.equals(Filter.exists(field, !Boolean.FALSE.equals(leaf.exists())))
              || (NUMBERS.containsAll(List.of(was, is))
                  && step.asWritten()
                  && leaf.operands().allMatch(RowConditions::isExactAsEitherNumber));
      if (!same) {
        throw Checks.bad(
            "filter: field %s has another type, under which other rows would pass"
                .formatted(Checks.quote(field)));
      }
    }
    return new RowConditions(step, line, to);
  }

  private static boolean isExactAsEitherNumber(Object operand) {
    return operand instanceof Number number && Math.abs(number.doubleValue()) < 0x1p53;
  }

  /** A new mask with at least the stored rows that pass. */
  public FixedBitSet mayHoldIn(RowTable table) {
    // A line of an early release takes a day for its midnight, which no column's filter does.
    return table.mayPass(asWritten ? checked : List.of());
  }

  boolean holdFor(OpenRow row) {
    return test.test(row);
  }

  private Predicate<OpenRow> allOf(List<Filter> filters) {
    return filters.stream().map(this::testOf).reduce(Predicate::and).orElse(_ -> true);
  }

  /**
   * Operands are encoded and sorted once, since a publish tests all of a draft's rows against a
   * delete's list of thousands ({@code FilterFoldTest}).
   */
  private Predicate<OpenRow> testOf(Filter filter) {
    if (filter.any() != null) {
      return filter.any().stream().map(this::testOf).reduce(Predicate::or).orElse(_ -> false);
    }
    if (filter.all() != null) {
      return allOf(filter.all());
    }
    if (filter.not() != null) {
      return testOf(filter.not()).negate();
    }
    String field = Objects.requireNonNull(filter.field());
    if (Boolean.FALSE.equals(filter.exists())) {
      boolean alone = filter.equals(Filter.exists(field, false));
      return row -> alone && row.sortedValues(field).isEmpty();
    }
    Predicate<byte[]> reaches =
        is(filter.eq(), order -> order >= 0)
            .and(is(filter.gt(), order -> order > 0))
            .and(is(filter.gte(), order -> order >= 0));
    Predicate<byte[]> exceeds =
        is(filter.eq(), order -> order <= 0)
            .and(is(filter.lt(), order -> order < 0))
            .and(is(filter.lte(), order -> order <= 0))
            .negate();
    List<ValueRange> listed = filter.in() == null ? null : disjoint(filter.in());
    return row -> {
      List<byte[]> values = from(row.sortedValues(field), reaches);
      values = values.subList(0, values.size() - from(values, exceeds).size());
      return listed == null ? !values.isEmpty() : meet(values, listed);
    };
  }

  /** In order. A day may hold instants that are listed too. */
  private List<ValueRange> disjoint(List<Object> operands) {
    var ranges = new ArrayList<ValueRange>();
    for (ValueRange range : operands.stream().map(this::rangeOf).sorted(WIDEST_FIRST).toList()) {
      if (ranges.isEmpty() || ranges.getLast().placeOf(range.last()) > 0) {
        ranges.add(range);
      }
    }
    return ranges;
  }

  /**
   * It goes through the shorter list. A batch may have 200,000 conditions on an array of as many
   * values ({@code PatchWorkTest}).
   */
  private static boolean meet(List<byte[]> values, List<ValueRange> ranges) {
    for (int at = 0; at < Math.min(values.size(), ranges.size()); at++) {
      if (values.size() <= ranges.size()
          ? isListed(values.get(at), ranges)
          : holdsAny(ranges.get(at), values)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isListed(byte[] value, List<ValueRange> ranges) {
    List<ValueRange> notBelow = from(ranges, range -> range.placeOf(value) <= 0);
    return !notBelow.isEmpty() && notBelow.getFirst().placeOf(value) == 0;
  }

  private static boolean holdsAny(ValueRange range, List<byte[]> values) {
    List<byte[]> notBelow = from(values, value -> range.placeOf(value) >= 0);
    return !notBelow.isEmpty() && range.placeOf(notBelow.getFirst()) == 0;
  }

  /** The end of a sorted list, from the first item that passes on. All later ones must pass. */
  private static <T> List<T> from(List<T> sorted, Predicate<T> passes) {
    if (sorted.isEmpty()) {
      return sorted;
    }
    Comparator<T> order = (item, _) -> passes.test(item) ? 1 : -1;
    int first = -1 - Collections.binarySearch(sorted, sorted.getFirst(), order);
    return sorted.subList(first, sorted.size());
  }

  private Predicate<byte[]> is(@Nullable Object operand, IntPredicate order) {
    if (operand == null) {
      return _ -> true;
    }
    ValueRange range = rangeOf(operand);
    return value -> order.test(range.placeOf(value));
  }

  private ValueRange rangeOf(Object operand) {
    return asWritten ? ValueRange.of(operand) : ValueRange.only(operand);
  }
}
