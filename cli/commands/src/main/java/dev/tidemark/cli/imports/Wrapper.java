package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds which of a document's elements or arrays are its rows, from a look at its start. */
final class Wrapper {
  /** No row is longer, so a JSON object that has shown no id by then is none. */
  private static final int LOOK_CHARS = Limits.MAX_ROW_BYTES;

  private static final Set<String> USUAL =
      Set.of("item", "items", "entry", "product", "products", "offer", "offers", "row", "rows");

  /** Reads the start of a document. */
  interface Look {
    void at(Reader start) throws IOException;
  }

  private static final class Place {
    int count;
    boolean hasId;
  }

  private final ReadOptions options;

  /** By the names from the top of the document down. */
  private final Map<List<String>, Place> places = new LinkedHashMap<>();

  Wrapper(ReadOptions options) {
    this.options = options;
  }

  /** Consumes nothing of the text. */
  static void peek(BufferedReader text, Look look) throws IOException {
    text.mark(LOOK_CHARS + 1);
    look.at(new Start(text));
    text.reset();
  }

  static ImportException unclear(List<String> names) {
    return new ImportException(
        "the rows could be any of %s: name them with --rows"
            .formatted(names.stream().map(Checks::quote).collect(Collectors.joining(", "))));
  }

  static ImportException rivals(long line, String rows, String other) {
    return new ImportException(
        line,
        "both %s and %s have ids, so either could be the rows: name them with --rows"
            .formatted(Checks.quote(rows), Checks.quote(other)));
  }

  static boolean isUsual(String name) {
    return USUAL.contains(Columns.key(name));
  }

  boolean isId(String name) {
    return NameFit.of(options.id, name) != NameFit.NONE;
  }

  void sawOne(List<String> path) {
    place(path).count++;
  }

  void sawIdIn(List<String> path) {
    place(path).hasId = true;
  }

  boolean hasId(List<String> path) {
    return place(path).hasId;
  }

  /** The places below the top whose members have ids. */
  List<List<String>> withIds() {
    return places.keySet().stream().filter(path -> !path.isEmpty() && hasId(path)).toList();
  }

  private Place place(List<String> path) {
    return places.computeIfAbsent(List.copyOf(path), _ -> new Place());
  }

  /**
   * The name of the rows, or null if nothing could be one. Those with an id come first, then the
   * outermost that repeat or have a usual name. If several with ids are left, the user must choose.
   */
  @Nullable String rows() {
    if (options.rows != null) {
      return options.rows;
    }
    List<List<String>> paths = places.keySet().stream().filter(path -> !path.isEmpty()).toList();
    paths = preferring(paths, this::hasId);
    paths = preferring(paths, path -> place(path).count > 1 || isUsual(path.getLast()));
    List<List<String>> left = paths;
    paths = preferring(paths, path -> left.stream().noneMatch(outer -> holds(outer, path)));
    List<String> names = paths.stream().map(List::getLast).distinct().toList();
    if (names.size() > 1 && hasId(paths.getFirst())) {
      throw unclear(names);
    }
    // Without ids the import will stop, and show the columns of the likeliest.
    return names.stream()
        .filter(Wrapper::isUsual)
        .findFirst()
        .orElse(names.isEmpty() ? null : names.getFirst());
  }

  /** An export may have an id of its own, and would then be saved as a single row. */
  void requireNoProductsInRow() {
    for (List<String> path : withIds()) {
      String name = String.join(".", path);
      if (isUsual(path.getLast()) && namesProducts(path) && !options.flattens(name)) {
        throw new ImportException(
            "both the first object and its %1$s have ids, so either could be the rows: pass --rows %1$s if those are, or --flatten %1$s"
                .formatted(Checks.quote(name)));
      }
    }
  }

  private static boolean namesProducts(List<String> path) {
    return Columns.key(path.getLast()).startsWith("product");
  }

  /** Products inside categories may be the rows, and items inside a product are not. */
  private static boolean holds(List<String> outer, List<String> inner) {
    return outer.size() < inner.size()
        && inner.subList(0, outer.size()).equals(outer)
        && (isUsual(outer.getLast()) || !namesProducts(inner));
  }

  private static List<List<String>> preferring(
      List<List<String>> paths, Predicate<List<String>> wanted) {
    List<List<String>> some = paths.stream().filter(wanted).toList();
    return some.isEmpty() ? paths : some;
  }

  /** It ends early, and leaves the text open. */
  private static final class Start extends Reader {
    private final Reader text;
    private int left = LOOK_CHARS;

    Start(Reader text) {
      this.text = text;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int read = left == 0 ? -1 : text.read(buffer, offset, Math.min(length, left));
      left -= Math.max(read, 0);
      return read;
    }

    @Override
    public void close() {}
  }
}
