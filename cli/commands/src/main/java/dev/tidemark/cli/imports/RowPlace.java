package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says whether an element or array of a document holds rows. Those of one name in two places, such
 * as {@code data.items} and {@code deleted.items}, are taken together only if the user says so.
 */
final class RowPlace {
  private final String name;
  private final boolean isGiven;
  private @Nullable List<String> first;

  /** {@code name} is the last of a path's names, or the last few with dots between them. */
  RowPlace(String name, ReadOptions options) {
    this.name = name;
    this.isGiven = options.rows != null;
  }

  /**
   * @param path the names from the top of the document down
   */
  boolean holdsRows(List<String> path, long line) {
    if (path.equals(first)) {
      return true;
    } else if (!("." + dotted(path)).endsWith("." + name)) {
      return false;
    } else if (first == null) {
      first = List.copyOf(path);
    } else if (!isGiven && !Set.copyOf(first).equals(Set.copyOf(path))) {
      // As sets, since categories may nest to any depth.
      throw new ImportException(
          line,
          "there are rows in both %s and %s: name one with --rows, or pass --rows %s for all"
              .formatted(dotted(first), dotted(path), name));
    }
    return true;
  }

  private static String dotted(List<String> path) {
    return String.join(".", path);
  }
}
