package dev.tidemark.bench.big;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.LongAdder;

/** Passes connections on to a server, and counts the bytes each way. */
final class CountingProxy implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  private final URI server;
  private final ServerSocket listener;
  private final LongAdder read = new LongAdder();
  private final LongAdder written = new LongAdder();

  CountingProxy(URI server) throws IOException {
    this.server = server;
    listener = new ServerSocket(0, 1_024, InetAddress.ofLiteral(HOST));
    Thread.ofPlatform().daemon().start(this::accept);
  }

  String url() {
    return "http://" + HOST + ":" + listener.getLocalPort();
  }

  /** What the server has sent, headers and abandoned attempts included. */
  long bytesRead() {
    return read.sum();
  }

  long bytesWritten() {
    return written.sum();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serve(client));
      }
    } catch (IOException closed) {
      // Open connections end with their clients.
    }
  }

  private void serve(Socket client) {
    try (client;
        var upstream = new Socket(server.getHost(), server.getPort())) {
      Thread.ofPlatform().daemon().start(() -> pass(client, upstream, written));
      pass(upstream, client, read);
    } catch (IOException refused) {
      // The client sees its connection close.
    }
  }

  private static void pass(Socket from, Socket to, LongAdder count) {
    try (to) {
      to.setTcpNoDelay(true);
      var buffer = new byte[128 << 10];
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        count.add(length);
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException ended) {
      // Closing one socket ends the other direction too.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
