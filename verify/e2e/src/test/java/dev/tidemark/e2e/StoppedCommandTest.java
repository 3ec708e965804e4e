package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.api.ErrorBody;
import dev.tidemark.api.FenceRequest;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that a signal stops leaves no attempt that could undo a later call. */
class StoppedCommandTest {
  private final CompletableFuture<String> heldKey = new CompletableFuture<>();
  private final List<String> fenced = new CopyOnWriteArrayList<>();

  @Test
  void itFencesTheCallThatAProxyStillHolds(@TempDir Path dir) throws Exception {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", this::holdUp);
    proxy.start();
    String url = "--url=http://127.0.0.1:" + proxy.getAddress().getPort();
    Process drop = Cli.process(dir.resolve("log"), "drop", "shop", "--timeout=300", url).start();
    try {
      String key = heldKey.get(2, TimeUnit.MINUTES);
      drop.toHandle().destroy();

      assertThat(drop.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(fenced).contains(key);
    } finally {
      drop.destroyForcibly();
      proxy.stop(0);
    }
  }

  private void holdUp(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestURI().getPath().equals("/v1/collections/shop/fence")) {
      fenced.addAll(Json.read(body, FenceRequest.class).keys());
      reply(exchange, 200, "{}".getBytes(UTF_8));
    } else if (exchange.getRequestHeaders().getFirst(Headers.WRITE_TOKEN).equals("none")) {
      var stale = TidemarkException.withToken(ErrorCode.STALE_TOKEN, "no", new WriteToken(1, 1));
      reply(exchange, 412, Json.write(ErrorBody.of(stale)));
    } else {
      heldKey.complete(exchange.getRequestHeaders().getFirst(Headers.IDEMPOTENCY_KEY));
    }
  }

  private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
