package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CheckpointList;
import dev.tidemark.node.search.ClientSearch;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that take room and do not use it. */
class StalledClientsTest {
  private static final String SEARCH = "POST /v1/collections/shop/search";

  @AutoClose private final TestServer server = new TestServer(new SampleService());
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET /healthz, 1048576, 0",
    SEARCH + ", 1044480, 0",
    SEARCH + ", 1044480, 1044479",
    "POST /v1/collections/shop/rows, 2093056, 10"
  })
  void bodiesThatNeverEndKeepNobodyOut(String call, int declared, int sent) throws IOException {
    String head = call + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + declared + "\r\n\r\n";
    for (int i = 0; i < 80; i++) {
      sockets.add(server.open(head + " ".repeat(sent)));
    }
    assertThat(server.send("GET /readyz", "").status()).isEqualTo(200);
    assertThat(server.send(SEARCH, "{}").status()).isEqualTo(200);
    assertThat(server.send("POST /v1/collections/shop/rows", "x").status()).isEqualTo(200);
  }

  @Test
  void onlyALateClientGivesWayToOneOfItsOwnSize() throws InterruptedException {
    ByteBudget room = ByteBudget.forRequests(100);
    var evicted = new AtomicBoolean();
    ByteBudget.Share slow = room.share();
    slow.growTo(100);
    slow.awaitClient(1L << 30, () -> evicted.set(true));
    assertThat(fits(room)).isFalse();

    slow.awaitClient(0, () -> evicted.set(true));
    TestServer.await(() -> fits(room));
    assertThat(evicted).isTrue();
    slow.release();
    assertThat(room.used()).isEqualTo(100);
  }

  private static boolean fits(ByteBudget room) {
    try {
      room.share().growTo(100);
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }

  @Test
  void aCallThatHasTakenEffectIsNotDeniedForLackOfRoomForItsReply() throws IOException {
    try (var full = new TestServer(new LargeReplies());
        Socket stalled = full.open(TestServer.request(SEARCH, "{}"))) {
      assertThat(stalled.getInputStream().readNBytes(12)).asString().endsWith("200");

      assertThat(full.send("GET /v1/collections/shop/checkpoints", "").status()).isEqualTo(429);
      TestServer.Response set = full.send("PUT /v1/collections/shop/checkpoints/good", "{}");
      assertThat(set.status()).isEqualTo(503);
      assertThat(set.message()).contains("has taken effect");
    }
  }

  private static final class LargeReplies extends SampleService {
    @Override
    public CompletableFuture<byte[]> search(ClientSearch search) {
      return CompletableFuture.completedFuture(new byte[64 << 20]);
    }

    @Override
    public <R> CompletableFuture<R> call(Call<R> call) {
      var entry = new CheckpointList.Entry("monday", 41, 2, 1, 100, null);
      var many = new CheckpointList(Collections.nCopies(5_000, entry));
      return CompletableFuture.completedFuture(call.replyType().cast(many));
    }
  }
}
