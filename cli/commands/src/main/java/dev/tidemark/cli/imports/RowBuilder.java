package dev.tidemark.cli.imports;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a flat row. A nested object's keys become columns such as {@code price.amount}, and a
 * column that is given several values holds them as an array.
 */
final class RowBuilder {
  private final Map<String, @Nullable Object> values = new LinkedHashMap<>();
  private final List<ObjectArray> arrays = new ArrayList<>();

  /** The column of each value so far. */
  private final List<String> filled = new ArrayList<>();

  void add(String column, @Nullable Object value) {
    switch (value) {
      case null -> values.putIfAbsent(column, null);
      case Map<?, ?> object -> object.forEach((key, inner) -> add(column + "." + key, inner));
      case List<?> array when array.isEmpty() -> add(column, null);
      case List<?> array when hasObject(array) -> {
        var members = new ArrayList<List<String>>();
        arrays.add(new ObjectArray(column, members));
        for (Object element : array) {
          int from = filled.size();
          add(column, element);
          members.add(List.copyOf(filled.subList(from, filled.size())));
        }
      }
      case List<?> array -> {
        for (Object element : array) {
          if (element == null || element instanceof List) {
            add(column, element);
          } else {
            filled.add(column);
            arrayOf(column).add(element);
          }
        }
      }
      default -> {
        filled.add(column);
        if (values.putIfAbsent(column, value) != null) {
          arrayOf(column).add(value);
        }
      }
    }
  }

  RawRow build(long line, boolean nullsAreWritten) {
    return new RawRow(line, values, arrays, nullsAreWritten);
  }

  private static boolean hasObject(List<?> array) {
    for (Object element : array) {
      if (element instanceof Map) {
        return true;
      }
    }
    return false;
  }

  private List<Object> arrayOf(String column) {
    Object held = values.get(column);
    if (held instanceof Several several) {
      return several;
    }
    var several = new Several();
    if (held != null) {
      several.add(held);
    }
    values.put(column, several);
    return several;
  }

  private static final class Several extends ArrayList<Object> {
    private static final long serialVersionUID = 1;
  }
}
