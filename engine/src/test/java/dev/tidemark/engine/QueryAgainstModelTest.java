package dev.tidemark.engine;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.Stats;
import dev.tidemark.engine.search.SearchSteps;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Through seals, deletes, compactions, swaps and new summaries, a query's answer from two parts is
 * the very one that a single fresh segment of the live rows gives. Until there are synonyms, it is
 * also what {@link QueryModel} says.
 */
class QueryAgainstModelTest {
  private final Map<String, Row> rows = new HashMap<>();
  private SplittableRandom random;
  private ShopSamples samples;
  private Shelf shelf;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverTheSegments(int seed, @TempDir Path folder) throws IOException {
    random = new SplittableRandom(seed);
    CollectionSpec spec = Samples.spec(List.of(2, 3, 8, 30).get(seed % 4));
    samples = new ShopSamples(random, spec);
    var shopping = new ShopSamples(new SplittableRandom(~seed), spec);
    var stepping = new ShopSamples(new SplittableRandom(1_000L + seed), spec);
    var rules = new BuildRules(spec, 0, 1 << 20, 120_000);
    try (var opened = new Shelf(Engine.configured(), rules, folder)) {
      shelf = opened;
      for (int step = 0; step < 20; step++) {
        change();
        if (step >= 12 && step % 4 == 0) {
          shelf.rules =
              new BuildRules(shelf.spec().withSynonyms(ShopSamples.SYNONYMS), 0, 1 << 20, 120_000);
          shelf.summarize();
        } else if (step == 6) {
          shelf.summarize();
        }
        ShardSet some = someShards();
        Slice near = shelf.slice(spec.allShards().minus(some), null);
        Slice far = shelf.slice(some, null);
        Slice fresh = shelf.sliceOfOnly(List.copyOf(rows.values()));
        Function<SearchRequest, SearchResponse> inParts =
            request ->
                Query.compile(spec, request)
                    .answer(
                        1,
                        1,
                        round ->
                            List.of(
                                near.search(
                                    round, spec.allShards().minus(some), Shelf.noDeadline()),
                                Partial.fromBytes(
                                    far.search(round, some, Shelf.noDeadline()).toBytes())));
        for (int i = 0; i < 4; i++) {
          checkPromoting(shopping.shopPage(), shopping.promoted(), inParts);
          checkScoreInSort(shopping.shopPage(), inParts);
          checkPromoting(
              stepping.shopPage(), stepping.promoted(), each -> inSteps(spec, each, fresh));
        }
        for (int i = 0; i < 35; i++) {
          SearchRequest request = i < 25 ? samples.search() : shopping.shopPage();
          SearchResponse answer = inParts.apply(request);
          assertThat(answer).as("%s", request).isEqualTo(shelf.search(fresh, request));
          assertThat(inSteps(spec, request, fresh)).as("%s", request).isEqualTo(answer);
          checkFacetsHold(request, answer, fresh);
          if (step < 12) {
            checkAgainstModel(request, answer, fresh);
          }
        }
      }
    }
  }

  /** A third of the shards at a time, each summed at once. */
  private SearchResponse inSteps(CollectionSpec spec, SearchRequest request, Slice slice) {
    var steps = new SearchSteps(Query.compile(spec, request), request, 0);
    SearchResponse answer = null;
    while (answer == null) {
      ShardSet some =
          steps.missing().stream()
              .limit(Math.ceilDiv(shelf.spec().shards(), 3))
              .mapToObj(ShardSet::of)
              .reduce(ShardSet.EMPTY, ShardSet::union);
      answer = steps.add(List.of(slice.search(steps.query(), some, Shelf.noDeadline())), 1, 1);
    }
    return answer;
  }

  private void change() throws IOException {
    switch (shelf.pieces.isEmpty() ? 0 : random.nextInt(5)) {
      case 0, 1, 2 -> {
        List<Row> batch = samples.batch(1 + random.nextInt(random.nextBoolean() ? 5 : 150));
        batch.forEach(row -> rows.compute(row.id(), (_, _) -> row.delete() ? null : row));
        shelf.seal(batch);
      }
      case 3 -> shelf.compact(_ -> random.nextBoolean(), someShards(), random.nextBoolean());
      default -> {
        shelf.want("title", new IndexSettings.Text(random.nextBoolean() ? "folded" : "standard"));
        shelf.swap(random.nextInt(shelf.pieces.size()), "title");
      }
    }
  }

  private ShardSet someShards() {
    return shelf.spec().allShards().stream()
        .filter(_ -> random.nextBoolean())
        .mapToObj(ShardSet::of)
        .reduce(ShardSet.EMPTY, ShardSet::union);
  }

  /** The promoted rows that pass come first, and all others stay as they were. */
  private void checkPromoting(
      SearchRequest plain, List<String> promoted, Function<SearchRequest, SearchResponse> search) {
    Map<String, Row> scoped = inScope(plain);
    List<String> first =
        promoted.stream()
            .filter(id -> scoped.containsKey(id) && Model.passesFilters(scoped.get(id), plain))
            .filter(id -> plain.ids() == null || plain.ids().contains(id))
            .toList();
    Function<SearchRequest.Builder, Stream<String>> expected =
        request ->
            Stream.concat(
                    first.stream(),
                    search.apply(request.offset(0).limit(1000).build()).hits().stream()
                        .map(Hit::id))
                .distinct();
    SearchRequest request = plain.toBuilder().promote(promoted).build();
    SearchResponse answer = search.apply(request);
    assertThat(answer.hits().stream().map(Hit::id).toList())
        .as("%s", request)
        .isEqualTo(pageOf(leaders(request, expected.apply(plain.toBuilder())), request));
    checkCounts(
        request,
        answer,
        expected.apply(plain.toBuilder().groupBy(null).facets(null)).map(rows::get).toList());
    assertThat(answer.matched()).isEqualTo(search.apply(plain).matched());
  }

  /** Pages are cut from one order, and but for a hybrid search the scores are the usual ones. */
  private void checkScoreInSort(
      SearchRequest drawn, Function<SearchRequest, SearchResponse> search) {
    SearchRequest request =
        drawn.toBuilder().sort(List.of(Sort.asc("brand"), Sort.desc(Sort.SCORE))).build();
    SearchRequest.Builder unpaged = request.toBuilder().offset(0).limit(1000);
    List<Hit> all = search.apply(unpaged.build()).hits();
    assertThat(search.apply(request).hits()).as("%s", request).isEqualTo(pageOf(all, request));
    List<Hit> ungrouped =
        search.apply(unpaged.build().toBuilder().groupBy(null).facets(null).build()).hits();
    assertThat(all.stream().map(Hit::id).toList())
        .as("%s", request)
        .isEqualTo(leaders(request, ungrouped.stream().map(Hit::id)));
    // Closer matches come first, and a score does not say how close those that lack words are.
    Comparator<Hit> byLevel =
        Comparator.comparingInt(
            hit -> request.vector() == null ? -Math.min(2, (int) hit.score()) : 0);
    assertThat(all).isSortedAccordingTo(byLevel);
    assertThat(all.stream().filter(hit -> request.vector() != null || hit.score() >= 1).toList())
        .isSortedAccordingTo(
            byLevel
                .thenComparing(hit -> lowestBrand(hit.id()).orElse("~"))
                .thenComparingDouble(hit -> -hit.score())
                .thenComparing(Hit::id));
    if (request.vector() == null) {
      SearchRequest byScore = unpaged.sort(null).groupBy(null).facets(null).build();
      assertThat(Set.copyOf(ungrouped)).isEqualTo(Set.copyOf(search.apply(byScore).hits()));
    }
  }

  private static <T> List<T> pageOf(List<T> all, SearchRequest request) {
    return all.stream().skip(request.offset()).limit(request.limit()).toList();
  }

  private Optional<String> lowestBrand(String id) {
    return QueryModel.valuesOf(rows.get(id), "brand").stream()
        .map(String.class::cast)
        .min(Comparator.naturalOrder());
  }

  private Map<String, Row> inScope(SearchRequest request) {
    var scoped = new HashMap<>(rows);
    scoped.values().removeIf(row -> !Model.passes(row, Filter.allOf(request.scope())));
    return scoped;
  }

  private void checkAgainstModel(SearchRequest request, SearchResponse answer, Slice fresh) {
    Map<String, Row> scoped = inScope(request);
    HybridModel hybrid = request.vector() == null ? null : new HybridModel(request, scoped);
    List<String> near = hybrid == null ? List.of() : hybrid.near();
    QueryModel model = QueryModel.of(request, scoped.values(), !near.isEmpty());
    Map<String, Integer> ranks = model.ranks();
    SearchRequest.Builder unpaged =
        request.toBuilder().offset(0).limit(1000).groupBy(null).facets(null);
    // Near rows keep a query from loosening, as it would if it were asked without its vector.
    List<Hit> byWords =
        ranks.isEmpty() && !near.isEmpty()
            ? List.of()
            : shelf.search(fresh, unpaged.vector(null).build()).hits();
    assertThat(byWords.stream().collect(toMap(Hit::id, hit -> (int) hit.score())))
        .as("%s", request)
        .isEqualTo(ranks);

    List<String> order = leaders(request, byWords.stream().map(Hit::id));
    var counted = new HashSet<>(ranks.keySet());
    boolean noneLeft = near.isEmpty() && ranks.isEmpty() && model.passing().isEmpty();
    if (hybrid != null) {
      List<String> byVector =
          (noneLeft ? hybrid.lastResort() : near)
              .stream().filter(id -> request.ids() == null || request.ids().contains(id)).toList();
      counted.addAll(byVector);
      List<String> ungrouped = byWords.stream().map(Hit::id).toList();
      order = leaders(request, noneLeft ? byVector.stream() : hybrid.fused(ungrouped, byVector));
      if (!request.sort().isEmpty()) {
        SearchRequest sorted = unpaged.vector(null).query(null).ids(List.copyOf(counted)).build();
        order = leaders(request, shelf.search(fresh, sorted).hits().stream().map(Hit::id));
      }
    }
    assertThat(answer.hits().stream().map(Hit::id).toList())
        .as("%s", request)
        .isEqualTo(pageOf(order, request));
    assertThat(answer.groups())
        .isEqualTo(
            request.groupBy() == null ? null : (long) leaders(request, counted.stream()).size());
    checkCounts(request, answer, counted.stream().map(rows::get).toList());
    answer.hits().forEach(hit -> checkHit(model, hit, !noneLeft));
  }

  private void checkFacetsHold(SearchRequest request, SearchResponse answer, Slice fresh) {
    for (FacetCount shown : answer.facets().getOrDefault("brand", List.of())) {
      Filter chosen = Filter.eq("brand", shown.value());
      List<Filter> filters = Stream.concat(request.filter().stream(), Stream.of(chosen)).toList();
      assertThat(shelf.search(fresh, request.toBuilder().filter(filters).build()).total())
          .as("%s of %s", shown, request)
          .isEqualTo(shown.count());
    }
  }

  private List<String> leaders(SearchRequest request, Stream<String> ids) {
    var seen = new HashSet<String>();
    return ids.filter(
            id -> request.groupBy() == null || lowestBrand(id).map(seen::add).orElse(true))
        .toList();
  }

  private static void checkCounts(SearchRequest request, SearchResponse answer, List<Row> matches) {
    assertThat(answer.total()).as("%s", request).isEqualTo(matches.size());
    assertThat(answer.facets()).as("%s", request).isEqualTo(Model.facets(matches, request));
    for (String field : request.stats()) {
      List<?> values =
          matches.stream()
              .flatMap(row -> QueryModel.valuesOf(row, field).stream())
              .sorted()
              .toList();
      assertThat(answer.stats().get(field))
          .isEqualTo(
              values.isEmpty()
                  ? new Stats(null, null)
                  : new Stats(values.getFirst(), values.getLast()));
    }
  }

  private void checkHit(QueryModel model, Hit hit, boolean wordsCount) {
    Row row = rows.get(hit.id());
    var fields = new HashSet<>(row.values().keySet());
    if (model.request().select() != null) {
      fields.retainAll(model.request().select());
    }
    assertThat(hit.row().tree().propertyNames()).containsExactlyInAnyOrderElementsOf(fields);
    if (wordsCount
        && model.request().highlight() != null
        && row.values().get("title") instanceof String title) {
      String marked =
          Stream.of(title.split(" "))
              .map(
                  term ->
                      IntStream.range(0, model.words().size())
                              .anyMatch(word -> model.closeness(word, term) > 0)
                          ? "<mark>" + term + "</mark>"
                          : term)
              .collect(joining(" "));
      assertThat(hit.highlight().tree().get("title").asString())
          .as("%s", model.request().query())
          .isEqualTo(marked);
    }
  }
}
