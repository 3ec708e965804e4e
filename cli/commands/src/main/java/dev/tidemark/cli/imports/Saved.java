package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * What an import has done to its collection.
 *
 * @param rows how many are known to be saved, deletes and repeated ids included
 * @param change the newest of their changes, to search with as {@code min_change}, or 0
 * @param lines where those rows start in the file
 * @param unsure batches that got no answer. Each is saved whole or not at all.
 */
public record Saved(long rows, long change, List<Lines> lines, List<Lines> unsure) {
  /** The rows that start on these lines and between them. */
  public record Lines(long first, long last) {
    @Override
    public String toString() {
      return first == last ? Long.toString(first) : first + " to " + last;
    }
  }

  /** The same in words. */
  public String describe() {
    String known =
        rows == 0
            ? (unsure.isEmpty() ? "No rows were saved." : "No rows are known to be saved.")
            : String.format(
                Locale.ROOT,
                rows == 1
                    ? "Saved %d row (line %s), as change %d."
                    : "Saved %,d rows (lines %s), up to change %d.",
                rows,
                join(lines),
                change);
    return unsure.isEmpty()
        ? known
        : known + " Lines " + join(unsure) + " were sent, and may or may not be saved.";
  }

  private static String join(List<Lines> ranges) {
    return ranges.stream().map(Lines::toString).collect(Collectors.joining(", "));
  }
}
