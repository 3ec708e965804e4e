package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.status.Wait;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecurityTest {
  @TempDir Path dir;

  private final SampleService service = new SampleService();

  private String issue(String name, AccessLevel role, String scope, int rate) throws IOException {
    return "Authorization: Bearer "
        + TokenFile.issue(dir.resolve("tokens.json"), new Grant(name, role, List.of(scope), rate));
  }

  private TestServer withTokens() {
    return new TestServer(service, dir.resolve("tokens.json"), WireOptions.DEFAULT);
  }

  /** The names of the calls that get past authentication. */
  private List<String> allowedCalls(TestServer server, String... headers) {
    return new Endpoints(service, new Metrics(service))
        .all().stream()
            .filter(
                endpoint -> {
                  String path = String.join("/", endpoint.path()).replaceAll("\\{\\w+}", "shop");
                  int status = server.send(endpoint.method() + " " + path, "", headers).status();
                  return status != 401 && status != 403;
                })
            .map(Endpoint::name)
            .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      MONITOR | *     | status version trace synonyms collections usage drafts draft_status checkpoints cluster upgrade_status slow_changes nodes stoppable metrics collection_metrics
      MONITOR | shop  | status version trace synonyms collections usage drafts draft_status checkpoints
      SEARCH  | *     | status version trace synonyms collections usage drafts draft_status checkpoints search searches query draft_search draft_searches draft_query
      WRITE   | sh*   | status version trace synonyms collections usage drafts draft_status checkpoints search searches query draft_search draft_searches draft_query write delete_rows fence submit build_rules pieces create_draft discard_draft publish draft_write draft_delete_rows draft_submit draft_build_rules draft_pieces
      ADMIN   | shop  | status version trace synonyms collections usage drafts draft_status checkpoints search searches query draft_search draft_searches draft_query write delete_rows fence submit build_rules pieces create_draft discard_draft publish draft_write draft_delete_rows draft_submit draft_build_rules draft_pieces create drop set_copies set_quota set_residency set_synonyms add_synonyms add_field draft_add_field set_index compact set_checkpoint delete_checkpoint rollback
      ADMIN   | sho   | collections usage
      ADMIN   | shops*| collections usage
      """)
  void aTokenAllowsExactlyItsRoleAndScope(AccessLevel role, String scope, String calls)
      throws IOException {
    String token = issue("a", role, scope, 0);
    try (TestServer server = withTokens()) {
      List<String> open = allowedCalls(server);
      assertThat(open).containsExactly("health", "ready", "openapi", "console", "console_file");
      assertThat(allowedCalls(server, token + "x")).isEqualTo(open);
      assertThat(allowedCalls(server, token))
          .filteredOn(call -> !open.contains(call))
          .containsExactlyInAnyOrder(calls.split(" "));
    }
  }

  @Test
  void onlyAnAdminChangesADefinitionThroughADraft() throws IOException {
    String token = issue("a", AccessLevel.WRITE, "shop", 0);
    try (TestServer server = withTokens()) {
      String draft = "/v1/collections/shop/drafts/d";
      assertThat(
              server.send("PUT " + draft, "{\"from\": \"empty\", \"shards\": 4}", token).status())
          .isEqualTo(403);
      server.send("POST " + draft + "/publish", "{}", token);
      assertThat(service.asked)
          .containsExactly(new Call.Publish("shop", "shop/d", null, null, false, false));
    }
  }

  @Test
  void theListShowsOnlyATokensOwnCollections() throws IOException {
    String token = issue("a", AccessLevel.SEARCH, "other", 0);
    try (TestServer server = withTokens()) {
      assertThat(server.send("GET /v1/collections", "", token).body())
          .contains("other")
          .doesNotContain("shop");
    }
  }

  @Test
  void tokensAreKeptHashedAndChangeWithoutARestart() throws Exception {
    String old = issue("old", AccessLevel.ADMIN, "*", 0);
    try (TestServer server = withTokens()) {
      String fresh = issue("new", AccessLevel.ADMIN, "*", 0);
      assertThat(Files.readString(dir.resolve("tokens.json")))
          .doesNotContain(fresh.substring(fresh.length() - 20));
      TokenFile.revoke(dir.resolve("tokens.json"), "old");
      TestServer.await(() -> server.send("GET /v1/nodes", "", old).status() == 401);
      assertThat(allowedCalls(server, fresh))
          .hasSameSizeAs(new Endpoints(service, new Metrics(service)).all());
    }
  }

  @Test
  void noTokenIsTakenWhileTheFileCannotBeOpened() throws Exception {
    String token = issue("old", AccessLevel.ADMIN, "*", 0);
    Path file = dir.resolve("tokens.json");
    try (TestServer server = withTokens()) {
      Path aside = Files.move(file, dir.resolve("aside"));
      Files.createDirectory(file); // Not even root can read this one.
      TestServer.await(() -> server.send("GET /v1/nodes", "", token).status() == 503);
      Files.delete(file);
      Files.move(aside, file);
      TestServer.await(() -> server.send("GET /v1/nodes", "", token).status() == 200);
    }
  }

  @Test
  void aTokenFileOfFormatOneStillOpens() throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("tokens.json"),
            """
        {"format": 1, "tokens": [{"sha256": "2bb80d537b1da3e38bd30361aa855686bde0eacd7162fef6a25fe97bf527a25b",
          "grant": {"name": "site", "role": "search", "collections": ["shop-*"], "requests_per_second": 5}}]}""");
    try (var tokens = new Tokens(file)) {
      assertThat(tokens.admit("bearer secret"))
          .isEqualTo(new Grant("site", AccessLevel.SEARCH, List.of("shop-*"), 5));
    }
    Files.writeString(file, "");
    assertThatThrownBy(() -> new Tokens(file)).hasMessageContaining("tokens.json");
  }

  @Test
  void aRateAllowsOneSecondsBurstAndThenItsPace() {
    var rate = new RateLimit(10);
    long start = System.nanoTime();
    assertThat(IntStream.range(0, 50).filter(_ -> rate.tryAdmit(start))).hasSize(10);
    assertThat(IntStream.range(0, 50).filter(_ -> rate.tryAdmit(start + 300_000_000))).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      127.0.0.1:7400,         http://127.0.0.1:7400,       200
      localhost,              http://localhost,            200
      [::1]:7400,             http://[::1]:7400,           200
      127.0.0.1:7400,         https://other.example,       403
      127.0.0.1:7400,         http://127.0.0.1:3000,       403
      127.0.0.1:7400,         null,                        403
      rebound.example:7400,   http://rebound.example:7400, 403
      127.0.0.1.example:7400, http://127.0.0.1.example:7400, 403
      """)
  void onlyOurOwnPagesMayCall(String host, String origin, int status) {
    try (var server = new TestServer(service)) {
      assertThat(
              server
                  .send("POST /v1/collections/shop/rows", "x", "Host: " + host, "Origin: " + origin)
                  .status())
          .isEqualTo(status);
      assertThat(service.asked).hasSize(status == 200 ? 1 : 0);
    }
  }

  @Test
  void beyondLoopbackItNeedsBothTlsAndTokens() {
    var tls = new WireOptions(dir, false, null);
    var open = new HttpConfig("0.0.0.0", 0);
    var guarded = new HttpConfig("0.0.0.0", 0, dir);
    assertThatThrownBy(() -> guarded.address(WireOptions.DEFAULT))
        .hasMessageContaining("without TLS");
    assertThatThrownBy(() -> open.address(tls)).hasMessageContaining("without tokens");
    assertThat(guarded.address(tls)).isEqualTo(open.address(new WireOptions(null, true, null)));
  }

  @Test
  void aMonitorTokenReadsNoRowInWhyADraftIsBlocked() throws IOException {
    String monitor = issue("a", AccessLevel.MONITOR, "*", 0);
    String search = issue("b", AccessLevel.SEARCH, "*", 0);
    String why =
        "rows cannot be converted: " + Wait.REPORTED + "row \"ann\" has \"+44 20\\\" 7946\"";
    var wait = new Wait(Wait.Cause.BUILDING, why, "mend it", null, null, null, 0, 0);
    var blocked =
        new SampleService() {
          @Override
          public <R> CompletableFuture<R> call(Call<R> call) {
            var drafts = new Call.Summaries(List.of(summary("shop/typed", wait)));
            return CompletableFuture.completedFuture(call.replyType().cast(drafts));
          }
        };
    try (var server = new TestServer(blocked, dir.resolve("tokens.json"), WireOptions.DEFAULT)) {
      String drafts = "GET /v1/collections/shop/drafts";
      assertThat(server.send(drafts, "", search).body()).contains("7946");
      assertThat(server.send(drafts, "", monitor).json().toString())
          .contains("cannot be converted", "mend it")
          .doesNotContain("\"ann", "7946");
    }
  }
}
