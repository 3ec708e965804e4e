package dev.tidemark.engine;

import dev.tidemark.api.Boost;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Facet;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.CollectionSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded rows and queries whose words are full of each other's starts, forms and misspellings. */
final class ShopSamples {
  static final List<List<String>> SYNONYMS =
      List.of(List.of("lamp", "light"), List.of("oak table", "desk"));

  private static final List<String> WORDS =
      List.of(
          ("oak oat table tables cable tablet lamp lamps clamp light lighting desk drill drills"
                  + " grill drilling cordless cordlike chocolate chocolates red reed")
              .split(" ", -1));

  private final SplittableRandom random;
  private final RowParser parser;

  ShopSamples(SplittableRandom random, CollectionSpec spec) {
    this.random = random;
    this.parser = new RowParser(spec);
  }

  List<Row> batch(int size) {
    return Stream.generate(this::row).limit(size).toList();
  }

  /** Patches of any of those fields, of which some remove one and some are upserts. */
  List<Row> patches(int size) {
    return Stream.generate(this::row)
        .filter(row -> !row.delete())
        .limit(size)
        .map(this::patchOf)
        .toList();
  }

  private Row patchOf(Row row) {
    var values = new LinkedHashMap<>(row.values());
    values.keySet().removeIf(_ -> random.nextInt(3) > 0);
    List<String> removed =
        Stream.of(pick(List.of("title", "brand", "look")))
            .filter(field -> !values.containsKey(field) && random.nextInt(4) == 0)
            .toList();
    var edit = new Edit(true, random.nextInt(4) == 0, removed, Edit.NO_REVISION, List.of());
    return parser.row(row.id(), values).with(edit);
  }

  private Row row() {
    if (random.nextInt(6) == 0) {
      return Row.deleteOf(id());
    }
    var values = new LinkedHashMap<String, Object>();
    values.put("title", words(4, 10));
    values.put("notes", oneOrMany(() -> words(2, 10)));
    values.put("brand", oneOrMany(this::brand));
    values.put("rev", oneOrMany(() -> random.nextLong(-20, 200)));
    values.put("look", vector());
    values.keySet().removeIf(_ -> random.nextInt(5) == 0);
    return parser.row(id(), values);
  }

  SearchRequest search() {
    String query = words(random.nextInt(4) == 0 ? 7 : 4, 3);
    query = query.substring(0, query.length() - random.nextInt(2)).strip();
    var search =
        SearchRequest.builder()
            .query(query + (random.nextInt(4) == 0 ? " " : ""))
            .weights(
                sometimes(pick(List.of(Map.of("title", 3.0, "brand", 2.0), Map.of("notes", 1.0)))))
            .boost(sometimes(Boost.of("rev")))
            .filter(filters())
            .ids(random.nextInt(8) == 0 ? Stream.generate(this::id).limit(60).toList() : null)
            .facets(sometimes(List.of("brand")))
            .stats(sometimes(List.of("rev")))
            .groupBy(sometimes("brand"))
            .offset(pick(List.of(0, 0, 1, 7)))
            .limit(pick(List.of(0, 1, 3, 10, 40)))
            .select(sometimes(List.of("rev", "title")))
            .highlight(sometimes(List.of("title")));
    if (random.nextInt(4) == 0) {
      Double least = sometimes(random.nextDouble(-1, 1));
      search.vector(new VectorQuery("look", vector(), 0, least, pick(List.of(0, 1, 5))));
    }
    return search.sort(sometimes(List.of(Sort.desc("rev")))).build();
  }

  /** The same with a scope, phrases, excluded words, more boosts and other facets. */
  SearchRequest shopPage() {
    SearchRequest plain = search();
    Facet ranges = Facet.of("rev").withRanges(List.of(0L, 50L, 190L));
    return plain.toBuilder()
        .scope(sometimes(List.of(filter(2))))
        .phrases(sometimes(List.of(words(2, 100))))
        .without(sometimes(List.of(words(1, 100), words(2, 100))))
        .boosts(
            sometimes(
                List.of(
                    Boost.of("rev"), Boost.where(List.of(filter(1)), pick(List.of(1000.0, -2.0))))))
        .facetsBy(
            List.of(Facet.of("brand"), plain.groupBy() == null ? ranges : ranges.countingGroups()))
        .build();
  }

  List<String> promoted() {
    return Stream.generate(this::id).limit(random.nextInt(1, 40)).toList();
  }

  /** One in four is so narrow that it seldom leaves a match. */
  private List<Filter> filters() {
    return switch (random.nextInt(4)) {
      case 0 -> List.of(filter(3));
      case 1 -> List.of(Filter.gt("rev", random.nextLong(175, 200)));
      default -> List.of();
    };
  }

  private Filter filter(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 7)) {
      case 0 -> Filter.eq("brand", brand());
      case 1 -> Filter.gt("rev", random.nextLong(200));
      case 2 -> Filter.exists("rev", random.nextBoolean());
      case 3 -> Filter.except(filter(depth - 1));
      case 4 -> Filter.allOf(List.of(filter(depth - 1), filter(depth - 1)));
      default ->
          Filter.anyOf(Stream.generate(() -> filter(depth - 1)).limit(random.nextInt(4)).toList());
    };
  }

  private String brand() {
    return pick(List.of("oak", "red lamp", "drills", "acme", "zeta", "tablet co"));
  }

  /** One word in {@code misspelt} has a typo or two. */
  private String words(int most, int misspelt) {
    return String.join(
        " ",
        Stream.generate(() -> pick(WORDS))
            .map(word -> random.nextInt(misspelt) == 0 ? typo(word) : word)
            .map(word -> word.length() > 7 && random.nextInt(misspelt) == 0 ? typo(word) : word)
            .limit(1 + random.nextInt(most))
            .toList());
  }

  private String typo(String word) {
    int at = random.nextInt(word.length() - 1);
    String changed =
        pick(List.of("", "x", "x" + word.charAt(at), "" + word.charAt(at + 1) + word.charAt(at)));
    return word.substring(0, at)
        + changed
        + word.substring(at + 1 + random.nextInt(2) * (changed.length() / 2));
  }

  private Object oneOrMany(Supplier<Object> next) {
    return random.nextInt(8) == 0 ? Stream.generate(next).limit(3).toList() : next.get();
  }

  private String id() {
    return "p" + random.nextInt(400);
  }

  private float[] vector() {
    return new float[] {1, random.nextInt(-2, 3), random.nextInt(-2, 3), random.nextInt(-9, 9)};
  }

  private <T> T sometimes(T value) {
    return random.nextInt(3) == 0 ? value : null;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
