package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Headers;
import dev.tidemark.known.KnownBug;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** Writes that the catalog cannot tell from new ones. */
class LateWritesTest {
  private static final String FIELDS = "{\"shards\": 1, \"fields\": {\"n\": \"long\"}}";
  private static final String OLD = "{\"id\": \"a\", \"n\": 1}";

  private final Http http = new Http(Clusters.shared().urls().getFirst());

  /** The socket stands for a proxy that holds a request up, and keeps the connection open. */
  @Test
  @KnownBug(id = "CALL-9", fails = "the newer write", race = true)
  void aLateWriteWithoutATokenDoesNotOverwriteANewerOne() throws IOException {
    String path = create("late-plain");
    try (var proxy = new Socket(http.node().getHost(), http.node().getPort())) {
      String head =
          "POST %s/rows HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
              .formatted(path, OLD.length());
      proxy.getOutputStream().write(head.getBytes(UTF_8));
      Eventually.holds(() -> http.post(path + "/rows", "{\"id\": \"a\", \"n\": 2}").ok());
      proxy.getOutputStream().write(OLD.getBytes(UTF_8));
      assertThat(proxy.getInputStream().readNBytes(12)).asString().startsWith("HTTP/1.1");
    }

    assertThat(n(path)).as("the newer write").isEqualTo(2);
  }

  @Test
  @KnownBug(id = "CALL-9", fails = "the new collection's row")
  void aWriteWhoseReplyWasLostIsNotSavedAgainInTheNextCollectionOfItsName() {
    String path = create("late-twice");
    String token = saveAsAClientDoes(path, "none");
    Eventually.holds(() -> assertThat(http.call("DELETE", path, "").status()).isIn(200, 404));
    create("late-twice");

    saveAsAClientDoes(path, token);

    assertThat(n(path)).as("the new collection's row").isZero();
  }

  private String create(String name) {
    String path = "/v1/collections/" + name;
    Eventually.holds(() -> http.put(path, FIELDS).ok());
    return path;
  }

  /** Returns the token of the last attempt. */
  private String saveAsAClientDoes(String path, String first) {
    String[] token = {first};
    Eventually.holds(
        () -> {
          Http.Reply reply =
              http.post(
                  path + "/rows", OLD, Headers.IDEMPOTENCY_KEY, "k", Headers.WRITE_TOKEN, token[0]);
          token[0] = reply.json().at("/error/write_token").asString(token[0]);
          assertThat(reply.status()).isIn(200, 409);
        });
    return token[0];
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
