package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.engine.search.SearchSteps;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each key of a search meets each other, with blank and edge values. A search is refused only for a
 * combination that the API rules out, and is otherwise answered as the models say.
 */
class EveryKeyTest extends ShelfTest {
  private static final String FILTERS =
      "[]|[{'any':[]}]|[{'all':[]}]|[{'field':'brand','in':[]}]|[{'field':'brand','gte':''}]"
          + "|[{'field':'rev','gt':190}]|[{'not':{'field':'brand','eq':'oak'}}]"
          + "|[{'field':'rev','lte':9223372036854775807}]";
  private static final String PHRASES = "[]|['']|[' ']|['oak']|['red lamp','']|['absent']";
  private static final String IDS =
      "[]|['absent']|['p7','p7']|['p9','p1','p2','p3','p4','p5','p6']";

  /** The values of each key, parted by bars. */
  private static final Map<String, String> KEYS =
      new TreeMap<>(
          Map.ofEntries(
              entry("text", "''|' '|'oak'|' red  lamp '|'oak oak'|'absent'"),
              entry("query", "''|' '|'o'|' red  lamp '|'chocolade gril'|'zzzz'|'oak zzzz'"),
              entry("weights", "{}|{'title':1000,'brand':0}|{'brand':0.001}|{'title':1,'brand':2}"),
              entry("boost", "[]|{'field':'rev'}|[{'filter':[],'weight':-1000}]"),
              entry("filter", FILTERS),
              entry("scope", FILTERS),
              entry("phrases", PHRASES),
              entry("without", PHRASES),
              entry("ids", IDS),
              entry("promote", IDS),
              entry(
                  "sort",
                  "[]|[{'field':'_score'}]|[{'field':'rev','order':'desc'}]|[{'field':'price'}]"
                      + "|[{'field':'brand'},{'field':'_score'}]|[{'field':'_score'},{'field':'rev'}]"
                      + "|[{'field':'id'}]|[{'field':'id'},{'field':'_score'}]"
                      + "|[{'field':'in_stock'},{'field':'added','order':'desc'},{'field':'id'}]"),
              entry(
                  "facets",
                  "[]|['brand','brand']|['price']|[{'field':'brand','prefix':''}]"
                      + "|[{'field':'brand','count':'groups'}]"
                      + "|[{'field':'rev','ranges':[-9223372036854775808,0,100]}]|['added','in_stock']"),
              entry("timeout_ms", "1|120000"),
              entry("facet_size", "1|10000"),
              entry("stats", "[]|['rev','rev']|['price']"),
              entry("group_by", "'brand'"),
              entry("offset", "0|1|10000"),
              entry("limit", "0|1|1000"),
              entry("select", "[]|['id']|['rev','title']"),
              entry("highlight", "true|false|[]|['brand']"),
              entry("explain", "true"),
              entry("pin", "true"),
              entry(
                  "vector",
                  Stream.of(
                          "",
                          ",'min_similarity':-1",
                          ",'min_similarity':1",
                          ",'min_similarity':0.5",
                          ",'nearest':1",
                          ",'nearest':1000",
                          ",'candidates':10000")
                      .map(more -> "{'field':'look','values':[1,0,0,0]" + more + "}")
                      .collect(joining("|")))));

  /** What the entry sees to, and the cursor, which {@link #check} takes from each answer. */
  private static final Set<String> NOT_DRAWN = Set.of("cursor", "min_version", "min_change");

  private final Model model = new Model();
  private Slice slice;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @Test
  void noKeyIsLeftOut() {
    assertThat(List.of(SearchRequest.class.getRecordComponents()))
        .map(key -> key.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT))
        .allMatch(key -> KEYS.containsKey(key) || NOT_DRAWN.contains(key));
  }

  private void fill(SplittableRandom random) {
    var samples = new ShopSamples(random, shelf.spec());
    for (int size : new int[] {200, 60, 3}) {
      List<Row> batch = samples.batch(size);
      model.apply(batch);
      shelf.seal(batch);
    }
    slice = shelf.slice();
  }

  /** A search with few keys takes short cuts, which one with many seldom meets. */
  @Test
  void eachPairOfValuesAlone() {
    fill(new SplittableRandom(0));
    for (String pair : pairsOf(KEYS.keySet())) {
      String[] keys = pair.split(" ", -1);
      for (String first : valuesOf(keys[0])) {
        for (String second : valuesOf(keys[1])) {
          var _ = isAnswered(Map.of(keys[0], first, keys[1], second));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachPairOfKeysAmongOthers(int seed) {
    var random = new SplittableRandom(seed);
    fill(random);
    var unmet = pairsOf(KEYS.keySet());
    for (int n = 0; n < 1_000; n++) {
      Map<String, String> drawn = draw(random);
      if (isAnswered(drawn)) {
        unmet.removeAll(pairsOf(drawn.keySet()));
      }
    }
    assertThat(unmet).containsExactlyInAnyOrder("query text", "pin vector", "group_by pin");
  }

  /** A search that the API takes, with about a third of the keys. */
  static SearchRequest anySearch(SplittableRandom random, CollectionSpec spec) {
    Map<String, String> drawn = draw(random);
    return isRuledOut(drawn.keySet(), jsonOf(drawn))
        ? anySearch(random, spec)
        : parse(jsonOf(drawn), spec);
  }

  private static Map<String, String> draw(SplittableRandom random) {
    var drawn = new TreeMap<String, String>();
    for (String key : KEYS.keySet()) {
      String[] values = valuesOf(key);
      if (random.nextInt(key.equals("pin") ? 10 : 3) == 0) {
        drawn.put(key, values[random.nextInt(values.length)]);
      }
    }
    return drawn;
  }

  private static String jsonOf(Map<String, String> drawn) {
    return drawn.entrySet().stream()
        .map(each -> "'%s':%s".formatted(each.getKey(), each.getValue()))
        .collect(joining(",", "{", "}"))
        .replace('\'', '"');
  }

  private static String[] valuesOf(String key) {
    return KEYS.get(key).split("\\|", -1);
  }

  /** Checks the answer, or else the refusal. */
  private boolean isAnswered(Map<String, String> drawn) {
    String json = jsonOf(drawn);
    if (isRuledOut(drawn.keySet(), json)) {
      assertThatThrownBy(() -> parse(json, shelf.spec()), json)
          .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
      return false;
    }
    assertThatCode(() -> check(parse(json, shelf.spec()))).as(json).doesNotThrowAnyException();
    return true;
  }

  private static SearchRequest parse(String json, CollectionSpec spec) {
    return Json.read(json.getBytes(UTF_8), SearchRequest.class).check(spec);
  }

  private static Set<String> pairsOf(Set<String> keys) {
    var pairs = new HashSet<String>();
    keys.forEach(
        a -> keys.stream().filter(b -> a.compareTo(b) < 0).forEach(b -> pairs.add(a + " " + b)));
    return pairs;
  }

  private static boolean isRuledOut(Set<String> keys, String json) {
    boolean sortsByField = json.matches(".*\"sort\":\\[[^]]*\"field\":\"[a-z].*");
    boolean boosts = json.matches(".*\"boost\":\\[?\\{.*");
    return (keys.contains("text") && keys.contains("query"))
        || (keys.contains("pin") && (keys.contains("vector") || keys.contains("group_by")))
        || (json.contains("\"groups\"") && !keys.contains("group_by"))
        || (keys.contains("vector")
            && !keys.contains("query")
            && (boosts || (sortsByField && !json.contains("min_similarity"))));
  }

  private void check(SearchRequest request) {
    SearchResponse answer = shelf.search(slice, request);
    assertThat(inSteps(request)).as("a shard at a time").isEqualTo(answer);

    boolean loosens = request.query() != null && !request.query().isBlank();
    SearchRequest plain = loosens ? asLookUp(request) : request;
    Model.Answer expected = model.search(plain);
    assertThat(answer.total()).as("total").isEqualTo(expected.total());
    assertThat(answer.facets()).isEqualTo(expected.facets());
    for (String field : request.stats()) {
      assertThat(answer.stats().get(field)).isEqualTo(model.stats(plain, field));
    }
    assertThat(answer.groups())
        .isEqualTo(request.groupBy() == null ? null : (long) expected.all().size());

    List<String> all =
        idsOf(shelf.search(slice, request.toBuilder().offset(0).limit(1_000).build()).hits());
    boolean byScore = request.sort().isEmpty() || request.sort().stream().anyMatch(Sort::byScore);
    if (byScore && (loosens || (request.text() != null && !request.weights().isEmpty()))) {
      // The models do not know BM25 by the summary.
      assertThat(all).hasSameSizeAs(expected.all()).doesNotHaveDuplicates();
      assertThat(all)
          .isSubsetOf(
              idsOf(model.search(plain.toBuilder().groupBy(null).facets(null).build()).all()));
    } else if (loosens && request.vector() == null && !request.sort().getFirst().byId()) {
      assertThat(all).isEqualTo(closerFirst(request, plain));
    } else {
      assertThat(all).isEqualTo(idsOf(expected.all()));
    }
    assertThat(idsOf(answer.hits())).as("the page").isEqualTo(pageOf(all, request, 0));
    checkHits(request, answer.hits(), expected.all());
    if (answer.cursor() != null) {
      SearchRequest next = request.toBuilder().offset(0).cursor(answer.cursor()).build();
      assertThat(idsOf(shelf.search(slice, next).hits()))
          .as("the next page")
          .isEqualTo(pageOf(all, request, request.limit()));
    }
  }

  private void checkHits(SearchRequest request, List<Hit> hits, List<Hit> modelled) {
    Map<String, Row> rows = model.rows().stream().collect(toMap(Row::id, row -> row));
    Map<String, Float> scores = modelled.stream().collect(toMap(Hit::id, Hit::score));
    boolean bySummary =
        (request.query() != null && !request.query().isBlank())
            || (request.text() != null && !request.weights().isEmpty());
    boolean unscored =
        request.vector() != null
            && !request.sort().isEmpty()
            && request.sort().stream().takeWhile(key -> !key.byId()).noneMatch(Sort::byScore);
    for (Hit hit : hits) {
      var fields = new HashSet<>(rows.get(hit.id()).values().keySet());
      fields.removeIf(field -> request.select() != null && !request.select().contains(field));
      assertThat(Set.copyOf(hit.row().tree().propertyNames())).isEqualTo(fields);
      if (!bySummary) {
        assertThat(hit.score()).as(hit.id()).isEqualTo(unscored ? 0 : scores.get(hit.id()));
      }
    }
  }

  /** The hits of a query that is sorted by fields. */
  private List<String> closerFirst(SearchRequest request, SearchRequest plain) {
    Map<String, Row> scoped = inScope(request);
    QueryModel words = QueryModel.of(request, scoped.values(), false);
    var groups = new HashSet<Object>();
    return idsOf(model.search(plain.toBuilder().groupBy(null).facets(null).build()).all()).stream()
        .sorted(
            Comparator.comparingInt(id -> request.promote().contains(id) ? -1 : words.levelOf(id)))
        .filter(
            id ->
                request.groupBy() == null
                    || QueryModel.valuesOf(scoped.get(id), "brand").stream()
                        .sorted()
                        .findFirst()
                        .map(groups::add)
                        .orElse(true))
        .toList();
  }

  private Map<String, Row> inScope(SearchRequest request) {
    return model.rows().stream()
        .filter(row -> Model.passes(row, Filter.allOf(request.scope())))
        .collect(toMap(Row::id, row -> row));
  }

  /** The same search, with the ids that the models match in place of its query. */
  private SearchRequest asLookUp(SearchRequest request) {
    Map<String, Row> scoped = inScope(request);
    HybridModel hybrid = request.vector() == null ? null : new HybridModel(request, scoped);
    var ids = new ArrayList<String>(hybrid == null ? List.of() : hybrid.near());
    ids.addAll(QueryModel.of(request, scoped.values(), !ids.isEmpty()).passing().keySet());
    if (ids.isEmpty() && hybrid != null) {
      ids.addAll(hybrid.lastResort());
    }
    ids.addAll(request.promote());
    ids.removeIf(id -> request.ids() != null && !request.ids().contains(id));
    return request.toBuilder().query(null).vector(null).ids(ids).build();
  }

  private SearchResponse inSteps(SearchRequest request) {
    var steps = new SearchSteps(Query.compile(shelf.spec(), request), request, 0);
    SearchResponse answer = null;
    while (answer == null) {
      Partial part =
          slice.search(steps.query(), ShardSet.of(steps.missing().first()), Shelf.noDeadline());
      answer = steps.add(List.of(Partial.fromBytes(part.toBytes())), 1, 1);
    }
    return answer;
  }

  private static List<String> idsOf(List<Hit> hits) {
    return hits.stream().map(Hit::id).toList();
  }

  private static List<String> pageOf(List<String> all, SearchRequest request, long skipped) {
    return all.stream().skip(request.offset() + skipped).limit(request.limit()).toList();
  }
}
