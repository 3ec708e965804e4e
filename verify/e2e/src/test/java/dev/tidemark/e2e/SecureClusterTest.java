package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.Ports;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A cluster set up as docs/security.md says: TLS on every connection, and tokens. */
class SecureClusterTest {
  private static final Path DIR = Clusters.emptyDir("secure");
  private static final Path TOKENS = DIR.resolve("tokens.json");
  private static final Path AUTHORITY = DIR.resolve("certs/127.0.0.1/ca.pem");
  private static final List<Process> PROCESSES = new ArrayList<>();
  private static final SearchRequest ALL = SearchRequest.builder().build();
  private static final int PORT = freePort();
  private static final String URL = "https://127.0.0.1:" + PORT;

  private static String adminToken;
  private static String searchToken;
  private static String writeToken;
  private static TidemarkClient admin;
  private static Shop shop;

  @BeforeAll
  static void start() throws IOException {
    Cli.OFFLINE.ok("certs", DIR.resolve("certs"), "127.0.0.1");
    adminToken = Cli.OFFLINE.ok("token", "issue", TOKENS, "ops", "--role=admin");
    searchToken =
        Cli.OFFLINE.ok("token", "issue", TOKENS, "site", "--role=search", "--collections=shop");
    writeToken = Cli.OFFLINE.ok("token", "issue", TOKENS, "feed", "--role=write");
    String coordinator = "127.0.0.1:" + freePort();
    String store = "--store=" + DIR.resolve("store");
    String joins = "--coordinators=" + coordinator;
    start("coordinator", "c1", freePort(), "--members=c1=" + coordinator);
    start("worker", "w1", freePort(), joins, store, "--port=" + freePort());
    start(
        "node",
        "n1",
        PORT,
        joins,
        store,
        "--port=" + freePort(),
        "--memory=64m",
        "--tokens=" + TOKENS);
    start(
        "node",
        "n2",
        freePort(),
        joins,
        store,
        "--port=" + freePort(),
        "--memory=64m",
        "--tokens=" + TOKENS);

    admin = client(URL, adminToken).build();
    Eventually.holds(() -> assertThat(admin.admin().nodes()).hasSize(2));
    shop = new Shop(admin, "shop", 1).write(2);
  }

  private static void start(String role, String id, int httpPort, String... flags)
      throws IOException {
    var words =
        new ArrayList<>(
            List.of(
                role,
                "--id=" + id,
                "--dir=" + DIR.resolve(id),
                "--http-port=" + httpPort,
                "--tls-dir=" + AUTHORITY.getParent()));
    words.addAll(List.of(flags));
    PROCESSES.add(Cli.process(DIR.resolve(id + ".log"), words.toArray()).start());
  }

  private static int freePort() {
    return Ports.next(Set.of());
  }

  private static TidemarkClient.Builder client(String url, String token) {
    return TidemarkClient.builder(List.of(url)).trust(AUTHORITY).token(token);
  }

  @AfterAll
  static void stop() {
    PROCESSES.forEach(process -> process.destroyForcibly().onExit().join());
    if (admin != null) {
      admin.close();
    }
  }

  @Test
  void aSearchTokenSearchesItsCollectionOnEveryNodeAndDoesNoMore() {
    for (NodeStatus node : admin.admin().nodes()) {
      try (TidemarkClient site = client(node.url(), searchToken).routeToEntries(false).build()) {
        shop.checkWhole(site);
        assertThatThrownBy(() -> site.search("other", ALL))
            .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
        assertThatThrownBy(() -> site.admin().drop("shop"))
            .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
      }
    }
  }

  @Test
  void aClientNeedsATokenAndACertificateThatItTrustsForThatName() {
    Map.of(
            client(URL, null), "send a token",
            client(URL, adminToken).tls(null), "ca.pem",
            client("https://localhost:" + PORT, adminToken), "localhost")
        .forEach(
            (settings, cause) -> {
              try (TidemarkClient client = settings.build()) {
                assertThatThrownBy(() -> client.search("shop", ALL))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED)
                    .hasMessageContaining(cause);
              }
            });
  }

  @Test
  void theCommandsTakeTheAuthorityAndATokenFile() throws IOException {
    Path token = Files.writeString(DIR.resolve("ops.token"), adminToken);
    assertThat(
            new Cli(List.of("--url=" + URL, "--ca=" + AUTHORITY, "--token-file=" + token))
                .ok("status"))
        .contains("shop");
  }

  @Test
  void oneAddressWithABadCertificateFailsNoCall() {
    for (int i = 0; i < 20; i++) {
      var urls = List.of("https://localhost:" + PORT, URL);
      try (TidemarkClient client =
          TidemarkClient.builder(urls).trust(AUTHORITY).token(adminToken).build()) {
        assertThat(client.admin().status("shop").name()).isEqualTo("shop");
      }
    }
  }

  @Test
  void aWriteTokenDiscardsOnlyDraftsThatItCouldHaveMade() {
    admin.admin().createDraft("shop", "same", DraftRequest.EMPTY);
    admin.admin().createDraft("shop", "resharded", DraftRequest.EMPTY.withShards(3));
    try (TidemarkClient feed = client(URL, writeToken).build()) {
      feed.admin().drop("shop/same");
      assertThatThrownBy(() -> feed.admin().drop("shop/resharded"))
          .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
    }
    admin.admin().drop("shop/resharded");
  }
}
