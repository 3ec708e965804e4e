package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.known.KnownBug;
import dev.tidemark.wire.Lines;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow write is under way. Its caller has given it up, but no hang-up has reached the node. */
class PlainWriteOrderTest {
  private static final String ROWS = "POST /v1/collections/shop/rows";
  private static final String ROW = "{\"id\": \"a\"}";

  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final Semaphore passedOn = new Semaphore(0);
  private final CompletableFuture<Boolean> slowHasCome = new CompletableFuture<>();
  private final CompletableFuture<Long> slow = new CompletableFuture<>();
  private final TestServer node = new TestServer(new SlowFirstWrite());
  private final Socket givenUp;

  PlainWriteOrderTest() throws Exception {
    givenUp = node.open(TestServer.request(ROWS, "{\"id\": \"Aa\"}\n" + ROW, "Idempotency-Key: k"));
    slowHasCome.get(30, TimeUnit.SECONDS);
  }

  @AfterEach
  void close() throws Exception {
    givenUp.close();
    node.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rows          | {"price": 2, "id": "\\u0061"}
          drafts/d/rows | {"id": "a", "_delete": true}
          rollback      | {"checkpoint": "monday"}
          delete        | {"filter": [{"field": "price", "eq": 1}]}
          """)
  void aNewerChangeOfItsRowComesAfterIt(String path, String body) throws Exception {
    assertThat(orderWith(node, "POST /v1/collections/shop/" + path, body, 200))
        .containsExactly("older", "newer");
  }

  @Test
  @KnownBug(id = "CALL-21", fails = "the order of saving", limit = "api.md#late-calls")
  void andSoDoesOneThroughAnotherNode() throws Exception {
    try (var other = new TestServer(new SlowFirstWrite())) {
      assertThat(orderWith(other, ROWS, ROW, 30_000))
          .as("the order of saving")
          .containsExactly("older", "newer");
    }
  }

  @Test
  void otherRowsItsOwnRepeatAndCallersWithTokensDoNotWait() {
    assertThat(
            List.of(
                node.send(ROWS, "{\"id\": \"BB\"}"), // It has the hash code of "Aa".
                node.send("POST /v1/collections/other/rows", ROW),
                node.send(ROWS, ROW, "Idempotency-Key: k"),
                node.send(ROWS, ROW, "Idempotency-Key: j", "Tidemark-Write-Token: 1.1")))
        .extracting(TestServer.Response::status)
        .containsOnly(200);
  }

  @Test
  void aDraftsWriteHoldsUpNeitherItsCollectionNorAnotherDraft() throws Exception {
    var draftsHasCome = new CompletableFuture<Boolean>();
    var service =
        new SampleService() {
          @Override
          public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
            return draftsHasCome.complete(true) ? slow : super.write(collection, rows, arrival);
          }
        };
    String drafts = "POST /v1/collections/shop/drafts/";
    try (var other = new TestServer(service);
        Socket _ = other.open(TestServer.request(drafts + "nightly/rows", ROW))) {
      draftsHasCome.get(30, TimeUnit.SECONDS);

      assertThat(List.of(other.send(ROWS, ROW), other.send(drafts + "other/rows", ROW)))
          .extracting(TestServer.Response::status)
          .containsOnly(200);
    }
  }

  private List<String> orderWith(TestServer through, String line, String body, long chanceMs)
      throws Exception {
    try (Socket newer = through.open(TestServer.request(line, body))) {
      var _ = passedOn.tryAcquire(chanceMs, TimeUnit.MILLISECONDS);
      saved.add("older");
      slow.complete(1L);
      assertThat(TestServer.read(newer).status()).isEqualTo(200);
      return saved;
    }
  }

  private final class SlowFirstWrite extends SampleService {
    @Override
    public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
      return slowHasCome.complete(true) ? slow : newer(super.write(collection, rows, arrival));
    }

    @Override
    public <R> CompletableFuture<R> change(Call<R> call, Arrival arrival) {
      return newer(super.call(call));
    }

    private <R> R newer(R answer) {
      saved.add("newer");
      passedOn.release();
      return answer;
    }
  }
}
