package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Facet;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.ShardView;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Only the limits on a merged answer refuse a search for good, however large its parts are. */
class LargeAnswersTest {
  private static final int ROWS = 120;

  /** So many rows of 500 KB just fit on a page. */
  private static final int PAGE = 16;

  @AutoClose private static LocalCluster cluster;
  @AutoClose private static TidemarkClient client;

  @BeforeAll
  static void spreadLargeRowsOverFourNodes() {
    cluster = Clusters.named("large-answers").nodes(4).start();
    client = Clusters.client(cluster);
    String definition =
        """
        {"copies": 1, "shards": 4, "expected_bytes": 200000000, "fields": {"title": "text",
         "brand": "keyword", "price": "double", "look": {"type": "vector", "dimensions": 2}}}""";
    new Http(cluster.url()).put("/v1/collections/shop", definition).ok();
    for (int from = 0; from < ROWS; from += 20) {
      String lines =
          IntStream.range(from, from + 20)
              .mapToObj(
                  n ->
                      "{\"id\":\"p%03d\",\"title\":\"oak%s\",\"brand\":\"b%d\",\"look\":[10,%d]}"
                          .formatted(n, ".".repeat(500_000), n / 2, n))
              .collect(joining("\n"));
      client.write("shop", lines.getBytes(UTF_8), "from " + from);
    }
    assertThat(client.search("shop", search().limit(0).explain(true).build()).explain())
        .map(ShardView::node)
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  private static SearchRequest.Builder search() {
    return SearchRequest.builder().timeoutMs(10_000);
  }

  private static List<SearchResponse> repeated(int times, SearchRequest search) {
    var call = MultiSearchRequest.of(Collections.nCopies(times, search)).withTimeoutMs(10_000);
    return client.searches("shop", call).results();
  }

  @Test
  void pagesAreAnsweredThoughTheirPartsPassWhatANodeHolds() {
    SearchRequest page = search().limit(PAGE).build();
    SearchResponse alone = client.search("shop", page);
    for (int times : new int[] {2, 3}) {
      assertThat(repeated(times, page))
          .map(each -> each.hits().equals(alone.hits()) && each.total() == ROWS)
          .isEqualTo(Collections.nCopies(times, true));
    }
  }

  @Test
  void aHybridSearchCountsOnlyTheRowsOfItsPage() {
    SearchRequest.Builder hybrid =
        search().query("oak").vector(new VectorQuery("look", new float[] {1, 0}, 0));
    assertThat(client.search("shop", hybrid.limit(2).groupBy("brand").build()).hits())
        .map(hit -> hit.id() + " " + hit.row().tree().get("brand").asString())
        .containsExactly("p000 b0", "p002 b1");
    assertThatThrownBy(() -> client.search("shop", hybrid.limit(PAGE + 1).build()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
  }

  @Test
  void answersThatPassTheLimitTogetherAreRefused() {
    assertThatThrownBy(() -> repeated(5, search().limit(PAGE).build()))
        .hasMessageContaining("their answers take over");
  }

  @Test
  void aRangesLabelIsAboutAsLongAsItsBounds() {
    Facet ranges = Facet.of("price").withRanges(List.of(1e-300, 0.5, 1e6, 17e300));
    assertThat(
            client
                .search("shop", search().limit(0).facetsBy(List.of(ranges)).build())
                .facets()
                .get("price"))
        .map(each -> each.value().toString())
        .containsExactly(
            "..1E-300", "1E-300..0.5", "0.5..1000000", "1000000..1.7E+301", "1.7E+301..");
  }
}
