package dev.tidemark.cli.imports;

import java.util.HashMap;
import java.util.Map;

/** Counts the lines that can make a row, and how many of them name each field. */
final class NamedFields {
  private final Map<String, long[]> naming = new HashMap<>();
  private long rows;

  void add(Line line) {
    if (line.makesRow()) {
      rows++;
      line.named().forEach(field -> naming.computeIfAbsent(field, _ -> new long[1])[0]++);
    }
  }

  boolean isLeftOut(String field) {
    long[] count = naming.get(field);
    return (count == null ? 0 : count[0]) < rows;
  }
}
