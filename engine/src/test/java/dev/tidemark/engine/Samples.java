package dev.tidemark.engine;

import dev.tidemark.api.Boost;
import dev.tidemark.api.DateValue;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Facet;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded rows and searches, rich in ties, gaps and extreme values. */
final class Samples {
  /** Every analyzer leaves these as they are. */
  private static final List<String> WORDS =
      List.of("oak", "elm", "red", "lamp", "desk", "rug", "ash");

  private static final List<String> COLUMNS = List.of("brand", "price", "rev", "in_stock", "added");
  private static final List<String> BRANDS =
      List.of(
          "",
          "\0",
          "a",
          "a\0",
          "ab",
          "Zeta",
          "é",
          "\uFFFD",
          "😀",
          "a \"b\" \\ \u007F\u2028/",
          "longer than eight",
          "longer than nine");

  /** The last three are one instant. */
  private static final List<String> DATES =
      List.of(
          "1969-12-31T23:59:59.5Z",
          "2025-05-30 23:59",
          "2025-05-31",
          "2025-05-31T00:00:00Z",
          "2025-05-31T02:00:00+02:00");

  private final SplittableRandom random;
  private final RowParser parser;
  private final List<String> hot = new ArrayList<>();
  private final int ids;
  private long revisions;

  Samples(SplittableRandom random, CollectionSpec spec, int ids) {
    this.random = random;
    this.parser = new RowParser(spec);
    this.ids = ids;
  }

  static CollectionSpec spec(int shards) {
    var text = new IndexSettings.Text("standard");
    return new CollectionSpec(
        "products",
        1,
        shards,
        1,
        List.of(
            Field.of("title", FieldType.TEXT),
            Field.of("brand", FieldType.KEYWORD),
            Field.of("price", FieldType.DOUBLE),
            Field.of("notes", FieldType.TEXT),
            Field.of("rev", FieldType.LONG),
            Field.of("in_stock", FieldType.BOOLEAN),
            new Field("look", FieldType.VECTOR, 4),
            Field.of("added", FieldType.DATE)),
        Map.of("title", text, "notes", text, "look", new IndexSettings.Vector(16, 100)));
  }

  static BuildRules rules(int shards) {
    return new BuildRules(spec(shards), 0, 64 << 20, 1 << 20);
  }

  List<Row> batch(int size) {
    return Stream.generate(this::row).limit(size).toList();
  }

  /** As {@link #batch}, with patches, revisions and conditions among the lines. */
  List<Row> edits(int size) {
    return batch(size).stream().map(this::edit).toList();
  }

  /** Deletes with a condition, a revision that is often stale, or both. */
  List<Row> guardedDeletes(int size) {
    return Stream.generate(this::guardedDelete).limit(size).toList();
  }

  private Row guardedDelete() {
    int guards = random.nextInt(3);
    long revision = guards == 0 ? Edit.NO_REVISION : random.nextLong(++revisions / ids + 3);
    List<Filter> condition = guards == 1 ? List.of() : List.of(filter());
    return parser.storedLine(
        Row.deleteOf(id()).with(new Edit(false, List.of(), revision, condition)).line());
  }

  /**
   * Patches of columns alone. Many bring a value that no row had.
   *
   * @param arrays whether any has several values in a field
   */
  List<Row> columnPatches(int size, boolean arrays) {
    return Stream.generate(() -> columnPatch(arrays)).limit(size).toList();
  }

  /** Column patches, half of them of a few ids, and now and then another edit of those. */
  List<Row> feed(int size) {
    var lines = new ArrayList<Row>();
    while (lines.size() < size) {
      Row line = random.nextInt(4 * size) == 0 ? edit(row()) : columnPatch(true);
      if (hot.size() < 4) {
        hot.add(line.id());
      }
      String id = random.nextBoolean() ? hot.get(random.nextInt(hot.size())) : line.id();
      lines.add(new Row(id, line.delete(), line.values(), line.edit()));
    }
    return lines;
  }

  private Row columnPatch(boolean arrays) {
    var values = new LinkedHashMap<String, Object>();
    var removed = new ArrayList<String>();
    for (String field : COLUMNS) {
      switch (random.nextInt(12)) {
        case 0 -> removed.add(field);
        case 1, 2 -> values.put(field, newValue(field));
        case 3, 4 ->
            values.put(
                field,
                arrays && !field.equals("in_stock") ? oneOrMany(() -> value(field)) : value(field));
        default -> {}
      }
    }
    long revision =
        random.nextInt(6) == 0 ? random.nextLong(++revisions / ids + 3) : Edit.NO_REVISION;
    List<Filter> condition = random.nextInt(8) == 0 ? List.of(filter()) : List.of();
    return parser.storedLine(
        parser.row(id(), values).with(new Edit(true, removed, revision, condition)).line());
  }

  private Object newValue(String field) {
    return switch (field) {
      case "brand" -> pick(WORDS) + " " + random.nextInt(300);
      case "price" -> random.nextInt(-3_000, 3_000) / 1_000.0;
      case "rev" -> random.nextLong(-2_000, 2_000);
      case "added" -> DateValue.ofMicros(random.nextLong(1L << 51));
      default -> value(field);
    };
  }

  private Row edit(Row row) {
    boolean patch = !row.delete() && random.nextBoolean();
    var values = new LinkedHashMap<>(row.values());
    values.keySet().removeIf(_ -> patch && random.nextInt(3) > 0);
    List<String> removed =
        COLUMNS.stream()
            .filter(field -> patch && !values.containsKey(field) && random.nextInt(6) == 0)
            .toList();
    long revision =
        random.nextInt(3) == 0 ? random.nextLong(++revisions / ids + 3) : Edit.NO_REVISION;
    var edit =
        new Edit(
            patch,
            patch && random.nextInt(6) == 0,
            removed,
            revision,
            random.nextInt(8) == 0 ? List.of(filter()) : List.of());
    byte[] line = (patch ? parser.row(row.id(), values) : row).with(edit).line();
    return parser.parseLine(line, 0, line.length);
  }

  private Row row() {
    if (random.nextInt(6) == 0) {
      return Row.deleteOf(id());
    }
    var values = new LinkedHashMap<String, Object>();
    values.put("title", words(5));
    values.put("notes", oneOrMany(() -> words(3)));
    COLUMNS.forEach(
        field ->
            values.put(
                field, field.equals("in_stock") ? value(field) : oneOrMany(() -> value(field))));
    values.put("look", vector());
    values.keySet().removeIf(_ -> random.nextInt(5) == 0);
    if (random.nextInt(8) == 0) {
      values.putLast("title", words(5));
    }
    return parser.row(id(), values);
  }

  private Object oneOrMany(Supplier<Object> next) {
    return random.nextInt(8) == 0 ? some(4, next) : next.get();
  }

  SearchRequest search() {
    var search =
        SearchRequest.builder()
            .text(random.nextBoolean() ? words(3) : null)
            .filter(some(2, this::filter))
            .facets(some(2, () -> pick(COLUMNS)))
            .facetSize(pick(List.of(2, 1000)))
            .limit(pick(List.of(0, 1, 3, 10, 10, 40, 1000)));
    if (random.nextInt(6) == 0) {
      search.ids(some(20, this::id));
    }
    if (random.nextInt(6) == 0) {
      float[] target = vector();
      Double least = target[1] > 0 ? null : Math.tanh(target[2]) / 2;
      return search.vector(new VectorQuery("look", target, 1000, least, 0)).build();
    }
    return search
        .sort(some(3, () -> new Sort(pick(COLUMNS), pick(List.of(Sort.Order.values())))))
        .build();
  }

  /** A search without words, whose filters may be joined, and which may have a boost. */
  SearchRequest browse() {
    var boost = new Boost(pick(List.of("price", "rev")), pick(List.of(1.0, 3.0, -1.0, 0.0)));
    return SearchRequest.builder()
        .filter(Stream.generate(() -> joined(2)).limit(random.nextInt(3)).toList())
        .facets(some(3, () -> pick(COLUMNS)))
        .facetSize(1000)
        .stats(some(1, () -> pick(List.of("price", "rev"))))
        .limit(pick(List.of(0, 1, 10, 10, 300)))
        .sort(some(2, () -> new Sort(pick(COLUMNS), pick(List.of(Sort.Order.values())))))
        .boost(random.nextInt(3) == 0 ? boost : null)
        .build();
  }

  /** A search or a browse with the keys of a shop's page, in any combination. */
  SearchRequest shopPage() {
    SearchRequest plain = random.nextBoolean() ? search() : browse();
    boolean grouped = random.nextInt(4) == 0;
    var facets = new ArrayList<Facet>();
    some(3, this::facet)
        .forEach(
            it ->
                facets.add(
                    (grouped && random.nextBoolean() ? it.countingGroups() : it)
                        .named("f" + facets.size())));
    SearchRequest.Builder page =
        plain.toBuilder()
            .scope(some(1, () -> joined(1)))
            .phrases(some(1, () -> words(3)))
            .without(some(2, () -> words(2)))
            .promote(some(12, this::id))
            .groupBy(grouped ? "brand" : null)
            .facetsBy(facets);
    if (plain.vector() == null) {
      page.boosts(some(3, this::boost));
    }
    var sort = new ArrayList<>(plain.sort());
    if (plain.vector() != null && plain.vector().minSimilarity() != null) {
      sort.add(Sort.desc("in_stock"));
    }
    if (plain.vector() != null || random.nextBoolean()) {
      sort.add(random.nextInt(sort.size() + 1), Sort.desc(Sort.SCORE));
    }
    return page.sort(sort).build();
  }

  private Facet facet() {
    return switch (random.nextInt(5)) {
      case 0 ->
          Facet.of("brand").withPrefix(pick(List.of("", "a", "a\0", "longer than ", "oak", "😀")));
      case 1 -> Facet.of("price").withRanges(List.of(-1.5, 0.0, 0.1, 1.0, 1e7));
      case 2 ->
          Facet.of("rev")
              .withRanges(
                  random
                      .longs(random.nextInt(1, 30), -600, 600)
                      .sorted()
                      .distinct()
                      .boxed()
                      .toList());
      case 3 -> Facet.of("added").withRanges(List.of(value("added")));
      default -> Facet.of(pick(COLUMNS));
    };
  }

  private Boost boost() {
    double weight = pick(List.of(1.0, 3.0, -1.0, -1000.0, 0.0));
    if (random.nextInt(4) == 0) {
      long from = random.nextLong(-500, 500);
      return Boost.where(List.of(Filter.between("rev", from, from + 12)), weight);
    }
    return random.nextBoolean()
        ? new Boost(pick(List.of("price", "rev")), weight)
        : Boost.where(some(2, () -> joined(1)), weight);
  }

  private Filter joined(int depth) {
    return switch (depth == 0 ? -1 : random.nextInt(8)) {
      case 0 -> Filter.anyOf(List.of(joined(depth - 1), joined(depth - 1)));
      case 1 -> Filter.allOf(some(2, () -> joined(depth - 1)));
      case 2 -> Filter.except(joined(depth - 1));
      default -> filter();
    };
  }

  private Filter filter() {
    String field = pick(COLUMNS);
    return switch (random.nextInt(field.equals("in_stock") ? 3 : 8)) {
      case 0 -> Filter.eq(field, value(field));
      case 1 -> Filter.in(field, some(5, () -> value(field)));
      case 2 -> Filter.exists(field, random.nextBoolean());
      case 3 -> Filter.gt(field, value(field));
      case 4 -> Filter.lt(field, value(field));
      case 5 -> Filter.between(field, value(field), value(field));
      case 6 -> Filter.between(field, null, value(field));
      default ->
          new Filter(
              field,
              null,
              some(9, () -> value(field)),
              null,
              value(field),
              value(field),
              null,
              random.nextInt(4) > 0);
    };
  }

  private Object value(String field) {
    boolean extreme = random.nextInt(10) == 0;
    return switch (field) {
      case "brand" -> pick(BRANDS);
      case "price" ->
          extreme
              ? pick(
                  List.of(
                      -Double.MAX_VALUE,
                      Double.MIN_VALUE,
                      Double.MAX_VALUE,
                      0.07,
                      0.1 + 0.2,
                      9_999_999.99,
                      1e7))
              : random.nextInt(-8, 8) / 4.0;
      case "rev" ->
          extreme ? pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE)) : random.nextLong(-500, 500);
      case "added" -> DateValue.parse(pick(DATES)).orElseThrow();
      default -> random.nextBoolean();
    };
  }

  String id() {
    int n = random.nextInt(ids);
    return List.of("", "product-number-", "😀", "\uFFFD").get(n % 4) + n;
  }

  private float[] vector() {
    return new float[] {1, random.nextInt(-2, 3), random.nextInt(-2, 3), random.nextInt(-9, 9)};
  }

  private String words(int most) {
    return String.join(" ", some(most, () -> pick(WORDS)));
  }

  /** Up to {@code most} values, and often none. */
  private <T> List<T> some(int most, Supplier<T> next) {
    return Stream.generate(next)
        .limit(random.nextInt(3) == 0 ? 0 : random.nextInt(most + 1))
        .toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
