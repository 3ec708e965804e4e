package dev.tidemark.cli.imports;

import java.util.Collection;
import java.util.HashMap;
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
          marks.put(field, seen.marks());
          orders.put(field, seen.orders());
        });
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
