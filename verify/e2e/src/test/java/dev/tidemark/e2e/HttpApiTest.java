package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalProcess;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The HTTP interface as a user with curl meets it. */
class HttpApiTest {
  private static final String DEFINITION =
      """
      {"shards": 16, "copies": 2, "fields": {"title": "text", "brand": "keyword",
       "price": "double", "rev": "long", "in_stock": "boolean"}}""";
  private static final String ROWS =
      """
      {"id": "a", "title": "Oak table", "brand": "Elm", "price": 12.5, "in_stock": true}
      {"id": "b", "title": "Oak dining table", "brand": "Elm", "price": 12.5}
      {"id": "c", "title": "Oak tables", "brand": "Ash", "price": 95}
      {"id": "d", "title": "Oak table"}
      {"id": "e", "title": "Pine chair", "brand": "Ash", "price": 5, "rev": 9007199254740993}
      """;
  private static final String FIXED = "/v1/collections/api";

  private static List<Http> nodes;
  private static Http http;
  private static JsonNode saved;

  @BeforeAll
  static void load() {
    nodes = Clusters.shared().urls().stream().map(Http::new).toList();
    http = nodes.getFirst();
    saved = http.get(create("api")).ok().required("saved");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                                                                    | 5 | a b c d e
          {"text": "TABLE oak"}                                                 | 3 | a d b
          {"text": "oak chair"}                                                 | 0 | ''
          {"filter": [{"field": "price", "gte": 10, "lte": 95}]}                | 3 | a b c
          {"text": "oak", "filter": [{"field": "brand", "in": ["Ash", "Yew"]}]} | 1 | c
          {"filter": [{"field": "in_stock", "in": [true]}]}                     | 1 | a
          {"filter": [{"field": "rev", "gt": 9007199254740992}]}                | 1 | e
          {"sort": [{"field": "price", "order": "asc"}]}                        | 5 | e a b c d
          {"sort": [{"field": "price", "order": "desc"}], "limit": 1000}        | 5 | c a b e d
          {"limit": 2}                                                          | 5 | a b
          {"ids": ["e", "zz", "b"]}                                             | 2 | b e
          """)
  void everyNodeGivesTheSameRightAnswer(String search, long total, String ids) {
    for (Http node : nodes) {
      JsonNode answer = node.post(FIXED + "/search", search).ok();
      assertThat(answer.path("total").asLong()).isEqualTo(total);
      assertThat(ids(answer)).isEqualTo(ids);
    }
  }

  @Test
  void anAnswerHasItsRowsAndFacets() {
    JsonNode answer =
        http.post(FIXED + "/search", "{\"facets\": [\"brand\"], \"text\": \"oak\"}").ok();
    assertThat(answer.at("/hits/0/row").toString())
        .isEqualTo("{\"title\":\"Oak table\",\"brand\":\"Elm\",\"price\":12.5,\"in_stock\":true}");
    assertThat(answer.at("/hits/0/score").asDouble()).isPositive();
    assertThat(answer.at("/facets/brand").toString())
        .isEqualTo("[{\"value\":\"Elm\",\"count\":2},{\"value\":\"Ash\",\"count\":1}]");
  }

  @Test
  void aRowReplacesTheWholeRowAndTheLastLineWins() {
    String path = create("api-replace");
    JsonNode answer =
        writeAndRead(
            path,
            """
            {"id": "a", "_delete": true}
            {"id": "a", "rev": 2}
            {"id": "b", "rev": 2}
            {"id": "b", "_delete": true}
            """);
    assertThat(ids(answer)).isEqualTo("a c d e");
    assertThat(answer.at("/hits/0/row").toString()).isEqualTo("{\"rev\":2}");
  }

  @Test
  void aNumberedKeyIsRememberedUntilItsWriterHasGoneOn() {
    String rows = create("api-numbers") + "/rows";
    BiFunction<Http, String, Http.Reply> write =
        (node, numbers) ->
            node.post(
                rows, "{\"id\": \"x\"}", "Idempotency-Key", "tidemark-seq:w:" + numbers + ":u");
    JsonNode second = write.apply(http, "1:0").ok();
    JsonNode overtaken = write.apply(http, "0:0").ok();
    assertThat(write.apply(http, "0:0").ok()).isEqualTo(overtaken).isNotEqualTo(second);

    write.apply(http, "2:1").ok();

    for (Http node : nodes) {
      assertThat(write.apply(node, "0:0").json().at("/error/code").asString())
          .isEqualTo("forgotten");
      assertThat(write.apply(node, "1:0").ok()).isEqualTo(second);
    }
  }

  @Test
  void aRetryWithItsKeyIsTheSameChange() {
    String rows = create("api-keys") + "/rows";
    JsonNode first = http.post(rows, "{\"id\": \"x\"}", "Idempotency-Key", "k").ok();
    for (Http node : nodes) {
      assertThat(node.post(rows, "{\"id\": \"x\"}", "Idempotency-Key", "k").ok()).isEqualTo(first);
      assertThat(node.post(rows, "{\"id\": \"y\"}", "Idempotency-Key", "k").status())
          .isEqualTo(409);
    }
    assertThat(http.get("/v1/collections/api-keys").ok().path("saved"))
        .isEqualTo(first.path("change"));
  }

  @Test
  void aVersionSeenOnOneNodeIsNeverMissedOnAnother() {
    String path = create("api-monotonic");
    for (int i = 0; i < 30; i++) {
      long seen = writeAndRead(path, "{\"id\": \"r" + i + "\"}").path("version").asLong();
      JsonNode answer = nodes.get(i % nodes.size()).post(path + "/search", "{}").ok();
      assertThat(answer.path("version").asLong()).isGreaterThanOrEqualTo(seen);
      assertThat(answer.path("total").asLong()).isEqualTo(6 + i);
    }
  }

  @Test
  void plainCursorsSeeNewRowsAndPinnedOnesDoNot() {
    String path = create("api-pages");
    JsonNode plain = http.post(path + "/search", "{\"limit\": 3}").ok();
    JsonNode pinned = http.post(path + "/search", "{\"limit\": 3, \"pin\": true}").ok();
    writeAndRead(path, "{\"id\": \"d\", \"_delete\": true}\n{\"id\": \"f\"}");

    String page = "{\"limit\": 3, \"pin\": %s, \"cursor\": %s}";
    for (Http node : nodes) {
      assertThat(ids(node.post(path + "/search", page.formatted(false, plain.path("cursor"))).ok()))
          .isEqualTo("e f");
    }
    JsonNode rest =
        nodes.getLast().post(path + "/search", page.formatted(true, pinned.path("cursor"))).ok();
    assertThat(ids(rest)).isEqualTo("d e");
    assertThat(rest.path("version")).isEqualTo(pinned.path("version"));
  }

  @Test
  void findsTheNearestVectorsThatPassTheFilter() {
    String path = "/v1/collections/api-vectors";
    http.put(
            path,
            "{\"fields\": {\"n\": \"long\", \"v\": {\"type\": \"vector\", \"dimensions\": 2}}}")
        .ok();
    writeAndRead(
        path,
        IntStream.range(0, 20)
            .mapToObj(n -> "{\"id\": \"r%d\", \"n\": %d, \"v\": [10, %d]}\n".formatted(n, n, n))
            .collect(Collectors.joining()));
    String search =
        """
        {"vector": {"field": "v", "values": [1, 0]}, "filter": [{"field": "n", "gte": 9}], "limit": 3}""";
    assertThat(ids(http.post(path + "/search", search).ok())).isEqualTo("r9 r10 r11");
  }

  @Test
  void aCompactionReplacesEverySegmentAndASwapChangesWhatMatches() {
    String path = create("api-roll");
    Set<String> before = objects(settledListing(path));
    http.post(path + "/compact", "{}").ok();
    assertThat(objects(settledListing(path))).isNotEmpty().doesNotContainAnyElementsOf(before);

    http.put(path + "/indexes/title", "{\"analyzer\": \"english\"}").ok();
    JsonNode listing = settledListing(path);
    JsonNode answer = http.post(path + "/search", "{\"text\": \"tables\", \"explain\": true}").ok();
    assertThat(answer.path("total").asLong()).isEqualTo(4);
    assertThat(objects(answer.path("explain"))).isEqualTo(objects(listing));
    assertThat(listing.findValuesAsString("analyzer")).containsOnly("english");
  }

  @Test
  void reportsOnItself() {
    for (Http node : nodes) {
      assertThat(node.get("/v1/cluster").ok().path("leader").asString()).matches("c[123]");
      JsonNode listed = node.get("/v1/nodes").ok().path("nodes");
      assertThat(listed.findValuesAsString("id")).containsExactlyInAnyOrder("n1", "n2", "n3");
      assertThat(listed.get(0).path("budget_bytes").asLong()).isEqualTo(64 << 20);
      assertThat(listed.get(0).propertyNames())
          .contains("resident_bytes", "superseded_bytes", "failed_frees");
      assertThat(node.get(FIXED).ok().propertyNames())
          .contains("current", "next", "saved", "state", "blocked");
      assertThat(node.get("/").body()).contains("<title>Tidemark");
    }
    for (LocalProcess process : Clusters.shared().processes()) {
      var probe = new Http(process.url());
      assertThat(probe.get("/healthz").status()).isEqualTo(200);
      assertThat(probe.get("/metrics").body()).contains("# TYPE tidemark_");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST | api/search        | {"limit": -1}                                  | 400 | limit
          POST | api/search        | {"txet": "oak"}                                | 400 | txet
          POST | api/search        | {"sort": [{"field": "colour"}]}                | 400 | colour
          POST | api/search        | {"filter": [{"field": "price", "gte": "low"}]} | 400 | price
          POST | api/search        | {"cursor": "nonsense"}                         | 400 | cursor
          POST | api/search        | {"text":                                       | 400 | JSON
          POST | api/rows          | {"id": "z"}~{"id": "y", "price": "low"}        | 400 | line 2
          POST | api/rows          | {"id": "z"}~{"title": "no id"}                 | 400 | line 2
          POST | api/rows          | ''                                             | 400 | no rows
          PUT  | api/indexes/title | {"analyzer": "klingon"}                        | 400 | klingon
          PUT  | api/indexes/price | {"analyzer": "english"}                        | 400 | price
          PUT  | api               | {"shards": 3, "fields": {"title": "text"}}     | 409 | api
          PUT  | other             | {"fields": {"title": "blob"}}                  | 400 | title
          GET  | api/versions/9999 | ''                                             | 404 | 9999
          GET  | absent            | ''                                             | 404 | absent
          POST | absent/search     | {}                                             | 404 | absent
          POST | absent/rows       | {"id": "z"}                                    | 404 | absent
          """)
  void aBadRequestIsNamedAndSavesNothing(
      String method, String path, String body, int status, String named) {
    for (Http node : nodes) {
      Http.Reply reply = node.call(method, "/v1/collections/" + path, body.replace('~', '\n'));
      assertThat(reply.status()).as(reply.body()).isEqualTo(status);
      assertThat(reply.json().at("/error/message").asString()).contains(named);
      assertThat(reply.json().at("/error/retryable").booleanValue()).isFalse();
    }
    assertThat(http.get(FIXED).ok().path("saved")).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(strings = {"min_version", "min_change"})
  void aSearchFromTheFutureIsRefusedAsRetryable(String key) {
    Http.Reply reply =
        http.post(FIXED + "/search", "{\"" + key + "\": 999999, \"timeout_ms\": 200}");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.headers().firstValue("Retry-After")).isPresent();
    assertThat(reply.json().at("/error/retryable").booleanValue()).isTrue();
  }

  @Test
  void hitsCanBeSortedByIdInsteadOfScore() {
    String path = "/v1/collections/by-id";
    SetUp.run(() -> http.put(path, "{\"fields\": {\"title\": \"text\"}}").ok());
    writeAndRead(
        path,
        "{\"id\": \"a\", \"title\": \"long oak table\"}\n{\"id\": \"b\", \"title\": \"oak\"}");
    String search = "{\"text\": \"oak\", \"sort\": [{\"field\": \"id\", \"order\": \"%s\"}]}";
    assertThat(http.post(path + "/search", search.formatted("asc")).ok().findValuesAsString("id"))
        .containsExactly("a", "b");
    assertThat(http.post(path + "/search", search.formatted("desc")).status()).isEqualTo(400);
  }

  @Test
  void aCollectionWithMoreCopiesThanNodesSaysSo() {
    JsonNode status = http.put("/v1/collections/crowded", "{\"copies\": 16, \"fields\": {}}").ok();
    assertThat(status.findValuesAsString("message"))
        .contains("each shard should have 16 copies, and the average is " + nodes.size());
  }

  private static String create(String name) {
    String path = "/v1/collections/" + name;
    SetUp.run(() -> http.put(path, DEFINITION).ok());
    assertThat(http.post(path + "/search", "{}").ok().path("total").asLong()).isZero();
    writeAndRead(path, ROWS);
    return path;
  }

  private static JsonNode writeAndRead(String path, String rows) {
    long change = nodes.getLast().post(path + "/rows", rows).ok().path("change").asLong();
    JsonNode answer =
        http.post(path + "/search", "{\"timeout_ms\": 10000, \"min_change\": " + change + "}").ok();
    assertThat(answer.path("through").asLong()).isEqualTo(change);
    return answer;
  }

  private static JsonNode settledListing(String path) {
    Eventually.holds(
        () -> assertThat(http.get(path).ok().path("state").asString()).isEqualTo("settled"));
    return http.get(path + "/versions/" + http.get(path).ok().at("/current/version")).ok();
  }

  private static Set<String> objects(JsonNode listing) {
    return Set.copyOf(listing.findValuesAsString("object"));
  }

  private static String ids(JsonNode answer) {
    return answer
        .path("hits")
        .valueStream()
        .map(hit -> hit.path("id").asString())
        .collect(Collectors.joining(" "));
  }
}
