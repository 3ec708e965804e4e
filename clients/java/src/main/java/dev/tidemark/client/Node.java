package dev.tidemark.client;

import java.io.IOException;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A query node, and what this client has lately seen of its health. */
final class Node implements AutoCloseable {
  private static final long FIRST_AVOIDANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long LONGEST_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final URI url;
  private final Connections connections;
  private final AtomicInteger inFlight = new AtomicInteger();
  private volatile boolean forgotten;
  private volatile long lastReply = System.nanoTime();
  private volatile long avoidedUntil = lastReply;

  /** Whether its address came from a reply, and not from the user. */
  final boolean learnt;

  Node(URI url, @Nullable SSLContext tls, boolean learnt) {
    this.learnt = learnt;
    this.url = url;
    this.connections = new Connections(url, tls, learnt);
  }

  URI url() {
    return url;
  }

  ApiReply exchange(ApiRequest request, long deadline) throws IOException, InterruptedException {
    inFlight.incrementAndGet();
    try {
      ApiReply reply = connections.exchange(request, deadline);
      if (reply.isFromStranger()) {
        avoid();
      } else {
        lastReply = System.nanoTime();
        avoidedUntil = lastReply;
      }
      return reply;
    } finally {
      inFlight.decrementAndGet();
    }
  }

  /** Whether it has answered nothing at all, to any caller, since {@code nanoTime}. */
  boolean silentSince(long nanoTime) {
    return lastReply - nanoTime < 0;
  }

  /** Sends calls elsewhere for as long again as it has been silent, within bounds. */
  void avoid() {
    long now = System.nanoTime();
    avoidedUntil =
        now + Math.clamp(now - lastReply, FIRST_AVOIDANCE_NANOS, LONGEST_AVOIDANCE_NANOS);
  }

  boolean avoided(long now) {
    return forgotten || avoidedUntil - now > 0;
  }

  /** Whoever still has it on a list never chooses it again. */
  void forget() {
    forgotten = true;
    close();
  }

  int inFlight() {
    return inFlight.get();
  }

  @Override
  public void close() {
    connections.close();
  }
}
