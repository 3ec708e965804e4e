package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.api.Headers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A proxy that lets a test act between a node's reply and its caller, one request at a time. */
final class Gateway implements AutoCloseable {
  private static final List<String> PASSED_ON =
      List.of(Headers.IDEMPOTENCY_KEY, Headers.WRITE_TOKEN);

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  /**
   * @param passes is given each request's method and path, and says whether its reply gets through
   */
  Gateway(Http node, BiPredicate<String, Http.Reply> passes) throws IOException {
    this(node, _ -> {}, passes);
  }

  /** Also tells {@code arrives} of each request, before the node has it. */
  Gateway(Http node, Consumer<String> arrives, BiPredicate<String, Http.Reply> passes)
      throws IOException {
    server.createContext(
        "/",
        call -> {
          arrives.accept(call.getRequestMethod() + " " + call.getRequestURI().getRawPath());
          relay(call, node, passes);
        });
    server.start();
  }

  private static void relay(HttpExchange call, Http node, BiPredicate<String, Http.Reply> passes)
      throws IOException {
    try (call) {
      String[] headers =
          PASSED_ON.stream()
              .filter(call.getRequestHeaders()::containsKey)
              .flatMap(name -> Stream.of(name, call.getRequestHeaders().getFirst(name)))
              .toArray(String[]::new);
      String path = call.getRequestURI().getRawPath();
      String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
      Http.Reply reply = node.call(call.getRequestMethod(), path, body, headers);
      if (!passes.test(call.getRequestMethod() + " " + path, reply)) {
        call.sendResponseHeaders(504, -1);
        return;
      }
      reply
          .headers()
          .firstValue(Headers.WRITE_TOKEN)
          .ifPresent(token -> call.getResponseHeaders().set(Headers.WRITE_TOKEN, token));
      byte[] bytes = reply.body().getBytes(UTF_8);
      call.sendResponseHeaders(reply.status(), bytes.length);
      call.getResponseBody().write(bytes);
    }
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
