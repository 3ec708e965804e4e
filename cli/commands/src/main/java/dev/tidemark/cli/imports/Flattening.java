package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * An array of objects is saved as a list for each key, so only their places in those lists show
 * which values belong together. This stops the import where that would lose something, unless
 * {@code --flatten} names the array ({@code ObjectArraysTest}).
 */
final class Flattening {
  private static final Pattern NAME = Pattern.compile("(?i).*(name|key|label|attribute|code)");
  private static final Pattern VALUE = Pattern.compile("(?i).*(val|values?|options?)");

  private final ReadOptions options;
  private final Consumer<String> doubts;

  /** The columns of like objects that were found to be no names and values. */
  private final Set<List<String>> passed = new HashSet<>();

  Flattening(ReadOptions options, Consumer<String> doubts) {
    this.options = options;
    this.doubts = doubts;
  }

  /** Throws if the lists would not say what the objects do. */
  void check(ObjectArray array, Map<String, Columns.Use> uses) {
    if (array.members().size() < 2 || options.flattens(array.name())) {
      return;
    }
    var shapes = new ArrayList<List<String>>();
    for (List<String> member : array.members()) {
      var saved = new ArrayList<>(member);
      saved.removeIf(column -> Objects.requireNonNull(uses.get(column)).field() == null);
      saved.sort(null);
      if (!saved.isEmpty()) {
        shapes.add(saved);
      }
    }
    var columns = new HashSet<String>();
    shapes.forEach(columns::addAll);
    if (shapes.size() < 2 || columns.size() < 2) {
      return;
    }
    List<String> first = shapes.getFirst();
    for (List<String> other : shapes) {
      if (!other.equals(first)) {
        throw refusal(
            array,
            "differ in %s, so flat lists would lose which of them each value belongs to"
                .formatted(unevenColumn(first, other)));
      }
    }
    if (!passed.contains(first)) {
      requireNoPairs(array, first);
      passed.add(first);
      doubts.accept(
          "Each key of %s becomes a list, so a filter cannot ask for a pair of values in one of its objects. For that, give each object a row."
              .formatted(Checks.quote(array.name())));
    }
  }

  /**
   * The fields of the array that a patch removes beside those that it names. A new size would
   * otherwise keep the sale prices of the sizes that it replaced.
   */
  List<String> removedWith(ObjectArray array, Columns columns, Set<String> named, boolean isJson) {
    if (columns.isIgnored(array.name())) {
      return List.of();
    }
    var stale = new ArrayList<>(columns.fieldsWithin(array.name()));
    stale.removeAll(named);
    if (!stale.isEmpty() && !options.flattens(array.name())) {
      throw Checks.bad(
          "this patch gives %s without %s, whose stored values may be those of other objects. To remove them, pass --flatten %1$s. To keep them, pass --ignore %s"
              .formatted(Checks.quote(array.name()), String.join(", ", stale), stale.getFirst()));
    }
    var unclear = new ArrayList<>(isJson ? columns.fieldsPerhapsWithin(array.name()) : List.of());
    unclear.removeAll(named);
    unclear.removeAll(stale);
    if (!unclear.isEmpty()) {
      throw Checks.bad(
          "this patch gives %s without %s, which may be keys of its objects. To remove them, give each a null. To keep them, pass --ignore %s"
              .formatted(
                  Checks.quote(array.name()), String.join(", ", unclear), unclear.getFirst()));
    }
    return stale;
  }

  /** In XML the value may be the element's own text, as in {@code <param name="Top">black}. */
  private static void requireNoPairs(ObjectArray array, List<String> columns) {
    String own = array.name();
    if (columns.stream().anyMatch(it -> !it.equals(own) && NAME.matcher(it).matches())
        && columns.stream().anyMatch(it -> it.equals(own) || VALUE.matcher(it).matches())) {
      throw refusal(
          array,
          "look like pairs of a name and a value, and no filter could ask for the value of one name");
    }
  }

  private static String unevenColumn(List<String> one, List<String> other) {
    var longer = new ArrayList<>(one.size() >= other.size() ? one : other);
    (one.size() >= other.size() ? other : one).forEach(longer::remove);
    return longer.getFirst();
  }

  private static RuntimeException refusal(ObjectArray array, String why) {
    return Checks.bad(
        "the objects of %1$s %2$s. Give each its own row or column, or pass --flatten %1$s to save a list for each key, or --ignore %1$s"
            .formatted(Checks.quote(array.name()), why));
  }
}
