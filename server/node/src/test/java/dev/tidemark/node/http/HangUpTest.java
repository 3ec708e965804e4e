package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.node.relay.CellTokens;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import io.netty.channel.EventLoop;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A caller hangs up while its event loop is busy, and makes its next call on another loop. */
class HangUpTest {
  private static final String ROW = "{\"id\": \"a\"}";

  /** What has left the node, in order. */
  private final List<String> sent = new CopyOnWriteArrayList<>();

  private final CompletableFuture<Call.Fenced> fence = new CompletableFuture<>();
  private final CompletableFuture<EventLoop> firstLoop = new CompletableFuture<>();
  private final Semaphore arrived = new Semaphore(0);
  private final CompletableFuture<Boolean> loopIsFree = new CompletableFuture<>();
  private final Wire wire = new Wire("n2", 1, WireOptions.DEFAULT);
  private final CellTokens tokens = new CellTokens(wire);
  private final TestServer server = new TestServer(new SlowFirstCall());

  @AfterEach
  void close() {
    loopIsFree.complete(true);
    server.close();
    wire.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST shop/rows             | POST shop/rows             | {}
          POST shop/rows             | POST shop/drafts/d/rows    | {}
          POST shop/drafts/d/rows    | POST shop/drafts/d/publish | {}
          POST shop/drafts/d/publish | POST shop/rows             | {}
          DELETE shop                | POST shop/rows             | {}
          POST shop/rows             | POST shop/rollback         | {"checkpoint": "monday"}
          POST shop/rows             | POST shop/delete           | {"filter": [{"field": "price", "eq": 1}]}
          """)
  void theNextCallWaitsForTheFence(String first, String next, String body) throws Exception {
    hangUpUnseen(first);
    try (Socket second = server.open(TestServer.request(line(next), body))) {
      TestServer.await(arrived::tryAcquire);
      Thread.sleep(50); // Time to slip by.
      loopIsFree.complete(true);
      TestServer.await(() -> sent.contains("fence"));
      assertThat(sent).containsExactly("first", "fence");

      fence.complete(new Call.Fenced());
      assertThat(TestServer.read(second).status()).isEqualTo(200);
      assertThat(sent).endsWith("next").containsOnlyOnce("fence");
    }
  }

  @Test
  void anotherCollectionWaitsForNeitherTheLoopNorTheFence() throws Exception {
    hangUpUnseen("POST shop/rows");

    assertThat(server.send(line("POST other/rows"), ROW).status()).isEqualTo(200);
  }

  private void hangUpUnseen(String call) throws Exception {
    try (Socket _ = server.open(TestServer.request(line(call), "{}"))) {
      TestServer.await(() -> sent.contains("first"));
      var busy = new CompletableFuture<Boolean>();
      firstLoop
          .join()
          .execute(
              () -> {
                busy.complete(true);
                loopIsFree.join();
              });
      busy.join();
      arrived.drainPermits();
    }
  }

  private static String line(String call) {
    return call.replace(" ", " /v1/collections/");
  }

  /** Passes calls on as a node does. The first gets no answer. */
  private final class SlowFirstCall extends SampleService {
    @Override
    public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
      return pass(collection, arrival, () -> super.write(collection, rows, arrival));
    }

    @Override
    public <R> CompletableFuture<R> change(Call<R> call, Arrival arrival) {
      return pass(Call.collectionOf(call), arrival, () -> super.call(call));
    }

    @Override
    public <R> CompletableFuture<R> call(Call<R> call) {
      sent.add("read");
      arrived.release();
      return super.call(call);
    }

    @Override
    public CompletableFuture<Call.Fenced> afterFences(String collection) {
      arrived.release();
      return tokens.afterFences(collection);
    }

    private <R> CompletableFuture<R> pass(
        String collection, Arrival arrival, Supplier<CompletableFuture<R>> answer) {
      boolean first = firstLoop.complete(((ChannelCaller) arrival.caller()).channel().eventLoop());
      arrived.release();
      return tokens.send(
          collection,
          arrival,
          _ -> {
            sent.add(first ? "first" : "next");
            return first ? new CompletableFuture<>() : answer.get();
          },
          _ -> {
            sent.add("fence");
            return fence;
          });
    }
  }
}
