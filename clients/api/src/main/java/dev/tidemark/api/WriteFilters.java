package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the filters of a write that have lost their condition. A program that builds one from a
 * list, which a slip has left empty, would otherwise delete or change every row. A search may have
 * such filters.
 */
final class WriteFilters {
  private static final long DAY_MICROS = Duration.ofDays(1).toNanos() / 1_000;

  private WriteFilters() {}

  /** It also refuses filters that do not suit the fields. */
  static void requireCondition(List<Filter> filters, CollectionSpec spec) {
    requireParts(filters);
    List<Filter> typed = filters.stream().map(filter -> filter.check(spec)).toList();
    if (typed.stream().allMatch(filter -> isAlways(true, filter))) {
      throw Checks.bad(
          "filter needs at least one condition, and every row passes the \"not\" of an empty list"
              + " or range");
    }
  }

  /** The part of that which needs no definition. */
  static void requireParts(List<Filter> filters) {
    if (filters.isEmpty()) {
      throw Checks.bad("filter needs at least one condition, and so does each all and any in it");
    }
    for (Filter filter : filters) {
      if (filter.field() == null) {
        requireParts(filter.parts());
      }
    }
  }

  /** Whether a filter has this outcome for any row whatever, because of its empty parts. */
  private static boolean isAlways(boolean outcome, Filter filter) {
    if (filter.field() != null) {
      return !outcome && isEmpty(filter);
    }
    if (filter.not() != null) {
      return isAlways(!outcome, filter.not());
    }
    boolean oneDecides = outcome == (filter.any() != null);
    return oneDecides
        ? filter.parts().stream().anyMatch(part -> isAlways(outcome, part))
        : filter.parts().stream().allMatch(part -> isAlways(outcome, part));
  }

  private static boolean isEmpty(Filter leaf) {
    return (leaf.in() != null && leaf.in().isEmpty())
        || order(leaf.gte(), endOf(leaf.lte())) > 0
        || order(leaf.gte(), leaf.lt()) >= 0
        || order(endOf(leaf.gt()), endOf(leaf.lte())) >= 0
        || order(endOf(leaf.gt()), leaf.lt()) >= 0;
  }

  /** A day stands for all its instants. */
  private static @Nullable Object endOf(@Nullable Object bound) {
    return bound instanceof DateValue date && date.isDay()
        ? DateValue.ofMicros(date.micros() + DAY_MICROS - 1)
        : bound;
  }

  /** Negative if an end is open. */
  private static int order(@Nullable Object lower, @Nullable Object upper) {
    return switch (lower) {
      case Long from when upper instanceof Long to -> from.compareTo(to);
      case Double from when upper instanceof Double to -> from.compareTo(to);
      case DateValue from when upper instanceof DateValue to ->
          Long.compare(from.micros(), to.micros());
      case String from when upper instanceof String to ->
          Arrays.compare(from.codePoints().toArray(), to.codePoints().toArray());
      case null, default -> -1;
    };
  }
}
