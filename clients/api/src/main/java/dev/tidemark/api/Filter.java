package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on one field, all of which must hold, or else one of {@code any}, {@code all} and
 * {@code not}. A row without the field passes only {@code "exists": false}. After {@link
 * SearchRequest#check}, each value has its field's own Java type.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Filter(
    @Nullable String field,
    @Nullable Object eq,
    @Nullable List<Object> in,
    @Nullable Object gt,
    @Nullable Object gte,
    @Nullable Object lt,
    @Nullable Object lte,
    @Nullable Boolean exists,
    @Nullable List<Filter> any,
    @Nullable List<Filter> all,
    @Nullable Filter not) {

  public Filter {
    in = in == null ? null : Checks.list("in", in, Limits.MAX_IN_VALUES);
    any = any == null ? null : Checks.list("any", any, Limits.MAX_FILTERS);
    all = all == null ? null : Checks.list("all", all, Limits.MAX_FILTERS);
    int joins = (any == null ? 0 : 1) + (all == null ? 0 : 1) + (not == null ? 0 : 1);
    if (joins == 0) {
      Checks.required("field", field);
    } else if (joins > 1
        || Stream.of(field, eq, in, gt, gte, lt, lte, exists).anyMatch(Objects::nonNull)) {
      throw Checks.bad("any, all and not must each stand alone in their filter");
    }
  }

  public Filter(
      String field,
      @Nullable Object eq,
      @Nullable List<Object> in,
      @Nullable Object gt,
      @Nullable Object gte,
      @Nullable Object lt,
      @Nullable Object lte,
      @Nullable Boolean exists) {
    this(field, eq, in, gt, gte, lt, lte, exists, null, null, null);
  }

  /** At least one of these. With none, no row passes. */
  public static Filter anyOf(List<Filter> filters) {
    return new Filter(null, null, null, null, null, null, null, null, filters, null, null);
  }

  public static Filter allOf(List<Filter> filters) {
    return new Filter(null, null, null, null, null, null, null, null, null, filters, null);
  }

  /** The rows that fail a filter, and so those without its field too. */
  public static Filter except(Filter filter) {
    return new Filter(null, null, null, null, null, null, null, null, null, null, filter);
  }

  public static Filter eq(String field, Object value) {
    return new Filter(field, value, null, null, null, null, null, null);
  }

  public static Filter in(String field, Collection<?> values) {
    return new Filter(field, null, List.copyOf(values), null, null, null, null, null);
  }

  /** From {@code gte} to {@code lte}, both included. Either may be null, for an open end. */
  public static Filter between(String field, @Nullable Object gte, @Nullable Object lte) {
    return new Filter(field, null, null, null, gte, null, lte, null);
  }

  public static Filter gt(String field, Object value) {
    return new Filter(field, null, null, value, null, null, null, null);
  }

  public static Filter lt(String field, Object value) {
    return new Filter(field, null, null, null, null, value, null, null);
  }

  public static Filter exists(String field, boolean exists) {
    return new Filter(field, null, null, null, null, null, null, exists);
  }

  public static void checkSize(List<Filter> filters) {
    checkSize("filter", filters);
  }

  static void checkSize(String key, List<Filter> filters) {
    int count = count(filters, 0);
    if (count > Limits.MAX_FILTERS) {
      throw Checks.bad(
          "%s holds %d filters in all, and the limit is %d"
              .formatted(key, count, Limits.MAX_FILTERS));
    }
  }

  private static int count(List<Filter> filters, int depth) {
    int count = 0;
    for (Filter filter : filters) {
      if (filter.field == null && depth == Limits.MAX_FILTER_DEPTH) {
        throw Checks.bad("filter nests any, all and not deeper than the limit of " + depth);
      }
      count += 1 + count(filter.parts(), depth + 1);
    }
    return count;
  }

  /** The conditions on single fields that it is made of. */
  public Stream<Filter> leaves() {
    return field != null ? Stream.of(this) : parts().stream().flatMap(Filter::leaves);
  }

  /** All that it compares its field with. */
  public Stream<Object> operands() {
    return Stream.concat(
        Stream.of(eq, gt, gte, lt, lte).filter(Objects::nonNull),
        in == null ? Stream.empty() : in.stream());
  }

  List<Filter> parts() {
    return any != null ? any : all != null ? all : not != null ? List.of(not) : List.of();
  }

  /** The same {@code any}, {@code all} or {@code not}, of other parts. */
  private Filter withParts(UnaryOperator<Filter> change) {
    List<Filter> parts = parts().stream().map(change).toList();
    return any != null ? anyOf(parts) : all != null ? allOf(parts) : except(parts.getFirst());
  }

  /**
   * What it asks of rows of this definition. A fraction is rounded for a whole field, so the result
   * is for testing rows, and never for saving ({@code RetypedDraftTest}).
   */
  public Filter check(CollectionSpec spec) {
    if (field == null) {
      return withParts(part -> part.check(spec));
    }
    Field on = SearchChecks.checkColumn(spec, "filter", field);
    boolean range = gt != null || gte != null || lt != null || lte != null;
    if (eq == null && in == null && exists == null && !range) {
      throw Checks.bad(
          "filter: field \"" + field + "\" needs one of eq, in, gt, gte, lt, lte and exists");
    }
    if (on.type() == FieldType.BOOLEAN && range) {
      throw Checks.bad("filter: field \"" + field + "\" is a boolean, and has no ranges");
    }
    List<Object> listed =
        in == null
            ? null
            : in.stream().filter(v -> !isFraction(on, v)).map(v -> Values.of(on, v)).toList();
    boolean never = isFraction(on, eq);
    return new Filter(
        field,
        never ? null : typed(on, eq, Math::floor),
        never ? List.of() : listed,
        typed(on, gt, Math::floor),
        typed(on, gte, Math::ceil),
        typed(on, lt, Math::ceil),
        typed(on, lte, Math::floor),
        exists);
  }

  /** Whole numbers can be compared with 12.5, although none equals it. */
  private static boolean isFraction(Field field, @Nullable Object value) {
    return field.type() == FieldType.LONG && value instanceof Double n && n != Math.rint(n);
  }

  private static @Nullable Object typed(
      Field field, @Nullable Object value, DoubleUnaryOperator toWhole) {
    if (value instanceof Double n && isFraction(field, n)) {
      return Values.of(field, toWhole.applyAsDouble(n));
    }
    return value == null ? null : Values.of(field, value);
  }
}
