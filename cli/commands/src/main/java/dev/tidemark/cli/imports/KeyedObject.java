package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;

/**
 * A JSON object whose values are the rows, as in {@code {"A-1": {"title": "Oak"}, "A-2": ...}}.
 *
 * @param path the keys from the top of the document down to it
 * @param ownIds whether its rows have ids of their own
 * @param keysAreIds false if they have, or if its keys are positions
 */
record KeyedObject(List<String> path, boolean ownIds, boolean keysAreIds) {
  /** What {@code --rows} calls the whole document. */
  private static final String TOP = ".";

  private static final int MAX_NAMES_SHOWN = 6;

  /** An object, as far as the start of the document shows it. */
  private static final class Shape {
    final Map<String, Shape> objects = new LinkedHashMap<>();

    /** The keys of its other values, each with whether that is a string. */
    final Set<Map.Entry<String, Boolean>> plain = new HashSet<>();

    void read(JsonParser in) {
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        JsonToken value = in.nextToken();
        if (value == JsonToken.START_OBJECT) {
          objects.computeIfAbsent(name, _ -> new Shape()).read(in);
        } else {
          plain.add(Map.entry(name, value == JsonToken.VALUE_STRING));
          in.skipChildren();
        }
      }
    }

    /**
     * Whether it holds only objects, most of which have a field in common. The columns of a table,
     * as in {@code {"title": {"0": "Oak"}, "price": {"0": 5}}}, have none.
     */
    boolean holdsRows(int fewest) {
      if (!plain.isEmpty() || objects.size() < fewest) {
        return false;
      }
      var fields = new HashSet<>(objects.values().iterator().next().plain);
      fields.removeIf(field -> field.getKey().codePoints().noneMatch(Character::isLetter));
      long alike =
          objects.values().stream().filter(row -> !Collections.disjoint(fields, row.plain)).count();
      return 2 * alike > objects.size();
    }
  }

  /** The one that holds the rows, or null if none does. Consumes nothing of the text. */
  static @Nullable KeyedObject in(BufferedReader text, ReadOptions options, Wrapper arrays)
      throws IOException {
    var top = new Shape();
    JsonRows.lookAtFirstObject(text, top::read);
    var found = new ArrayList<KeyedObject>();
    collect(top, List.of(), options, arrays, found);
    return options.rows == null ? choose(found, arrays) : found.stream().findFirst().orElse(null);
  }

  private static void collect(
      Shape shape,
      List<String> path,
      ReadOptions options,
      Wrapper arrays,
      List<KeyedObject> found) {
    String name = nameOf(path);
    boolean named = name.equals(options.rows);
    if ((named || options.rows == null)
        && shape.holdsRows(named || Wrapper.isUsual(name) ? 1 : 2)) {
      boolean ownIds =
          shape.objects.values().stream()
              .anyMatch(row -> row.plain.stream().anyMatch(field -> arrays.isId(field.getKey())));
      // Keys that count from 0 are positions, which would name other rows tomorrow.
      boolean positions = !named && shape.objects.keySet().iterator().next().equals("0");
      found.add(new KeyedObject(path, ownIds, !ownIds && !positions));
      return;
    }
    shape.objects.forEach(
        (key, inner) ->
            collect(
                inner,
                Stream.concat(path.stream(), Stream.of(key)).toList(),
                options,
                arrays,
                found));
  }

  /**
   * An object without ids is passed over beside an array that has them, unless its name speaks for
   * it. Its keys are taken for ids only on the user's word, since a table that is saved by columns
   * has the same form ({@code GuessesTest}).
   */
  private static @Nullable KeyedObject choose(List<KeyedObject> found, Wrapper arrays) {
    List<List<String>> lists = arrays.withIds();
    List<KeyedObject> likely =
        found.stream()
            .filter(
                one ->
                    one.ownIds
                        || Wrapper.isUsual(one.name())
                        || lists.stream().allMatch(one::holds))
            .toList();
    if (likely.isEmpty()) {
      return null;
    }
    KeyedObject first = likely.getFirst();
    List<List<String>> rivals =
        lists.stream().filter(list -> first.keysAreIds || !first.holds(list)).toList();
    if (likely.size() > 1 || !rivals.isEmpty()) {
      throw Wrapper.unclear(
          Stream.concat(
                  likely.stream().map(KeyedObject::name),
                  rivals.stream().map(list -> String.join(".", list)))
              .distinct()
              .limit(MAX_NAMES_SHOWN)
              .toList());
    } else if (first.keysAreIds) {
      throw new ImportException(
          "the keys of %s could be the ids of rows, or the names of a table's columns. If they are ids, pass --rows %s. Otherwise export one object for each row, and name its id with --id"
              .formatted(first.title(), Checks.quote(first.name())));
    }
    return first;
  }

  private static String nameOf(List<String> path) {
    return path.isEmpty() ? TOP : path.getLast();
  }

  String name() {
    return nameOf(path);
  }

  private String title() {
    return path.isEmpty() ? "the object" : Checks.quote(name());
  }

  private boolean holds(List<String> inner) {
    return inner.size() > path.size() && inner.subList(0, path.size()).equals(path);
  }

  /** Whether a parser's context is this object. */
  boolean is(TokenStreamContext context) {
    if (context.getNestingDepth() != path.size() + 1 || !context.inObject()) {
      return false;
    }
    TokenStreamContext outer = context.getParent();
    for (String key : path.reversed()) {
      if (!key.equals(outer.currentName())) {
        return false;
      }
      outer = outer.getParent();
    }
    return true;
  }

  /** Tells the user how it is read. */
  String describe() {
    return "The rows are the values of %s, %s."
        .formatted(title(), keysAreIds ? "and its keys are their ids" : "whose keys are left out");
  }
}
