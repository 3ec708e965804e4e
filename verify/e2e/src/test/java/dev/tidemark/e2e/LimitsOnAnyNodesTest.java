package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.ShardView;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A search at the documented limits gets the same answer from three nodes and, once they are
 * drained, from a larger one. The nodes have the heap that the manual gives, and none runs out of
 * it.
 */
@Tag("slow")
class LimitsOnAnyNodesTest {
  private static final String PATH = "/v1/collections/deep";
  private static final int ROWS = Limits.MAX_OFFSET + Limits.MAX_HITS;

  /** So many of each row's name together are just within what a query may search. */
  private static final int NAME_BYTES = Limits.MAX_SEARCHED_KEYWORD_BYTES / ROWS;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> words = list(500, _ -> letters(15));

  @AutoClose
  private final LocalCluster cluster =
      Clusters.named("limits-on-any-nodes")
          .nodes(3)
          .memory(100 << 20)
          .jvmFlags(Role.NODE, "-XX:MaxRAM=700m", Clusters.OPTIMISING)
          .start();

  @AutoClose private final TidemarkClient client = Clusters.client(cluster);
  private final Http http = new Http(cluster.url());

  @Test
  void eachGetsTheSameAnswerOnThreeAndOnOne() {
    fill();
    Map<String, Map<String, Object>> searches = searches();
    assertThat(servingNodes()).hasSizeGreaterThan(1);
    Map<String, JsonNode> onThree = answersTo(searches);

    List<String> small = cluster.nodes().stream().map(LocalProcess::id).toList();
    cluster.addNode(400 << 20);
    small.forEach(client.admin()::drain);
    Eventually.holds(() -> assertThat(servingNodes()).hasSize(1));
    answersTo(searches)
        .forEach((name, answer) -> assertThat(answer.equals(onThree.get(name))).as(name).isTrue());
    assertThat(cluster.nodes()).allMatch(LocalProcess::isAlive, "alive");
  }

  private void fill() {
    SetUp.run(
        () ->
            http.put(
                    PATH,
                    """
            {"copies": 1, "shards": 6, "expected_bytes": 180000000, "fields": {"title": "text",
             "name": "keyword", "brand": "keyword", "price": "long",
             "look": {"type": "vector", "dimensions": 4096}}}""")
                .ok());
    for (int from = 0; from < ROWS; from += 2_200) {
      String lines = IntStream.range(from, from + 2_200).mapToObj(this::row).collect(joining("\n"));
      client.write("deep", lines.getBytes(UTF_8), "from " + from);
    }
    Eventually.settled(client, "deep");
  }

  private String row(int n) {
    var row = new HashMap<String, Object>();
    row.put("id", idOf(n));
    row.put("title", someWords(8));
    row.put("name", (someWords(NAME_BYTES / 16) + " " + letters(16)).substring(0, NAME_BYTES));
    row.put("brand", letters(4));
    row.put("price", random.nextInt(2_000));
    if (n % 100 == 0) {
      row.put("look", vector());
    }
    return json(row);
  }

  private Map<String, Map<String, Object>> searches() {
    Map<String, Object> deepest = Map.of("offset", Limits.MAX_OFFSET, "limit", Limits.MAX_HITS);
    Map<String, Object> near =
        Map.of("field", "look", "values", vector(), "candidates", Limits.MAX_CANDIDATES);
    List<String> ids = list(Limits.MAX_IDS, n -> idOf(7 * n));
    List<Object> byName = list(Limits.MAX_SORTS, _ -> Map.of("field", "name"));
    String typed = someWords(Limits.MAX_QUERY_WORDS);
    var all = new TreeMap<String, Map<String, Object>>();
    all.put("the deepest page", deepest);
    all.put("by long keywords", with(deepest, "sort", byName));
    all.put("of groups", with(deepest, "group_by", "brand"));
    all.put("of long groups", with(deepest, "group_by", "name"));
    all.put("promoting", with(with(deepest, "promote", ids), "sort", byName));
    all.put("the most ids", Map.of("ids", ids, "limit", Limits.MAX_HITS));
    all.put("the most words", Map.of("query", typed, "highlight", true, "limit", Limits.MAX_HITS));
    all.put("the most keywords", Map.of("query", typed, "weights", Map.of("name", 1)));
    all.put("the most phrases", Map.of("without", list(Limits.MAX_PHRASES, words::get)));
    all.put("the most values", Map.of("facets", List.of("brand"), "facet_size", 10_000));
    all.put("the most ranges", Map.of("facets", List.of(ranges())));
    all.put("the most filters", Map.of("filter", List.of(Map.of("any", manyFilters()))));
    all.put("the most boosts", with(deepest, "boost", list(Limits.MAX_BOOSTS, this::boost)));
    all.put("the longest vector", Map.of("vector", near, "limit", Limits.MAX_HITS));
    all.put("hybrid", Map.of("query", typed, "vector", with(near, "nearest", Limits.MAX_HITS)));
    all.put("refused rows", with(deepest, "select", List.of("name")));
    all.put("refused groups", with(with(deepest, "group_by", "name"), "sort", byName));
    all.put("refused values", Map.of("facets", List.of("name")));
    return all;
  }

  /** First all at once and with little time, where each is answered rightly or to be retried. */
  private Map<String, JsonNode> answersTo(Map<String, Map<String, Object>> searches) {
    var hurried = new HashMap<String, CompletableFuture<JsonNode>>();
    searches.forEach(
        (name, search) ->
            hurried.put(
                name,
                CompletableFuture.supplyAsync(() -> ask(search, 500), Thread::startVirtualThread)));
    hurried.values().forEach(CompletableFuture::join);
    var answers = new TreeMap<String, JsonNode>();
    searches.forEach(
        (name, search) -> {
          Eventually.holds(
              () -> {
                answers.put(name, ask(search, Limits.MAX_TIMEOUT_MS));
                assertThat(isToBeRetried(answers.get(name))).as(name).isFalse();
              });
          JsonNode answer = answers.get(name);
          JsonNode early = hurried.get(name).join();
          assertThat(answer.path("code").asString(""))
              .as(name)
              .isEqualTo(name.startsWith("refused") ? "too_large" : "");
          assertThat(answer.has("code") || !answer.path("hits").isEmpty()).as(name).isTrue();
          assertThat(isToBeRetried(early) || early.equals(answer)).as(name).isTrue();
        });
    return answers;
  }

  private static boolean isToBeRetried(JsonNode answer) {
    return answer.path("retryable").asBoolean(false);
  }

  /**
   * The answer without its version, or the error without its words. A new summary may shift a
   * query's scores at any time, so its hits are compared in order of price and without them.
   */
  private JsonNode ask(Map<String, Object> search, int timeoutMs) {
    var body = new HashMap<>(with(search, "timeout_ms", timeoutMs));
    body.putIfAbsent("select", List.of("price"));
    if (search.containsKey("query")) {
      body.put("sort", List.of(Map.of("field", "price")));
    }
    JsonNode reply = http.post(PATH + "/search", json(body)).json();
    if (search.containsKey("query")) {
      reply.path("hits").forEach(hit -> ((ObjectNode) hit).remove("score"));
    }
    return reply.has("error")
        ? ((ObjectNode) reply.get("error")).retain("code", "retryable")
        : ((ObjectNode) reply).without("version");
  }

  private List<String> servingNodes() {
    SearchRequest explained = SearchRequest.builder().limit(0).explain(true).build();
    return client.search("deep", explained).explain().stream()
        .map(ShardView::node)
        .distinct()
        .toList();
  }

  private static Map<String, Object> ranges() {
    return Map.of("field", "price", "ranges", list(Limits.MAX_FACET_BOUNDS, n -> 2 * n));
  }

  private List<Object> manyFilters() {
    return list(
        Limits.MAX_FILTERS - 1,
        _ -> Map.of("field", "brand", "in", list(Limits.MAX_IN_VALUES, _ -> letters(4))));
  }

  private Map<String, Object> boost(int n) {
    return Map.of("filter", List.of(Map.of("field", "price", "gt", 60 * n)), "weight", n - 16);
  }

  private static Map<String, Object> with(Map<String, Object> search, String key, Object value) {
    var more = new HashMap<>(search);
    more.put(key, value);
    return more;
  }

  private static String idOf(int n) {
    return ("%0" + Limits.MAX_ID_BYTES + "d").formatted(n);
  }

  private List<Integer> vector() {
    return list(Limits.MAX_DIMENSIONS, _ -> random.nextInt(1, 10));
  }

  private String someWords(int count) {
    return String.join(" ", list(count, _ -> words.get(random.nextInt(words.size()))));
  }

  private String letters(int count) {
    return random.ints(count, 'a', 'z' + 1).mapToObj(Character::toString).collect(joining());
  }

  private static <T> List<T> list(int size, IntFunction<T> each) {
    return IntStream.range(0, size).mapToObj(each).toList();
  }

  private static String json(Object value) {
    return new String(Json.write(value), UTF_8);
  }
}
