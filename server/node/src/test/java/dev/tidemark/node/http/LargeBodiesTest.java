package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Limits;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.node.relay.Submission;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON takes up to forty times its length once it is parsed, so every such body is bounded. */
class LargeBodiesTest {
  private static final String SHOP = "POST /v1/collections/shop/";
  private static final String LISTS = "[[[[]]]],";

  private final CompletableFuture<Long> saved = new CompletableFuture<>();
  private final CompletableFuture<Void> submitted = new CompletableFuture<>();

  @AutoClose
  private final TestServer server =
      new TestServer(
          new SampleService() {
            @Override
            public CompletableFuture<Long> submit(String name, Submission change, Arrival arrival) {
              return submitted.complete(null) ? saved : CompletableFuture.completedFuture(1L);
            }
          });

  @ParameterizedTest
  @ValueSource(strings = {"delete", "fence", "drafts/d/publish", "drafts/d/delete"})
  void onlyRowsAndChangesMayPassOneMebibyte(String call) {
    assertThat(server.send(SHOP + call, " ".repeat(Limits.MAX_REQUEST_BYTES + 1)).status())
        .isEqualTo(413);
  }

  @Test
  void aChangeOfTooManyValuesIsRefusedBeforeItIsBuilt() {
    String change = "{\"change\":{\"segments\":[" + LISTS.repeat(1 << 18) + "1]}}";
    assertThat(server.send(SHOP + "changes", change).status()).isEqualTo(413);
  }

  @Test
  void aParsedBodyHoldsItsCollectionsShareUntilItIsAnswered()
      throws IOException, InterruptedException {
    String segment =
        """
        {"shards":"0","row_count":1,"rows":{"file":"1/0-ab","length":1},"indexes":[{"field":"f",
        "settings":{"opaque":[%s1]},"object":{"file":"1/0-ab","length":1}}]}"""
            .formatted(LISTS.repeat(1_500));
    String change =
        "{\"collection_id\":1,\"change\":{\"type\":\"seal\",\"segments\":[%s]}}"
            .formatted((segment + ",").repeat(40) + segment);
    try (Socket first = server.open(TestServer.request(SHOP + "changes", change))) {
      TestServer.await(submitted::isDone);
      assertThat(server.send(SHOP + "changes", change).status()).isEqualTo(429);
      assertThat(server.send("POST /v1/collections/other/changes", change).status()).isEqualTo(200);
      saved.complete(1L);
      assertThat(TestServer.read(first).status()).isEqualTo(200);
    }
    assertThat(server.send(SHOP + "changes", change).status()).isEqualTo(200);
  }
}
