package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.api.Headers;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** Writes that the catalog cannot tell from new ones. */
class LateWritesTest {
  private static final String FIELDS = "{\"shards\": 1, \"fields\": {\"n\": \"long\"}}";
  private static final String OLD = "{\"id\": \"a\", \"n\": 1}";

  private final Http http = new Http(Clusters.shared().urls().getFirst());

  /** The socket stands for a proxy that holds a request up, and keeps the connection open. */
  @Test
  @KnownBug(id = "CALL-9", fails = "the newer write", limit = "api.md#late-calls")
  void aLateWriteWithoutATokenDoesNotOverwriteANewerOne() {
    String path = create("late-plain");
    Eventually.holds(
        () -> {
          try (var proxy = new Socket(http.node().getHost(), http.node().getPort())) {
            String head =
                "POST %s/rows HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
                    .formatted(path, OLD.length());
            proxy.getOutputStream().write(head.getBytes(UTF_8));
            http.post(path + "/rows", "{\"id\": \"a\", \"n\": 2}").ok();
            proxy.getOutputStream().write(OLD.getBytes(UTF_8));
            // A retryable refusal would hide the bug, so the scene is then played again.
            assertThat(proxy.getInputStream().readNBytes(12))
                .asString()
                .isIn("HTTP/1.1 200", "HTTP/1.1 409");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    assertThat(n(path)).as("the newer write").isEqualTo(2);
  }

  @Test
  void norDoesOneWhoseCallerHasFencedItsKeyOrRepeatedIt() {
    String path = create("late-keyed");
    http.post(path + "/fence", "{\"keys\": [\"fenced\"]}").ok();
    Eventually.holds(
        () -> http.post(path + "/rows", OLD, Headers.IDEMPOTENCY_KEY, "repeated").ok());
    Eventually.holds(() -> http.post(path + "/rows", "{\"id\": \"a\", \"n\": 2}").ok());

    Map.of("fenced", 409, "repeated", 200)
        .forEach(
            (key, status) ->
                Eventually.holds(
                    () -> {
                      Http.Reply late =
                          http.post(path + "/rows", OLD, Headers.IDEMPOTENCY_KEY, key);
                      assertThat(late.status()).isEqualTo(status);
                    }));

    assertThat(n(path)).as("the newer write").isEqualTo(2);
  }

  @Test
  void aWriteWhoseReplyWasLostIsNotSavedAgainInTheNextCollectionOfItsName() throws IOException {
    String path = create("late-twice");
    var lost = new AtomicBoolean();
    BiPredicate<String, Http.Reply> passes =
        (_, reply) -> {
          if (reply.status() != 200 || lost.getAndSet(true)) {
            return true;
          }
          recreate("late-twice");
          return false;
        };
    Throwable failure;
    try (var gateway = new Gateway(http, passes);
        var client =
            TidemarkClient.builder(List.of(gateway.url())).timeout(Eventually.LIMIT).build()) {
      failure = catchThrowable(() -> client.write("late-twice", OLD.getBytes(UTF_8), "k"));
    }

    assertThat(n(path)).as("the new collection's row").isZero();
    assertThat(failure).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  @Test
  void aClientThatHasAnOldTokenFillsTheNextCollectionWithTheSameKeys() {
    String path = create("late-refill");
    try (TidemarkClient client = Clusters.client(Clusters.shared())) {
      client.write("late-refill", OLD.getBytes(UTF_8), "k");
      recreate("late-refill");
      client.write("late-refill", OLD.getBytes(UTF_8), "k");
    }

    assertThat(n(path)).isEqualTo(1);
  }

  private void recreate(String name) {
    Eventually.holds(
        () ->
            assertThat(http.call("DELETE", "/v1/collections/" + name, "").status()).isIn(200, 404));
    create(name);
  }

  private String create(String name) {
    String path = "/v1/collections/" + name;
    Eventually.holds(() -> http.put(path, FIELDS).ok());
    return path;
  }

  private long n(String path) {
    long[] found = new long[1];
    Eventually.holds(
        () -> {
          String search = "{\"min_change\": " + http.get(path).ok().get("saved") + "}";
          found[0] = http.post(path + "/search", search).ok().at("/hits/0/row/n").asLong(0);
        });
    return found[0];
  }
}
