package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Facet;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.bench.run.KindTimer;
import dev.tidemark.bench.run.KindTimer.Trial;
import dev.tidemark.bench.run.KindTimer.Trials;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times each kind of search on a real catalogue, and holds every answer to the files. Searches are
 * made from products that were bought, so popular ones come up more. {@code verify/e2e/grocery
 * --time} runs it, and the test suite does not.
 */
class GroceryBenchmark {
  private static final String NAME = "grocery";
  private static final int QUERIES = 200;
  private static final CreateRequest DEFINITION =
      CreateRequest.of(
          16,
          2,
          List.of(
              Field.of("manufacturer_id", FieldType.LONG),
              Field.of("department", FieldType.KEYWORD),
              Field.of("brand", FieldType.KEYWORD),
              Field.of("product_category", FieldType.KEYWORD),
              Field.of("product_type", FieldType.TEXT),
              Field.of("package_size", FieldType.KEYWORD),
              Field.of("price", FieldType.DOUBLE)));

  private record Product(String id, Map<String, Object> row, Set<String> words) {
    double price() {
      return (Double) row.getOrDefault("price", Double.POSITIVE_INFINITY);
    }

    Object category() {
      return row.getOrDefault("product_category", "");
    }

    String word() {
      return Collections.max(words, Comparator.comparingInt(String::length));
    }
  }

  private final SortedMap<String, Product> products = new TreeMap<>();
  private final Random random = new Random(1);
  private List<Product> bought = List.of();

  @Test
  void time(@TempDir Path dir) throws IOException {
    read(GroceryFiles.givenOrMadeIn(dir));
    List<byte[]> batches = batches();
    Map<String, Trials> kinds = kinds();
    try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster")).memory(256 << 20).start();
        TidemarkClient client = Clusters.client(cluster);
        var timer =
            new KindTimer(
                client,
                cluster.urls(),
                NAME,
                (name, value) -> IO.println("%s: %.2f".formatted(name, value)))) {
      client.admin().create(NAME, DEFINITION);
      for (int i = 0; i < batches.size(); i++) {
        client.write(NAME, batches.get(i), "batch-" + i);
      }
      Eventually.settled(client, NAME);
      timer.timeSearches(kinds, 60, 2_000);
      timer.timePaging("paging through all", SearchRequest.builder().build(), this::allInOrder);
      timer.timeImport(DEFINITION, batches, products.size());
    }
  }

  private void read(GroceryFiles files) throws IOException {
    Map<String, Map<String, Object>> rows = files.rows();
    List<GroceryFiles.Purchase> purchases = files.purchasesOf(rows.keySet());
    purchases.forEach(purchase -> rows.get(purchase.id()).put("price", purchase.price()));
    rows.forEach((id, row) -> products.put(id, new Product(id, row, GroceryFiles.words(row))));
    bought =
        purchases.stream()
            .map(purchase -> products.get(purchase.id()))
            .filter(product -> !product.words.isEmpty() && !product.category().equals(""))
            .toList();
  }

  private List<byte[]> batches() {
    return products.values().stream()
        .gather(Gatherers.windowFixed(KindTimer.IMPORT_BATCH_ROWS))
        .map(
            window -> {
              var batch = new Batch();
              window.forEach(product -> batch.put(product.id, product.row));
              return batch.toJsonLines();
            })
        .toList();
  }

  private Map<String, Trials> kinds() {
    var kinds = new LinkedHashMap<String, Trials>();
    kinds.put("text", repeating(like -> trial(text(like), p -> p.words.contains(like.word()))));
    kinds.put(
        "text_price",
        repeating(
            like ->
                trial(
                    text(like).filter(List.of(Filter.between("price", null, like.price()))),
                    p -> p.words.contains(like.word()) && p.price() <= like.price())));
    kinds.put("filter", repeating(this::filtered));
    kinds.put(
        "facets",
        repeating(
            like ->
                trial(
                    text(like).facets(List.of("brand", "product_category")).facetSize(20),
                    p -> p.words.contains(like.word()))));
    kinds.put("sort", repeating(like -> trial(aisle(like), sameCategory(like))));
    kinds.put(
        "lookup",
        repeating(
            like ->
                trial(SearchRequest.builder().ids(List.of(like.id)), p -> p.id.equals(like.id))));
    Trials firstPages = repeating(like -> trial(aisle(like).limit(20), sameCategory(like)));
    kinds.put("page", secondPages(firstPages));
    Trial many = trial(SearchRequest.builder().facets(List.of("manufacturer_id")), _ -> true);
    kinds.put("facet of many values", (_, _) -> many);
    return kinds;
  }

  private Trial filtered(Product like) {
    Object brand = like.row.get("brand");
    Object department = like.row.get("department");
    List<Filter> filters =
        List.of(
            Filter.eq("brand", brand),
            Filter.eq("department", department),
            Filter.between("price", like.price() / 2, like.price()));
    return trial(
        SearchRequest.builder().filter(filters),
        p ->
            brand.equals(p.row.get("brand"))
                && department.equals(p.row.get("department"))
                && p.price() >= like.price() / 2
                && p.price() <= like.price());
  }

  private static SearchRequest.Builder text(Product like) {
    return SearchRequest.builder().text(like.word());
  }

  private static SearchRequest.Builder aisle(Product like) {
    return SearchRequest.builder()
        .filter(List.of(Filter.eq("product_category", like.category())))
        .sort(List.of(Sort.asc("price")));
  }

  private static Predicate<Product> sameCategory(Product like) {
    return product -> product.category().equals(like.category());
  }

  private Trials repeating(Function<Product, Trial> make) {
    List<Trial> made =
        Stream.generate(() -> make.apply(bought.get(random.nextInt(bought.size()))))
            .limit(QUERIES)
            .toList();
    return (number, _) -> made.get(number % QUERIES);
  }

  /** The first page's check is given both pages as one. */
  private static Trials secondPages(Trials firstPages) {
    return (number, search) -> {
      Trial trial = firstPages.make(number, search);
      SearchResponse first = search.send(trial.request());
      if (first.cursor() == null) {
        return trial;
      }
      return new Trial(
          trial.request().toBuilder().cursor(first.cursor()).build(),
          second -> {
            List<Hit> hits = Stream.concat(first.hits().stream(), second.hits().stream()).toList();
            assertThat(hits).hasSize((int) Math.min(first.total(), 2L * first.hits().size()));
            trial
                .check()
                .accept(new SearchResponse(0, 0, second.total(), hits, Map.of(), null, null));
          });
    };
  }

  /** Hits that are ranked by score need only match. All others must be the very ones, in order. */
  private Trial trial(SearchRequest.Builder search, Predicate<Product> matches) {
    SearchRequest request = search.build();
    List<Product> all =
        products.values().stream()
            .filter(matches)
            .sorted(Comparator.comparingDouble(p -> request.sort().isEmpty() ? 0 : p.price()))
            .toList();
    Map<String, Map<Object, Long>> counts =
        request.facets().stream()
            .map(Facet::field)
            .collect(Collectors.toMap(f -> f, f -> count(all, f)));
    Map<String, List<Long>> highest = new TreeMap<>();
    counts.forEach(
        (field, byValue) ->
            highest.put(
                field,
                byValue.values().stream()
                    .sorted(Comparator.reverseOrder())
                    .limit(request.facetSize())
                    .toList()));
    return new Trial(
        request,
        answer -> {
          assertThat(answer.total()).isEqualTo(all.size());
          assertThat(answer.hits().size())
              .isGreaterThanOrEqualTo(Math.min(all.size(), request.limit()));
          for (int i = 0; i < answer.hits().size(); i++) {
            Hit hit = answer.hits().get(i);
            Product product = request.text() == null ? all.get(i) : products.get(hit.id());
            assertThat(matches.test(product)).isTrue();
            check(hit, product);
          }
          counts.forEach(
              (field, byValue) -> {
                List<FacetCount> found = answer.facets().get(field);
                assertThat(found.stream().map(FacetCount::count).toList())
                    .isEqualTo(highest.get(field));
                found.forEach(
                    each -> assertThat(each.count()).isEqualTo(byValue.get(each.value())));
              });
        });
  }

  private static Map<Object, Long> count(List<Product> some, String field) {
    return some.stream()
        .map(product -> product.row.get(field))
        .filter(Objects::nonNull)
        .collect(Collectors.groupingBy(value -> value, Collectors.counting()));
  }

  private Consumer<List<Hit>> allInOrder() {
    Iterator<Product> expected = products.values().iterator();
    return hits -> hits.forEach(hit -> check(hit, expected.next()));
  }

  private static void check(Hit hit, Product product) {
    assertThat(hit.id()).isEqualTo(product.id);
    assertThat(GroceryFiles.typed(hit)).isEqualTo(product.row);
  }
}
