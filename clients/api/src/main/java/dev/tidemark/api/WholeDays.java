package dev.tidemark.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Spells out a filter's days as instants, since a day without a time means all of that day.
 *
 * <p>A condition is saved in this form. Release 0.3.0 saved bare days, which meant midnight, and a
 * stored line is therefore read without this step ({@code WholeDaysTest}).
 */
public final class WholeDays {
  private static final long DAY_MICROS = 86_400_000_000L;

  private WholeDays() {}

  /** A filter that passes the same rows, with no bare day. It takes a checked one. */
  public static Filter spelledOut(Filter filter) {
    if (filter.field() == null) {
      return filter.withParts(WholeDays::spelledOut);
    }
    List<Object> in = filter.in();
    if (in == null || in.stream().noneMatch(WholeDays::isDay)) {
      return within(filter, in, null);
    }
    // One value of a row must meet all the conditions, so each day's range repeats the others.
    var groups = new ArrayList<Filter>();
    in.stream()
        .map(value -> within(filter, null, (DateValue) value))
        .gather(Gatherers.windowFixed(Limits.MAX_FILTERS))
        .forEach(ranges -> groups.add(Filter.anyOf(ranges)));
    return groups.size() == 1 ? groups.getFirst() : Filter.anyOf(groups);
  }

  private static Filter within(Filter filter, @Nullable List<Object> in, @Nullable DateValue one) {
    Object eq = filter.eq();
    Object day = isDay(eq) ? eq : null;
    return new Filter(
        Objects.requireNonNull(filter.field()),
        day == null ? eq : null,
        in,
        end(filter.gt()),
        later(start(filter.gte()), later(start(day), start(one))),
        start(filter.lt()),
        earlier(end(filter.lte()), earlier(end(day), end(one))),
        filter.exists());
  }

  private static boolean isDay(@Nullable Object value) {
    return value instanceof DateValue date && date.isDay();
  }

  private static @Nullable Object start(@Nullable Object value) {
    return value instanceof DateValue day && day.isDay() ? DateValue.ofMicros(day.micros()) : value;
  }

  private static @Nullable Object end(@Nullable Object value) {
    return value instanceof DateValue day && day.isDay()
        ? DateValue.ofMicros(day.micros() + DAY_MICROS - 1)
        : value;
  }

  private static @Nullable Object later(@Nullable Object a, @Nullable Object b) {
    return a == null || (b != null && isBefore(a, b)) ? b : a;
  }

  private static @Nullable Object earlier(@Nullable Object a, @Nullable Object b) {
    return a == null || (b != null && isBefore(b, a)) ? b : a;
  }

  private static boolean isBefore(Object a, Object b) {
    return ((DateValue) a).micros() < ((DateValue) b).micros();
  }
}
