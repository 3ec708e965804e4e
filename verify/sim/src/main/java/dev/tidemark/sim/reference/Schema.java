package dev.tidemark.sim.reference;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The fields and words that the trials use. */
public final class Schema {
  public static final String TITLE = "title";
  public static final String STOCK = "stock";

  /** The number of the call that wrote it, which tells every write from every other. */
  public static final String BY = "by";

  /** A date or a keyword, under which a filter for a bare day passes other rows. */
  public static final String DAY = "day";

  static final List<String> DAYS = List.of("2025-05-01", "2025-05-01T10:00", "2025-05-02T10:00");

  public static final String COLOUR = "colour";
  public static final String NOTE = "note";

  /** What a row of an opaque collection has: the file that holds it, and that file's index. */
  public static final String FILE = "file";

  public static final String INDEX = "index";

  private static final List<String> ORDER = List.of(TITLE, STOCK, BY, DAY, COLOUR, NOTE);

  /** The types of a new collection's fields. */
  public static final Map<String, String> FIRST =
      Map.of(TITLE, "text", STOCK, "long", BY, "long", DAY, "date");

  public static final String DEFAULT_ANALYZER = "folded";
  static final String CASE_KEEPING_ANALYZER = "whitespace";

  /** Every read searches for this {@code text}, which some rows have with a capital. */
  public static final String TEXT = "oak";

  /** Every read has this {@code query}, which is the first of the {@link #THINGS}. */
  public static final String QUERY = "couch";

  /** None is within two typos of another. */
  static final List<String> THINGS = List.of(QUERY, "divan", "lamp", "settee");

  private Schema() {}

  /** The fields in the order in which every definition lists them. */
  public static Map<String, String> inOrder(Map<String, String> fields) {
    var ordered = new LinkedHashMap<String, String>();
    ORDER.stream().filter(fields::containsKey).forEach(name -> ordered.put(name, fields.get(name)));
    return ordered;
  }
}
