package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SetUpTest {
  private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
  private final List<String> keys = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private Http http;

  @BeforeEach
  void startAndMeetTwoRefusals() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          keys.add(String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")));
          exchange.sendResponseHeaders(statuses.remove(), -1);
          exchange.close();
        });
    server.start();
    http = new Http(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    statuses.addAll(List.of(503, 429, 200));
    assertThat(http.post("/rows", "").status()).isEqualTo(200);
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void itsAttemptsAreOneCall() {
    assertThat(keys).hasSize(3).containsOnly(keys.getFirst()).doesNotContain("null");
  }

  @Test
  void theCallUnderTestIsSentOnceAndAsItIs() {
    statuses.addAll(List.of(503, 200));
    assertThat(http.post("/rows", "").status()).isEqualTo(503);
    assertThat(keys.getLast()).isEqualTo("null");
  }

  @Test
  void aFinalRefusalEndsItAndAKeyOfItsOwnIsKept() {
    statuses.addAll(List.of(503, 500, 200));
    SetUp.run(
        () -> assertThat(http.post("/rows", "", "Idempotency-Key", "k").status()).isEqualTo(500));
    assertThat(keys).endsWith("k", "k");
  }
}
