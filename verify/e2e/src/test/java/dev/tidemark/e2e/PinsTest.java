package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A pinned cursor among the other features, on a cluster that has the shards on several nodes. */
class PinsTest {
  private static final String NAME = "pinned";

  private final Http http = new Http(Clusters.shared().urls().getFirst());
  private final Cli cli = Cli.of(Clusters.shared());

  @AutoClose private final TidemarkClient client = Clusters.client(Clusters.shared());

  private long save(int from, int to, String fields) {
    String lines =
        IntStream.range(from, to)
            .mapToObj(n -> "{\"id\":\"p%d\",%s}".formatted(n, fields.formatted(n)))
            .collect(Collectors.joining("\n"));
    return client.write(NAME, lines.getBytes(UTF_8), UUID.randomUUID().toString());
  }

  @Test
  void anExportKeepsItsPatchedRowsAndSynonymsThroughACompactionAndAPublishUntilTheDrop() {
    String path = "/v1/collections/" + NAME;
    SetUp.run(
        () ->
            http.put(
                    path, "{\"copies\": 1, \"fields\": {\"title\": \"text\", \"price\": \"long\"}}")
                .ok());
    save(0, 600, "\"title\":\"sofa\",\"price\":%d");
    cli.ok("synonyms", NAME, "couch, sofa", "--wait");
    save(100, 110, "\"_delete\":true");
    save(220, 240, "\"_patch\":true,\"title\":\"sofa bed\"");
    save(300, 600, "\"_patch\":true,\"price\":1%d");
    long change = save(200, 230, "\"_patch\":true,\"price\":-%d");
    SearchRequest.Builder export =
        SearchRequest.builder()
            .query("couch ")
            .sort(List.of(new Sort("price", Sort.Order.DESC)))
            .facets(List.of("price"))
            .minChange(change);
    SearchResponse whole = client.search(NAME, export.limit(1000).build());
    SearchResponse page = client.search(NAME, export.limit(100).pin(true).build());
    String second = page.cursor();

    save(0, 600, "\"title\":\"chair\",\"price\":%d");
    cli.ok("synonyms", NAME, "tv, telly", "--replace");
    cli.ok("compact", NAME, "--wait");
    cli.ok("draft", NAME + "/next", "--shards", "3");
    cli.ok("publish", NAME + "/next");

    var hits = new ArrayList<>(page.hits());
    for (int left = 4; left > 0; left--) {
      page = client.search(NAME, export.cursor(page.cursor()).build());
      assertThat(page.facets()).isEqualTo(whole.facets());
      hits.addAll(page.hits());
    }
    assertThat(hits)
        .extracting(Hit::row)
        .isEqualTo(whole.hits().stream().limit(500).map(Hit::row).toList());

    cli.ok("drop", NAME);
    Eventually.holds(
        () ->
            assertThatThrownBy(() -> client.search(NAME, export.cursor(second).build()))
                .isInstanceOfSatisfying(
                    TidemarkException.class,
                    e -> assertThat(e.code()).isIn(ErrorCode.CURSOR_EXPIRED, ErrorCode.NOT_FOUND)));
  }

  @Test
  void theLastPageCanBeFetchedAgainUntilTheDrop() throws InterruptedException {
    SearchRequest last = secondOfTwoPages("pinned-last");
    SearchResponse page = client.search("pinned-last", last);
    assertThat(page.cursor()).isNull();

    Thread.sleep(2_500); // The pin ends a second after its last page.
    assertThat(client.search("pinned-last", last)).isEqualTo(page);

    cli.ok("drop", "pinned-last");
    assertThatThrownBy(() -> client.search("pinned-last", last))
        .isInstanceOfSatisfying(
            TidemarkException.class,
            e -> assertThat(e.code()).isIn(ErrorCode.CURSOR_EXPIRED, ErrorCode.NOT_FOUND));
  }

  @Test
  void aCursorOfANodeThatIsGoneHasExpired() {
    SearchRequest next = secondOfTwoPages("pinned-gone");
    String[] parts = next.cursor().split("\\.", -1);
    parts[1] = Base64.getUrlEncoder().withoutPadding().encodeToString("gone".getBytes(UTF_8));
    SearchRequest orphan = next.toBuilder().cursor(String.join(".", parts)).build();

    assertThatThrownBy(() -> client.search("pinned-gone", orphan))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CURSOR_EXPIRED);
    cli.ok("drop", "pinned-gone");
  }

  private SearchRequest secondOfTwoPages(String name) {
    cli.ok("create", name, "--field=price:long", "--shards=1");
    byte[] rows = "{\"id\":\"a\"}\n{\"id\":\"b\"}\n{\"id\":\"c\"}".getBytes(UTF_8);
    SearchRequest.Builder search =
        SearchRequest.builder().pin(true).limit(2).minChange(client.write(name, rows, "rows"));
    search.timeoutMs(30_000);
    return search.cursor(client.search(name, search.build()).cursor()).build();
  }
}
