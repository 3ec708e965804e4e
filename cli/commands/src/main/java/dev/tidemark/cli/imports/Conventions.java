package dev.tidemark.cli.imports;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a file writes its numbers and dates, as far as its clear values tell. A column's own values
 * decide. If they do not tell, the other columns do, provided that they agree.
 */
final class Conventions {
  private final Map<String, Set<DecimalMark>> marks = new HashMap<>();
  private final Map<String, Set<Dates.Order>> orders = new HashMap<>();

  Conventions(Map<String, Evidence> columns) {
    columns.forEach(
        (field, seen) -> {
          seen.marks().forEach(mark -> add(field, mark));
          seen.orders().forEach(order -> add(field, order));
        });
  }

  /** Says whether that is news. */
  boolean add(String field, DecimalMark mark) {
    return marks.computeIfAbsent(field, _ -> new HashSet<>()).add(mark);
  }

  /** Says whether that is news. */
  boolean add(String field, Dates.Order order) {
    return orders.computeIfAbsent(field, _ -> new HashSet<>()).add(order);
  }

  Conventions and(Conventions other) {
    var both = new Conventions(Map.of());
    for (Conventions each : List.of(this, other)) {
      each.marks.forEach((field, its) -> its.forEach(mark -> both.add(field, mark)));
      each.orders.forEach((field, its) -> its.forEach(order -> both.add(field, order)));
    }
    return both;
  }

  boolean showsAMark() {
    return !marks.isEmpty();
  }

  boolean showsAMarkIn(String field) {
    return marks.containsKey(field);
  }

  @Nullable DecimalMark markOf(String field) {
    return agreed(marks, field);
  }

  Dates.@Nullable Order orderOf(String field) {
    return agreed(orders, field);
  }

  private static <T> @Nullable T agreed(Map<String, Set<T>> byField, String field) {
    Collection<T> seen = byField.getOrDefault(field, Set.of());
    if (seen.isEmpty()) {
      seen = byField.values().stream().flatMap(Set::stream).distinct().toList();
    }
    return seen.size() == 1 ? seen.iterator().next() : null;
  }
}
