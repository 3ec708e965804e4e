package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bursts of small writes. Each is a change of its own, beside a draft too. */
class BurstsTest {

  private static final int BURST = 40;

  private final Http http = new Http(Clusters.shared().urls().getFirst());

  private String path;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyWriteIsSavedOnce(boolean drafted) {
    path = "/v1/collections/bursts-" + drafted;
    SetUp.run(() -> http.put(path, "{\"fields\": {\"rev\": \"long\"}}").ok());
    if (drafted) {
      Revised.openDraft(http, path);
    }
    List<Long> first = changes(burst(i -> write("first", i, "1")));
    List<Long> second = changes(burst(i -> write("second", i, "2")));

    // Retries, reused keys and bad rows, among new writes.
    List<Http.Reply> mixed =
        burst(
            i ->
                switch (i % 4) {
                  case 0 -> write("first", i, "1");
                  case 1 -> write("second", i, "9");
                  case 2 -> write("third", i, "\"bad\"");
                  default -> write("third", i, "3");
                });
    for (int i = 0; i < BURST; i += 4) {
      assertThat(change(mixed.get(i))).isEqualTo(first.get(i));
      assertThat(mixed.get(i + 1).status()).isEqualTo(409);
      assertThat(mixed.get(i + 2).status()).isEqualTo(400);
      assertThat(change(mixed.get(i + 3))).isGreaterThan(second.get(i + 3));
    }
    assertThat(changes(burst(i -> write("second", i, "2")))).isEqualTo(second);
    assertThat(second).doesNotHaveDuplicates();

    long saved = http.get(path).ok().path("saved").asLong();
    var hits =
        http.post(path + "/search", "{\"limit\": 100, \"min_change\": " + saved + "}")
            .ok()
            .path("hits");
    assertThat(hits).hasSize(BURST);
    for (var hit : hits) {
      int i = Integer.parseInt(hit.path("id").asString());
      assertThat(hit.at("/row/rev").asInt()).isEqualTo(i % 4 == 3 ? 3 : 2);
    }
  }

  private Http.Reply write(String round, int id, String rev) {
    String row = "{\"id\": \"%d\", \"rev\": %s}".formatted(id, rev);
    return http.post(path + "/rows", row, "Idempotency-Key", round + id);
  }

  private static List<Http.Reply> burst(IntFunction<Http.Reply> write) {
    List<CompletableFuture<Http.Reply>> sent =
        IntStream.range(0, BURST)
            .mapToObj(
                i ->
                    CompletableFuture.supplyAsync(() -> write.apply(i), Thread::startVirtualThread))
            .toList();
    return sent.stream().map(CompletableFuture::join).toList();
  }

  private static List<Long> changes(List<Http.Reply> replies) {
    return replies.stream().map(BurstsTest::change).toList();
  }

  private static long change(Http.Reply reply) {
    return reply.ok().path("change").asLong();
  }
}
