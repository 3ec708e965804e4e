package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The stored values that an input's rows erase by leaving their fields out. */
final class Erasures {
  /** How many values a field loses, and the line that erases the first. */
  record Loss(String field, long values, Line first) {
    String remark() {
      return String.format(
          Locale.ROOT,
          "Rows that leave out %s lose their values there: %,d so far, such as %s.",
          field,
          values,
          Checks.quote(first.id()));
    }
  }

  private final Map<String, Loss> losses = new TreeMap<>();

  /** Counts a line that replaces a row with values in {@code stored}. */
  void add(Line line, Set<String> stored) {
    for (String field : stored) {
      if (line.leavesOut(field)) {
        losses.merge(
            field,
            new Loss(field, 1, line),
            (old, _) -> new Loss(field, old.values() + 1, old.first()));
      }
    }
  }

  List<Loss> all() {
    return List.copyOf(losses.values());
  }

  List<Loss> above(ToLongFunction<String> allowed) {
    return all().stream()
        .filter(loss -> loss.values() > allowed.applyAsLong(loss.field()))
        .toList();
  }

  static Line firstOf(List<Loss> losses) {
    return losses.stream()
        .map(Loss::first)
        .min(Comparator.comparingLong(Line::number))
        .orElseThrow();
  }

  /** It names all the fields, so that one more run is likely enough. */
  static ImportException refusal(Line at, List<Loss> losses) {
    List<String> fields = losses.stream().map(Loss::field).toList();
    return new ImportException(
        at.number(),
        ("rows such as %s leave out %s, and would lose their values there, since a row"
                + " replaces the whole earlier row. To keep them, add the column, or change only"
                + " the input's own fields with --patch, which adds and removes no rows. To erase"
                + " them, pass --clear %s")
            .formatted(Checks.quote(at.id()), String.join(", ", fields), String.join(",", fields)));
  }
}
