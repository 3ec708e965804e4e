package dev.tidemark.tools.model;

import dev.tidemark.api.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * The HTTP requests of one call. They follow docs/api.md on keys, tokens and retries, and none of
 * our clients' code. Every request and reply is given to a recorder.
 */
final class Exchanges {
  private static final String TOKEN = "Tidemark-Write-Token";
  private static final Duration ATTEMPT_LIMIT = Duration.ofSeconds(15);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** A reply, whose status is 0 if the connection broke or none came in time. */
  record Response(int status, JsonNode body) {
    boolean ok() {
      return status / 100 == 2;
    }

    boolean isRetryable() {
      return status == 0 || body.path("error").path("retryable").asBoolean(false);
    }

    String message() {
      return body.path("error").path("message").asString("");
    }
  }

  private final List<URI> nodes;
  private final Consumer<String> recorder;
  private final Instant deadline;

  /** Whether an attempt to change something has ended with its outcome unknown. */
  boolean repeated;

  Exchanges(List<URI> nodes, Duration patience, Consumer<String> recorder) {
    this.nodes = nodes;
    this.recorder = recorder;
    deadline = Instant.now().plus(patience);
  }

  static boolean isUp(URI process, boolean ready) throws InterruptedException {
    var probe = HttpRequest.newBuilder(process.resolve(ready ? "/readyz" : "/healthz"));
    try {
      return HTTP.send(probe.timeout(ATTEMPT_LIMIT).build(), BodyHandlers.discarding()).statusCode()
          == 200;
    } catch (IOException _) {
      return false;
    }
  }

  /** Waits a moment before another attempt, unless time is up. */
  boolean mayTryAgain() throws InterruptedException {
    Thread.sleep(PAUSE);
    return Instant.now().isBefore(deadline);
  }

  /** Repeats a call that changes something until it has a final reply, or time is up. */
  Response change(String method, String path, String body, Map<String, String> given)
      throws InterruptedException {
    var headers = new HashMap<>(given);
    headers.put(TOKEN, "none");
    while (true) {
      Response response = once(method, path, body, headers);
      if (response.status == 412) {
        headers.put(TOKEN, response.body.at("/error/write_token").asString());
        if (Instant.now().isAfter(deadline)) {
          return response;
        }
      } else if (!response.isRetryable() || !mayTryAgain()) {
        return response;
      } else {
        repeated |= !"none".equals(headers.get(TOKEN));
      }
    }
  }

  /** Sends a call with a good token, and hangs up if its reply takes more than a few ms. */
  Response changeImpatiently(String method, String path, String body, Map<String, String> given)
      throws InterruptedException {
    var headers = new HashMap<>(given);
    headers.put(TOKEN, "none");
    Response first = once(method, path, body, headers);
    if (first.status != 412) {
      return first;
    }
    headers.put(TOKEN, first.body.at("/error/write_token").asString());
    Duration limit = Duration.ofMillis(ThreadLocalRandom.current().nextInt(1, 30));
    return once(method, path, body, headers, limit);
  }

  Response get(String path) throws InterruptedException {
    return ask("GET", path, "");
  }

  Response ask(String method, String path, String body) throws InterruptedException {
    Response response = once(method, path, body, Map.of());
    while (response.isRetryable() && mayTryAgain()) {
      response = once(method, path, body, Map.of());
    }
    return response;
  }

  /** One attempt, at any node. */
  Response once(String method, String path, String body, Map<String, String> headers)
      throws InterruptedException {
    return once(method, path, body, headers, ATTEMPT_LIMIT);
  }

  private Response once(
      String method, String path, String body, Map<String, String> headers, Duration limit)
      throws InterruptedException {
    URI uri = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())).resolve(path);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .timeout(limit)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    headers.forEach(request::header);
    recorder.accept("> %s %s %s %s".formatted(method, uri, headers, body.strip()));
    Response response;
    try {
      var reply = HTTP.send(request.build(), BodyHandlers.ofString());
      response = new Response(reply.statusCode(), Json.REPLIES.readTree(reply.body()));
    } catch (IOException e) {
      String why = e instanceof ConnectException ? "the node is down" : e.toString();
      response = new Response(0, Json.REPLIES.valueToTree(Map.of("error", Map.of("message", why))));
    }
    recorder.accept("< " + response.status + " " + response.body);
    return response;
  }
}
