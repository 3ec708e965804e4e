package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.known.KnownBug;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A bucket that answers everything at once, but no listing unless a test says so. It keeps only its
 * files' names.
 */
@Timeout(60)
class SlowListingsTest extends WorkerFixture {
  private static final List<String> KEYS = List.of("aws.accessKeyId", "aws.secretAccessKey");

  private final Set<String> files = ConcurrentHashMap.newKeySet();
  private final HttpServer server;
  private volatile boolean refusesListings;
  private final List<HttpExchange> waiting = new ArrayList<>();

  SlowListingsTest() throws IOException {
    KEYS.forEach(key -> System.setProperty(key, "test"));
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handle);
    server.start();
    coordinator.mark.set(1);
    files.add("/bucket/" + new StoreId(FakeCoordinator.GROUP, 1).key());
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
    KEYS.forEach(System::clearProperty);
  }

  @Override
  String storeLocation() {
    return "s3://bucket?region=eu-west-1&endpoint=http://127.0.0.1:"
        + server.getAddress().getPort();
  }

  @Test
  void aWorkerStampsItAndUploadsAndSoDoesTheNext() throws Exception {
    seal(rows(0, 10));
    restart("");
    seal(rows(10, 20));

    assertThat(coordinator.saved).hasSize(2);
  }

  @Test
  void norDoTheLooksThatAnyProcessRepeatsEveryFewSecondsNeedOne() throws IOException {
    long cluster = FakeCoordinator.GROUP + 1;
    var id = new StoreId(cluster, 1);
    store.mark(id);
    store.confineTo(() -> id);
    Tenancy notes = store.tenancy();

    store.renewClaim(cluster);
    notes.addStamp(cluster, 1);

    assertThat(files).contains("/bucket/clusters/8");
    assertThat(notes.hasStamp(cluster, 1)).isTrue();
    assertThat(notes.hasStamp(cluster, 2)).isFalse();
    assertThat(notes.exchangeNotes(cluster, List.of(Tenancy.IS_EVICTED))).isEmpty();
    files.add("/bucket/groups/8.evicted");
    assertThat(notes.exchangeNotes(cluster, List.of(Tenancy.IS_EVICTED)))
        .containsExactly(Tenancy.EVICTED);
  }

  @Test
  void aRestartedGroupListsSideBySideAndThenRaisesItsTallyWithoutListing() throws IOException {
    files.add("/bucket/paired/stores/8.1");
    try (var paired = ObjectStore.open(storeLocation().replace("bucket", "bucket/paired"))) {
      Tenancy notes = paired.tenancy();
      assertThat(notes.exchangeNotes(8, List.of())).containsExactly(Tenancy.MARKED);

      assertThat(notes.exchangeNotes(8, List.of(Tenancy.tallyNote(1), Tenancy.ADD_ONLY)))
          .containsExactly(Tenancy.tallyNote(1), Tenancy.MARKED);
    }
    assertThat(files)
        .filteredOn(file -> file.contains("/paired/groups/"))
        .containsExactly("/bucket/paired/groups/8.tally-1");
  }

  @Test
  @KnownBug(id = "STORE-32", fails = "a look without listings")
  void norDoesAGroupThatHasRestarted() {
    refusesListings = true;

    assertThatCode(() -> store.tenancy().exchangeNotes(FakeCoordinator.GROUP, List.of()))
        .as("a look without listings")
        .doesNotThrowAnyException();
  }

  private void handle(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestURI().toString().contains("list-type")) {
      if (refusesListings) {
        answer(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
      } else if (exchange.getRequestURI().getQuery().contains("prefix=paired/")) {
        listInPairs(exchange);
      }
      return;
    }
    String path = exchange.getRequestURI().getPath();
    switch (exchange.getRequestMethod()) {
      case "PUT" -> answer(exchange, files.add(path) ? 200 : 412, "");
      case "POST" -> answer(exchange, 200, "<DeleteResult/>");
      default ->
          answer(
              exchange,
              files.contains(path) ? 206 : 404,
              files.contains(path) ? "x" : "<Error><Code>NoSuchKey</Code></Error>");
    }
  }

  /** Answers a listing only once a second one waits too. */
  private void listInPairs(HttpExchange listing) throws IOException {
    waiting.add(listing);
    if (waiting.size() == 2) {
      for (HttpExchange each : waiting) {
        boolean ofMarks = each.getRequestURI().getQuery().contains("stores/");
        String keys = ofMarks ? "<Contents><Key>paired/stores/8.1</Key></Contents>" : "";
        answer(each, 200, "<ListBucketResult>" + keys + "</ListBucketResult>");
      }
      waiting.clear();
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
