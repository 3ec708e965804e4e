package dev.tidemark.cli.imports;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Says whether an element or array of a document holds rows. Those of one name in two places, such
 * as {@code data.items} and {@code deleted.items}, are taken together only if the user says so.
 */
final class RowPlace {
  private final String name;
  private final boolean isGiven;
  private @Nullable List<String> first;

  /** By the path of something that was passed over, what to check once the rows have come. */
  private final Map<List<String>, Consumer<List<String>>> waiting = new LinkedHashMap<>();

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
      List<String> rows = List.copyOf(path);
      first = rows;
      waiting.values().forEach(check -> check.accept(rows));
      waiting.clear();
    } else if (!isGiven && !Set.copyOf(first).equals(Set.copyOf(path))) {
      // As sets, since categories may nest to any depth.
      throw new ImportException(
          line,
          "there are rows in both %s and %s: name one with --rows, or pass --rows %s for all"
              .formatted(dotted(first), dotted(path), name));
    }
    return true;
  }

  /** An array has a member that is no object. Among the rows, that may hold some. */
  void passedValueIn(List<String> array, long line) {
    whenKnown(
        array,
        rows -> {
          if (rows.equals(array)) {
            throw new ImportException(line, "expected a JSON object");
          }
        });
  }

  /** An element or object has an id, and is no row. Unless it is around the rows, it may be one. */
  void passedIdIn(List<String> path, long line) {
    if (isGiven) {
      return;
    }
    whenKnown(
        path,
        rows -> {
          // One that is named like those around the rows is a category, perhaps without products.
          if (!rows.contains(path.getLast())) {
            throw Wrapper.rivals(line, name, path.getLast());
          }
        });
  }

  private void whenKnown(List<String> path, Consumer<List<String>> check) {
    if (first == null) {
      waiting.putIfAbsent(path, check);
    } else {
      check.accept(first);
    }
  }

  private static String dotted(List<String> path) {
    return String.join(".", path);
  }
}
