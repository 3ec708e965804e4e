package dev.tidemark.client;

import dev.tidemark.api.Headers;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** The other candidate for {@link Connections}, chosen with {@code -Dtidemark.client.jdk=true}. */
final class JdkConnections {
  static final boolean CHOSEN = Boolean.getBoolean("tidemark.client.jdk");
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .executor(
              Boolean.getBoolean("tidemark.client.direct")
                  ? Runnable::run
                  : Thread::startVirtualThread)
          .build();

  private JdkConnections() {}

  static Reply exchange(URI url, Request request) throws IOException {
    var message =
        HttpRequest.newBuilder(url.resolve(request.path()))
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
    request.headers().forEach(message::header);
    try {
      var response = CLIENT.send(message.build(), HttpResponse.BodyHandlers.ofByteArray());
      return new Reply(
          response.statusCode(),
          response.body(),
          response.headers().firstValue(Headers.ENTRIES).orElse(null));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }
}
