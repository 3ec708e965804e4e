package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.RawJson;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.http.TestServer.Response;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.wire.Lines;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HttpServerTest {
  private static final String SEARCH = "POST /v1/collections/shop/search";
  private static final String ROWS = "POST /v1/collections/shop/rows";
  private static final String NOTHING_HELD = "tidemark_http_held_bytes 4096.0";

  private final SampleService service = new SampleService();
  @AutoClose private final TestServer server = new TestServer(service);

  @Test
  void plainCurlWorks() {
    Response response =
        server.send(
            SEARCH, "{\"text\":\"a&b=%zz\"}", "Content-Type: application/x-www-form-urlencoded");
    assertThat(response.json().at("/hits/0/row/price").asDouble()).isEqualTo(12.5);
    assertThat(service.asked).containsExactly(SearchRequest.builder().text("a&b=%zz").build());
  }

  @Test
  void aChunkedBodyArrivesWholeAfterContinue() {
    Response response =
        server.sendRaw(
            ROWS
                + " HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\nIdempotency-Key: k\r\n"
                + "Connection: close\r\n\r\n3\r\none\r\n1\r\n,\r\n3\r\ntwo\r\n0\r\n\r\n");
    assertThat(response.status()).isEqualTo(100);
    assertThat(response.body()).startsWith("HTTP/1.1 200").endsWith("{\"change\":41}");
    assertThat(service.asked).containsExactly("k one,two");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() {
    String three =
        SEARCH
            + " HTTP/1.1\r\n\r\n"
            + "POST /nowhere HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"
            + "HEAD /healthz HTTP/1.1\r\n\r\n";
    Response first = server.sendRaw(three.repeat(30) + TestServer.request(ROWS, "last"));
    assertThat(first.body())
        .matches("(?s)(.*?\"hits\".*?not_found){30}.*\\{\"change\":41}")
        .doesNotContain("alive");
  }

  @Test
  void aWriteCanEndItsConnection() throws IOException {
    var arrivals = new CopyOnWriteArrayList<Arrival>();
    var closing =
        new SampleService() {
          @Override
          public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
            arrivals.add(arrival);
            arrival.caller().closeAfterReply();
            return super.write(collection, rows, arrival);
          }
        };
    String rest = " HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";
    try (var node = new TestServer(closing);
        Socket socket = node.open(ROWS)) {
      socket.getOutputStream().write((rest + ROWS + rest).getBytes(StandardCharsets.UTF_8));
      assertThat(TestServer.read(socket).head()).containsIgnoringCase("connection: close");
      assertThat(arrivals).hasSize(1);
    }
  }

  @Test
  void tooLargeABodyIsRefusedBeforeItIsSent() throws IOException {
    try (Socket socket = server.open(ROWS + " HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n")) {
      assertThat(socket.getInputStream().readNBytes(12))
          .asString(StandardCharsets.UTF_8)
          .isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void aClientThatSendsTooMuchStillGetsToReadWhy() {
    String large = " ".repeat(4 * Limits.MAX_REQUEST_BYTES);
    assertThat(server.send(SEARCH, large).message()).contains("at most 1048576 bytes");
    String chunked =
        SEARCH
            + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n400000\r\n"
            + large
            + "\r\n0\r\n\r\n";
    assertThat(server.sendRaw(chunked).status()).isEqualTo(413);
    assertThat(server.send(ROWS, large).status()).isEqualTo(200);
  }

  @Test
  void aBodyThatIsCutShortSavesNothingAndGivesItsRoomBack() throws Exception {
    try (Socket _ =
        server.open(ROWS + " HTTP/1.1\r\nContent-Length: 1000\r\n\r\n{\"id\":\"a\"}\n")) {
      TestServer.await(() -> !server.send("GET /metrics", "").body().contains(NOTHING_HELD));
    }
    assertThat(
            server
                .sendRaw(ROWS + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\nzz\r\n")
                .status())
        .isEqualTo(400);
    TestServer.await(() -> server.send("GET /metrics", "").body().contains(NOTHING_HELD));
    assertThat(service.asked).noneMatch(String.class::isInstance);
  }

  @Test
  void aReplyThatIsNotTakenHoldsRoomUntilItsConnectionCloses() throws Exception {
    var hit = new Hit("a", 0, new RawJson(Json.write("x".repeat(32 << 20))));
    var large =
        new SampleService() {
          @Override
          public CompletableFuture<byte[]> search(ClientSearch search) {
            return CompletableFuture.completedFuture(
                Json.write(new SearchResponse(1, 1, 1, List.of(hit), Map.of(), null, null)));
          }
        };
    try (var slow = new TestServer(large)) {
      try (Socket socket = slow.open(TestServer.request(SEARCH, ""))) {
        assertThat(socket.getInputStream().read()).isEqualTo('H');
        assertThat(slow.send("GET /metrics", "").body()).containsPattern("held_bytes 3.35\\d+E7");
      }
      TestServer.await(() -> slow.send("GET /metrics", "").body().contains(NOTHING_HELD));
    }
  }

  @Test
  void roomIsBoundedButARequestAloneAlwaysFits() {
    var room = ByteBudget.forRequests(100_000);
    var large = new Body(room, Limits.MAX_WRITE_BYTES, 200_000);
    assertThatThrownBy(() -> new Body(room, Limits.MAX_WRITE_BYTES, 1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    large.release();
    assertThat(room.used()).isZero();
  }

  @Test
  void mistakesAreExplained() {
    assertThat(server.send("GET /v1/collections/shop/search", "").head())
        .contains("405", "allow: POST");
    assertThat(server.send("GET /v2", "").status()).isEqualTo(404);
    assertThat(server.send("GET /v1/collections/..%2F..", "").message())
        .contains("collection name \"../..\"");
    assertThat(server.send("GET /v1/collections/%zz", "").message()).contains("bad escape");
    assertThat(server.send("GET /console/..%2Fopenapi.yaml", "").status()).isEqualTo(404);
    assertThat(server.send("GET /v1/collections/shop/versions/x", "").message())
        .contains("whole number");
    assertThat(server.send(SEARCH + "?min_version=3", "").message()).contains("no query string");
    assertThat(server.send(ROWS, "x", "Content-Encoding: gzip").message())
        .contains("Content-Encoding");
    assertThat(server.send(ROWS, "x", "Idempotency-Key: " + "k".repeat(129)).status())
        .isEqualTo(400);
    assertThat(server.send(SEARCH, "", "X: " + "x".repeat(20_000)).message()).contains("too long");
    assertThat(server.sendRaw("hello\r\n\r\n").status()).isEqualTo(400);
    assertThat(service.asked).isEmpty();
  }

  @Test
  void withoutALeaderCallsAreRetryableAndMetricsStillAnswer() {
    var cutOff =
        new SampleService() {
          @Override
          public <R> CompletableFuture<R> call(Call<R> call) {
            return CompletableFuture.failedFuture(
                new TidemarkException(ErrorCode.UNAVAILABLE, "no leader"));
          }
        };
    try (var alone = new TestServer(cutOff)) {
      Response refused = alone.send("GET /v1/cluster", "");
      assertThat(refused.head()).contains("503", "retry-after: 1");
      assertThat(refused.body())
          .isEqualTo(
              "{\"error\":{\"code\":\"unavailable\",\"message\":\"no leader\",\"retryable\":true}}");
      assertThat(alone.send("GET /metrics", "").body())
          .contains(
              "tidemark_leader_reachable 0.0",
              "tidemark_resident_bytes{use=\"staged\"} 2.0",
              "tidemark_refusals_total{call=\"cluster\",code=\"unavailable\",retryable=\"true\"} 1.0");
    }
  }

  @Test
  void metricsShowWhatIsBlockedAndHoldNoNames() {
    server.send(SEARCH, "");
    assertThat(server.send("GET /metrics", "").body())
        .contains(
            "tidemark_cluster_blocked{cause=\"memory\"} 1.0",
            "tidemark_cluster_lag_seconds 1.5",
            "tidemark_cluster_freshness_seconds_bucket{le=\"0.01\"} 1",
            "tidemark_cluster_freshness_seconds_bucket{le=\"120.0\"} 2",
            "tidemark_resident_heap_bytes 7.0",
            "tidemark_oldest_pin_seconds 2.5",
            "tidemark_http_request_seconds_count{call=\"search\"} 1")
        .doesNotContain("shop");
  }

  @Test
  void collectionsHaveMetricsOfTheirOwnWithinABound() {
    for (int i = 0; i < CollectionMetrics.MAX_NAMES + 3; i++) {
      server.send("POST /v1/collections/c" + i + "/search", "");
    }
    server.send("POST /v1/collections/c0/search", "not JSON");
    assertThat(server.send("GET /metrics/collections", "").body())
        .contains(
            "tidemark_collection_lag_seconds{collection=\"shop\"} 1.5",
            "tidemark_collection_searches_total{collection=\"c0\"} 2.0",
            "tidemark_collection_search_refusals_total{collection=\"c0\"} 1.0",
            "tidemark_collection_searches_total{collection=\"(others)\"} 3.0");
  }

  @Test
  void theAlertsAndTheDashboardUseOnlyRealMetrics() throws IOException {
    String metrics = server.send("GET /metrics", "").body();
    for (String file : List.of("alerts.yaml", "dashboard.json")) {
      String text = Files.readString(Path.of("../../deploy/monitoring", file));
      assertThat(Pattern.compile("tidemark_[a-z_]+[a-z]\\b").matcher(text).results())
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name.group() + "[ {]"));
    }
  }

  @Test
  void damagedRequestsNeverCauseAnInternalErrorOrKeepRoom() throws Exception {
    List<String> valid =
        List.of(
            TestServer.request(
                "PUT /v1/collections/shop/indexes/title", "{}", "Origin: http://127.0.0.1"),
            SEARCH
                + " HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n");
    List<String> damage =
        List.of(
            "",
            "%",
            "%00",
            "/",
            "?",
            ":",
            "[",
            "-1",
            " ",
            "\r\n",
            "é",
            "9".repeat(20),
            "\r\nContent-Length: 3\r\n");
    var random = new SplittableRandom(1);
    for (int round = 0; round < 1_000; round++) {
      var request = new StringBuilder(valid.get(round % 2));
      int at = random.nextInt(request.length());
      request.replace(at, at + random.nextInt(3), damage.get(random.nextInt(damage.size())));
      try (Socket socket = server.open(request.toString())) {
        socket.shutdownOutput();
        assertThat(socket.getInputStream().readAllBytes())
            .asString(StandardCharsets.UTF_8)
            .as(request.toString())
            .doesNotContain("HTTP/1.1 5");
      }
    }
    TestServer.await(() -> server.send("GET /metrics", "").body().contains(NOTHING_HELD));
  }

  @Test
  void aCallThatTakesNoKeysRefusesAny() {
    try (var own = new TestServer(new SampleService())) {
      for (String call :
          List.of(
              "DELETE /v1/collections/shop",
              "DELETE /v1/collections/shop/drafts/next",
              "DELETE /v1/nodes/n1",
              "PUT /v1/nodes/n1/drain")) {
        assertThat(own.send(call, "{\"filter\": []}").status()).as(call).isEqualTo(400);
        assertThat(own.send(call, "{}").status()).as(call).isEqualTo(200);
      }
    }
  }

  @Test
  void aFenceNamesAKeyAsItsHeaderDid() {
    var keys = new CopyOnWriteArrayList<String>();
    var noting =
        new SampleService() {
          @Override
          public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
            keys.add(arrival.key());
            return CompletableFuture.completedFuture(1L);
          }

          @Override
          public <R> CompletableFuture<R> call(Call<R> call) {
            keys.addAll(((Call.Fence) call).keys());
            return super.call(call);
          }
        };
    try (var own = new TestServer(noting)) {
      own.send("POST /v1/collections/shop/rows", "x", "Idempotency-Key:  order 7 ");
      own.send("POST /v1/collections/shop/fence", "{\"keys\": [\" order 7 \"]}");
    }
    assertThat(keys)
        .isEqualTo(Stream.concat(Stream.of("order 7"), Fences.ofCaller("order 7")).toList());
  }
}
