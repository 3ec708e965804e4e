package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Headers;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.Problem.Kind;
import dev.tidemark.model.status.WriteTrouble;
import dev.tidemark.wire.Lines;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WriteOutcomesTest {
  private static final String WRITE = "POST /v1/collections/shop/rows";
  private final TidemarkException down =
      new TidemarkException(ErrorCode.UNAVAILABLE, "no worker answers");

  private final AtomicLong nowMs = new AtomicLong();
  private final WriteOutcomes outcomes = new WriteOutcomes(nowMs::get);

  private static SampleService answering(CompletableFuture<Long> reply) {
    return new SampleService() {
      @Override
      public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
        asked.add(collection);
        return reply;
      }
    };
  }

  @Test
  void aNodeReportsTheWritesThatItFailed() throws Exception {
    try (var server = new TestServer(answering(CompletableFuture.failedFuture(down)))) {
      assertThat(server.send(WRITE, "{}").status()).isEqualTo(503);
      TestServer.await(() -> !server.report().writes().isEmpty());
      assertThat(server.report().writes())
          .containsExactly(new WriteTrouble("shop", Kind.WRITES_FAILING, 1, "no worker answers"));
    }
  }

  @Test
  void aWriteWhoseClientGaveUpHasFailed() throws Exception {
    SampleService service = answering(new CompletableFuture<>());
    try (var server = new TestServer(service)) {
      try (Socket _ = server.open(TestServer.request(WRITE, "{}"))) {
        TestServer.await(() -> !service.asked.isEmpty());
      }
      TestServer.await(
          () -> server.report().writes().stream().anyMatch(each -> each.why().contains("gave up")));
    }
  }

  @Test
  void anAttemptThatMayHaveLostToItsHedgeIsOnlyUnanswered() throws Exception {
    SampleService service = answering(new CompletableFuture<>());
    String attempt =
        TestServer.request(
            WRITE,
            "{}",
            Headers.IDEMPOTENCY_KEY + ": k",
            Headers.WRITE_TOKEN + ": " + new WriteToken(1, 1));
    try (var server = new TestServer(service)) {
      try (Socket _ = server.open(attempt)) {
        TestServer.await(() -> !service.asked.isEmpty());
      }
      TestServer.await(() -> !server.report().writes().isEmpty());
      assertThat(server.report().writes())
          .containsExactly(new WriteTrouble("shop", Kind.WRITES_UNANSWERED, 1, ""));
    }
  }

  @Test
  void failuresAreCountedUntilThereHasBeenNoneForAWhile() {
    outcomes.refused("shop", down);
    nowMs.addAndGet(WriteOutcomes.SHOWN_MS - 1);
    outcomes.begin("shop", false).answered();
    outcomes.refused("shop", down);
    nowMs.addAndGet(WriteOutcomes.SHOWN_MS - 1);
    assertThat(outcomes.troubles()).extracting(WriteTrouble::writes).containsExactly(2L);
    nowMs.incrementAndGet();
    assertThat(outcomes.troubles()).isEmpty();
  }

  @Test
  void aWriteThatHangsIsShownBeforeItFails() {
    WriteOutcomes.Pending write = outcomes.begin("shop", false);
    assertThat(outcomes.troubles()).isEmpty();
    nowMs.addAndGet(WriteTrouble.UNANSWERED_SECONDS * 1_000L);
    assertThat(outcomes.troubles())
        .extracting(WriteTrouble::kind)
        .containsExactly(Kind.WRITES_UNANSWERED);
    write.answered();
    write.abandoned();
    assertThat(outcomes.troubles()).isEmpty();
  }

  @Test
  void aCallersMistakeIsNoProblemAndSheddingIsABacklog() {
    for (ErrorCode code :
        List.of(ErrorCode.BAD_REQUEST, ErrorCode.CONFLICT, ErrorCode.OVERLOADED)) {
      outcomes.refused(code.code(), new TidemarkException(code, "no"));
    }
    assertThat(outcomes.troubles())
        .containsExactly(new WriteTrouble("overloaded", Kind.BACKLOG, 1, "no"));
  }

  @Test
  void theNamesThatAreKeptAreBounded() {
    for (int name = 0; name < 2 * WriteOutcomes.MAX_COLLECTIONS; name++) {
      outcomes.refused("shop" + name, down);
    }
    assertThat(outcomes.troubles()).hasSize(WriteOutcomes.MAX_COLLECTIONS);
  }
}
