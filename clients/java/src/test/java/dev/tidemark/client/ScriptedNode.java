package dev.tidemark.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.api.ErrorBody;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;

/** A node that takes the given steps in turn, and then repeats the last. */
final class ScriptedNode implements AutoCloseable {
  interface Step {
    void take(HttpExchange exchange) throws IOException;
  }

  record Received(String key, String authorization, String body) {
    SearchRequest search() {
      return Json.MAPPER.readValue(body, SearchRequest.class);
    }
  }

  /** Leaves the connection open and silent, as a paused process does. */
  static final Step HANG = _ -> {};

  static final Step CUT = HttpExchange::close;

  final List<Received> received = new CopyOnWriteArrayList<>();
  final List<String> tokensSeen = new CopyOnWriteArrayList<>();

  /** With null, it is some other program, which answers everything. */
  volatile String cluster = "ours";

  private final HttpServer server;

  ScriptedNode(Step... steps) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          var headers = exchange.getRequestHeaders();
          String body =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          tokensSeen.addAll(headers.getOrDefault("Authorization", List.of()));
          if (cluster != null) {
            exchange.getResponseHeaders().add(Headers.CLUSTER, cluster);
            if (!headers.getOrDefault(Headers.CLUSTER, List.of(cluster)).contains(cluster)) {
              refuse(ErrorCode.WRONG_CLUSTER).take(exchange);
              return;
            }
          }
          if (exchange.getRequestURI().getPath().equals("/healthz")) {
            reply(200, Map.of()).take(exchange);
            return;
          }
          received.add(
              new Received(
                  headers.getFirst(Headers.IDEMPOTENCY_KEY),
                  headers.getFirst("Authorization"),
                  body));
          steps[Math.min(received.size(), steps.length) - 1].take(exchange);
        });
    server.start();
  }

  static Step reply(int status, Object body) {
    return exchange -> {
      byte[] bytes = Json.write(body);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
      exchange.close();
    };
  }

  static Step page(long version, String cursor) {
    return reply(200, new SearchResponse(version, 1, 0, List.of(), Map.of(), cursor, null));
  }

  static Step at(long version) {
    return page(version, null);
  }

  static Step naming(String entries) {
    return exchange -> {
      exchange.getResponseHeaders().add(Headers.ENTRIES, entries);
      at(1).take(exchange);
    };
  }

  static Step refuse(ErrorCode code) {
    return reply(code.httpStatus(), ErrorBody.of(new TidemarkException(code, "refused")));
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
