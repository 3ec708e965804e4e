package dev.tidemark.node.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The time between a node's word that it is stopping and its closing. Load balancers and clients
 * take a while to hear, so it goes on answering until they have stopped sending. Each reply closes
 * its connection, so that a client behind a balancer makes its next one to another node.
 */
final class Drain {
  private static final long QUIET_MS = 1_000;

  /** With the closing that follows, this fits the ten seconds that Docker allows a stop. */
  private static final long LONGEST_MS = 4_000;

  private final Semaphore requests = new Semaphore(0);
  private volatile boolean begun;

  /** Takes note of a request, and says whether its connection may stay open. */
  boolean keepsOpenAfter(HttpRequest head) {
    if (begun && head.uri().startsWith("/v1/")) {
      requests.release();
    }
    return !begun;
  }

  void awaitQuiet() throws InterruptedException {
    begun = true;
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LONGEST_MS);
    while (requests.tryAcquire(QUIET_MS, TimeUnit.MILLISECONDS)
        && System.nanoTime() - deadline < 0) {
      requests.drainPermits();
    }
  }
}
