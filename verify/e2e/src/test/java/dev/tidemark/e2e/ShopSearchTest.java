package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Json;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.MultiSearchResponse;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A shop's page, from a cluster that has the shards on several nodes. */
class ShopSearchTest {
  private final List<Http> nodes = Clusters.shared().urls().stream().map(Http::new).toList();
  private final Cli cli = Cli.of(Clusters.shared());

  @AutoClose private final TidemarkClient client = Clusters.client(Clusters.shared());

  private void create(String name) {
    SetUp.run(
        () ->
            nodes
                .getFirst()
                .put(
                    "/v1/collections/" + name,
                    """
            {"copies": 1, "fields": {"title": "text", "brand": "keyword", "price": "long"}}""")
                .ok());
  }

  private long save(String collection, int from, int to, String title) {
    String lines =
        IntStream.range(from, to)
            .mapToObj(
                n ->
                    "{\"id\":\"p%d\",\"title\":\"%s\",\"brand\":\"b%d\",\"price\":%d}"
                        .formatted(n, title, n % 3, n))
            .collect(Collectors.joining("\n"));
    return client.write(collection, lines.getBytes(UTF_8), UUID.randomUUID().toString());
  }

  @Test
  void everyNodeGivesTheSamePageWithRarityAndSynonyms() {
    create("page");
    save("page", 0, 60, "Grey chair");
    save("page", 60, 63, "Blue <sofa>");
    assertThat(cli.ok("synonyms", "page", "couch, sofa", "--wait")).startsWith("page is settled");
    assertThat(client.admin().synonyms("page")).containsExactly(List.of("couch", "sofa"));

    String page =
        """
        {"searches": [
          {"query": "grey couch", "highlight": true, "select": ["price"], "limit": 2,
           "filter": [{"not": {"field": "brand", "eq": "b0"}}], "stats": ["price"]},
          {"query": "chiar", "facets": ["brand"], "group_by": "brand"}]}""";
    List<JsonNode> answers =
        nodes.stream().map(node -> node.post("/v1/collections/page/searches", page).ok()).toList();
    assertThat(answers).containsOnly(answers.getFirst());
    JsonNode results = answers.getFirst().get("results");
    assertThat(results.at("/0/hits/0/row").toString()).isEqualTo("{\"price\":61}");
    assertThat(results.at("/0/hits/0/highlight/title").asString())
        .isEqualTo("Blue &lt;<mark>sofa</mark>&gt;");
    assertThat(results.at("/0/stats/price").toString()).isEqualTo("{\"min\":1,\"max\":62}");
    assertThat(results.at("/1/matched").asString()).isEqualTo("with_typos");
    assertThat(results.at("/1/hits")).hasSize(3);
    assertThat(cli.ok("search", "page", "-q", "blue couhc", "--highlight", "--stats=price"))
        .containsSubsequence(
            "3 found, allowing for typos", "<mark>sofa</mark>", "price", "60", "62");
  }

  @Test
  void noFlagOfTheCommandIsDropped() {
    create("flags");
    String saved = "--min-change=" + save("flags", 0, 30, "Grey chair");
    Stream<String> ids = IntStream.range(0, 14).mapToObj(n -> "--id=p" + n);
    Stream<String> start =
        Stream.of("search", "flags", saved, "--json", "--request={\"ids\": [\"p20\"]}");
    assertThat(answerOf(Stream.concat(start, ids).toArray()).hits()).hasSize(15);

    SearchResponse page =
        answerOf(
            "search",
            "flags",
            "--json",
            "--query=chair b1",
            "--facet-prefix=brand=b0",
            "--facet-prefix=brand=b1",
            "--facet-prefix=brand=b2",
            "--facet-ranges=price=5",
            "--facet-ranges=price=10,20",
            "--weight=brand=2",
            "--select=brand",
            "--request={\"select\": [\"price\"], \"weights\": {\"title\": 1}}");
    assertThat(page.facets()).hasSize(5);
    assertThat(page.matched()).isEqualTo(SearchResponse.Matched.ALL_WORDS);
    assertThat(page.hits().getFirst().row().tree().propertyNames()).containsOnly("brand", "price");
  }

  private SearchResponse answerOf(Object... command) {
    return Json.read(cli.ok(command).getBytes(UTF_8), SearchResponse.class);
  }

  @Test
  void aHybridSearchMatchesItsWordsAndTheRowsThatAreNearEnough() {
    String fields =
        """
        {"copies": 1, "fields": {"title": "text", "look": {"type": "vector", "dimensions": 2}}}""";
    SetUp.run(() -> nodes.getFirst().put("/v1/collections/hybrid", fields).ok());
    String lines =
        IntStream.range(0, 200)
            .mapToObj(
                n ->
                    "{\"id\":\"p%d\",\"title\":\"%s\",\"look\":[10,%d]}"
                        .formatted(n, n < 197 ? "kettle" : "tent", n))
            .collect(Collectors.joining("\n"));
    long change = client.write("hybrid", lines.getBytes(UTF_8), UUID.randomUUID().toString());

    String request =
        """
        --request={"query": "tent", "vector": {"field": "look", "values": [1, 0]}, "min_change": %d}"""
            .formatted(change);
    assertThat(cli.ok("search", "hybrid", request)).startsWith("21 found");
    assertThat(cli.ok("search", "hybrid", request, "--nearest=5")).startsWith("21 found");
    assertThat(cli.ok("search", "hybrid", request, "--min-similarity=0.7")).startsWith("14 found");
  }

  @Test
  void aPinnedQueryLoosensByTheLiveRowsOfItsOwnVersion() {
    create("loose");
    save("loose", 0, 30, "oak table");
    long change = save("loose", 30, 33, "pine table");
    SearchRequest.Builder request = SearchRequest.builder().query("cable").limit(20).pin(true);
    SearchResponse first = client.search("loose", request.minChange(change).build());
    save("loose", 33, 60, "usb cable");
    Eventually.settled(client, "loose");
    SearchResponse second = client.search("loose", request.cursor(first.cursor()).build());

    assertThat(first.total()).isEqualTo(33);
    assertThat(second.total()).isEqualTo(33);
    assertThat(second.hits()).hasSize(13).doesNotContainAnyElementsOf(first.hits());
    assertThat(client.search("loose", request.cursor(null).pin(false).build()).total())
        .isEqualTo(27);
  }

  @Test
  void theSearchesOfOneCallSeeTheSameWrites() {
    create("mixed");
    CompletableFuture<Void> writing =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 60).forEach(n -> save("mixed", 30 * n, 30 * n + 30, "lamp")));
    MultiSearchRequest page =
        MultiSearchRequest.of(
            IntStream.range(0, 3)
                .mapToObj(n -> List.of(Filter.eq("brand", "b" + n)))
                .map(brand -> SearchRequest.builder().query("lam").filter(brand).build())
                .toList());
    do {
      MultiSearchResponse answer = client.searches("mixed", page);
      assertThat(answer.results().stream().map(SearchResponse::total).distinct()).hasSize(1);
    } while (!writing.isDone());
    writing.join();
  }
}
