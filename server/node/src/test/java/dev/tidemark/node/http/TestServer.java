package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Json;
import dev.tidemark.wire.Health;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** A real server on a free port, spoken to over plain sockets so that a test controls each byte. */
final class TestServer implements AutoCloseable {
  /** The first response on a connection. Its body runs to the connection's end. */
  record Response(int status, String head, String body) {
    JsonNode json() {
      return Json.REPLIES.readTree(body);
    }

    String message() {
      return json().at("/error/message").asString();
    }
  }

  private final Wire wire;
  private final HttpServer server;

  TestServer(HttpService service) {
    this(service, null, WireOptions.DEFAULT);
  }

  TestServer(HttpService service, Path tokens, WireOptions options) {
    wire = new Wire("n1", 4, options);
    server = HttpServer.start(new HttpConfig("127.0.0.1", 0, tokens), wire, service);
  }

  Health.Report report() {
    return wire.health().report();
  }

  int port() {
    return server.port();
  }

  /** A request that asks for the connection to be closed after it. */
  static String request(String line, String body, String... headers) {
    var all = new ArrayList<>(List.of(headers));
    if (all.stream().noneMatch(header -> header.startsWith("Host:"))) {
      all.add("Host: 127.0.0.1");
    }
    all.add("Content-Length: " + body.getBytes(StandardCharsets.UTF_8).length);
    all.add("Connection: close");
    return line + " HTTP/1.1\r\n" + String.join("\r\n", all) + "\r\n\r\n" + body;
  }

  Response send(String line, String body, String... headers) {
    return sendRaw(request(line, body, headers));
  }

  Response sendRaw(String bytes) {
    try (Socket socket = open(bytes)) {
      return read(socket);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Socket open(String bytes) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port());
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(bytes.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  static Response read(Socket socket) throws IOException {
    String[] parts =
        new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
            .split("\r\n\r\n", 2);
    return new Response(Integer.parseInt(parts[0].substring(9, 12)), parts[0], parts[1]);
  }

  /** Waits for what another thread is about to do. */
  static void await(Supplier<Boolean> condition) throws InterruptedException {
    for (int tries = 0; !condition.get(); tries++) {
      assertThat(tries).as("tries").isLessThan(3_000);
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    server.close();
    wire.close();
  }
}
