package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.databind.JsonNode;

/** Plain HTTP to one node, as curl speaks it: no versions, and no retries outside {@link SetUp}. */
record Http(URI node) {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Reply(int status, HttpHeaders headers, String body) {
    JsonNode json() {
      return Json.REPLIES.readTree(body);
    }

    /** The body of a call that must succeed. */
    JsonNode ok() {
      assertThat(status).as(body).isBetween(200, 299);
      return json();
    }
  }

  Reply get(String path) {
    return call("GET", path, "");
  }

  Reply put(String path, String body) {
    return call("PUT", path, body);
  }

  Reply post(String path, String body, String... headers) {
    return call("POST", path, body, headers);
  }

  /** Leaves a whole request in the node's socket, and closes the connection. */
  void sendAndHangUp(String method, String path, String body) throws IOException {
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket
          .getOutputStream()
          .write(
              "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(method, path, node.getAuthority(), body.length(), body)
                  .getBytes(UTF_8));
    }
  }

  Reply call(String method, String path, String body, String... headers) {
    if (!SetUp.isUnderWay()) {
      return send(method, path, body, headers);
    }
    // A refused attempt may have taken effect, so all have one key.
    var keyed = new ArrayList<>(List.of(headers));
    if (!method.equals("GET") && !keyed.contains(Headers.IDEMPOTENCY_KEY)) {
      keyed.addAll(List.of(Headers.IDEMPOTENCY_KEY, UUID.randomUUID().toString()));
    }
    var last = new AtomicReference<Reply>();
    Eventually.holds(
        () -> {
          last.set(send(method, path, body, keyed.toArray(String[]::new)));
          assertThat(last.get().status()).as(last.get().body()).isNotIn(429, 503);
        });
    return last.get();
  }

  private Reply send(String method, String path, String body, String... headers) {
    var request =
        HttpRequest.newBuilder(node.resolve(path))
            .timeout(Eventually.LIMIT)
            .method(method, BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    var reply = CLIENT.sendAsync(request.build(), BodyHandlers.ofString()).join();
    return new Reply(reply.statusCode(), reply.headers(), reply.body());
  }
}
