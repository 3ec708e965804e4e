package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A bucket that answers everything at once, but no listing. */
@Timeout(60)
class SlowListingsTest extends WorkerFixture {
  private static final List<String> KEYS = List.of("aws.accessKeyId", "aws.secretAccessKey");

  private final Map<String, String> files = new ConcurrentHashMap<>();
  private final HttpServer server;

  SlowListingsTest() throws IOException {
    KEYS.forEach(key -> System.setProperty(key, "test"));
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handle);
    // A hedged upload that is given up half way would otherwise hold the only thread.
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    coordinator.mark.set(1);
    files.put("/bucket/" + new StoreId(FakeCoordinator.GROUP, 1).key(), "x");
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

    assertThat(files).containsKey("/bucket/clusters/8");
    assertThat(notes.hasStamp(cluster, 1)).isTrue();
    assertThat(notes.hasStamp(cluster, 2)).isFalse();
    assertThat(notes.exchangeNotes(cluster, List.of(Tenancy.IS_EVICTED))).isEmpty();
    files.put("/bucket/groups/8.evicted", "x");
    assertThat(notes.exchangeNotes(cluster, List.of(Tenancy.IS_EVICTED)))
        .containsExactly(Tenancy.EVICTED);
  }

  @Test
  void norDoesAGroupThatHasRestarted() throws IOException {
    files.put("/bucket/stores/8.1", "x");
    files.put("/bucket/groups/8-mark", "stores/8.1");

    assertThat(store.tenancy().exchangeNotes(8, List.of("a", Tenancy.ADD_ONLY)))
        .containsExactly("a", Tenancy.MARKED);
    assertThat(store.tenancy().exchangeNotes(8, List.of("a", "b", Tenancy.FIND_ONLY)))
        .containsExactly("a", Tenancy.MARKED);
  }

  private void handle(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestURI().toString().contains("list-type")) {
      return;
    }
    String path = exchange.getRequestURI().getPath();
    switch (exchange.getRequestMethod()) {
      case "PUT" -> answer(exchange, files.putIfAbsent(path, "x") == null ? 200 : 412, "");
      case "POST" -> answer(exchange, 200, "<DeleteResult/>");
      default ->
          answer(
              exchange,
              files.containsKey(path) ? 206 : 404,
              files.getOrDefault(path, "<Error><Code>NoSuchKey</Code></Error>"));
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
