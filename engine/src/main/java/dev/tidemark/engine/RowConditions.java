package dev.tidemark.engine;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Row;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A saved line's condition. It tests one row's values, where a search tests columns. */
final class RowConditions {
  private static final Set<FieldType> NUMBERS = EnumSet.of(FieldType.LONG, FieldType.DOUBLE);

  private final List<Filter> filters;
  private final boolean asWritten;

  /** {@code line} is the step's, and was saved under {@code spec}. */
  RowConditions(Step step, Row line, CollectionSpec spec) {
    filters = line.edit().condition().stream().map(filter -> filter.check(spec)).toList();
    asWritten = step.asWritten();
  }

  /**
   * The condition of a line that was saved under {@code from}, for rows of {@code to}. Dates and
   * keywords compare differently, so a filter that was judged again under the other type would undo
   * an acknowledged write ({@code RetypedDraftTest}).
   *
   * @throws TidemarkException unless it means the same there
   */
  static RowConditions carried(Step step, Row line, CollectionSpec from, CollectionSpec to) {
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

  boolean holdFor(OpenRow row) {
    return filters.stream().allMatch(filter -> holds(filter, row));
  }

  private boolean holds(Filter filter, OpenRow row) {
    if (filter.any() != null) {
      return filter.any().stream().anyMatch(part -> holds(part, row));
    }
    if (filter.all() != null) {
      return filter.all().stream().allMatch(part -> holds(part, row));
    }
    if (filter.not() != null) {
      return !holds(filter.not(), row);
    }
    String field = Objects.requireNonNull(filter.field());
    List<byte[]> values = row.sortedValues(field);
    if (Boolean.FALSE.equals(filter.exists())) {
      return values.isEmpty() && filter.equals(Filter.exists(field, false));
    }
    return filter.in() == null
        ? anyPasses(values, null, filter)
        : filter.in().stream().anyMatch(one -> anyPasses(values, one, filter));
  }

  /**
   * Only the lowest value that reaches every lower bound need be tested. A batch may have 200,000
   * conditions on an array of as many values ({@code PatchWorkTest}).
   */
  private boolean anyPasses(List<byte[]> sorted, @Nullable Object one, Filter filter) {
    Comparator<byte[]> reaches =
        (value, _) ->
            is(value, one, order -> order >= 0)
                    && is(value, filter.eq(), order -> order >= 0)
                    && is(value, filter.gt(), order -> order > 0)
                    && is(value, filter.gte(), order -> order >= 0)
                ? 1
                : -1;
    int lowest = -1 - Collections.binarySearch(sorted, SealedRow.NOTHING, reaches);
    return lowest < sorted.size() && passes(sorted.get(lowest), one, filter);
  }

  private boolean passes(byte[] value, @Nullable Object one, Filter filter) {
    return is(value, one, order -> order == 0)
        && is(value, filter.eq(), order -> order == 0)
        && is(value, filter.lt(), order -> order < 0)
        && is(value, filter.lte(), order -> order <= 0);
  }

  private boolean is(byte[] value, @Nullable Object operand, IntPredicate order) {
    return operand == null
        || order.test(
            (asWritten ? ValueRange.of(operand) : ValueRange.only(operand)).placeOf(value));
  }
}
