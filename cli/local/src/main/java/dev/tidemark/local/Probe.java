package dev.tidemark.local;

import dev.tidemark.model.status.ForgottenCell;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;

/** Asks processes whether they are ready. */
final class Probe implements AutoCloseable {
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  boolean isReady(URI process) {
    return ask(process.resolve("/readyz")).filter(reply -> reply.statusCode() == 200).isPresent();
  }

  /** Whether a query node has heard that its cell has been written off. */
  boolean isForgotten(URI node, String cell) {
    return ask(node.resolve("/readyz"))
        .map(HttpResponse::body)
        .filter(
            why -> why.contains(ForgottenCell.notice(cell)) || why.contains(ForgottenCell.EVICTED))
        .isPresent();
  }

  /** Whether every cell answers a node. One that is ready may yet hear that its own is refused. */
  boolean isInService(URI node) {
    return isReady(node)
        && ask(node.resolve("/v1/nodes")).filter(reply -> reply.statusCode() < 500).isPresent();
  }

  private Optional<HttpResponse<String>> ask(URI what) {
    var request = HttpRequest.newBuilder(what).timeout(Duration.ofSeconds(2));
    try {
      return Optional.of(http.send(request.build(), BodyHandlers.ofString()));
    } catch (IOException notListening) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LocalClusterException("interrupted while waiting for " + what, e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
