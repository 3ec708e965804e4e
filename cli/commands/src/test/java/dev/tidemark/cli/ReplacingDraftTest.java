package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.cli.imports.Saved;
import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a signal's handler says of a replacement stays true. */
class ReplacingDraftTest {
  private static final Saved FILLED = new Saved(1, 1, List.of(), List.of());

  private final HttpServer node = publishingNode();
  private final TidemarkClient client =
      TidemarkClient.builder(List.of("http://127.0.0.1:" + node.getAddress().getPort())).build();
  private final ReplacingDraft replacement =
      new ReplacingDraft(client.admin(), client.admin(), "shop", new PublishOptions());

  ReplacingDraftTest() throws IOException {}

  private static HttpServer publishingNode() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          byte[] reply =
              "{\"change\": 5, \"checkpoint\": \"before-5\", \"rows\": 1}".getBytes(UTF_8);
          call.sendResponseHeaders(200, reply.length);
          call.getResponseBody().write(reply);
          call.close();
        });
    server.start();
    return server;
  }

  @AfterEach
  void stop() {
    client.close();
    node.stop(0);
  }

  @Test
  void afterThePublishItSaysThatTheRowsWereReplaced() {
    replacement.publish(FILLED);
    assertThat(replacement.abandon()).isEqualTo("All rows were replaced, by change 5.");
  }

  @Test
  void nothingIsPublishedOnceItHasSaidThatNothingWas() {
    assertThat(replacement.abandon()).isEqualTo("Nothing was replaced.");
    assertThatThrownBy(() -> replacement.publish(FILLED)).hasMessageContaining("stopped");
  }
}
