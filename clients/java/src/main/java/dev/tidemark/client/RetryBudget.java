package dev.tidemark.client;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Paces the retries of one collection's changing calls by its successes. Each refused call would
 * otherwise come back every second until its time was up, so an overload that had lasted a minute
 * would have made itself sixty times as large. While nothing succeeds, one call at a time probes.
 */
final class RetryBudget {
  static final int BURST = 10;

  /** More than one, so that a line of waiting calls drains ever faster. */
  static final int RETRIES_PER_SUCCESS = 2;

  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Semaphore credit = new Semaphore(BURST, true);
  private final AtomicLong probeAt = new AtomicLong(System.nanoTime());

  void succeeded() {
    if (credit.availablePermits() < BURST) {
      credit.release(RETRIES_PER_SUCCESS);
    }
  }

  /** Waits a while for leave to retry, and says whether it was given. */
  boolean awaitTurn(long mostNanos) throws InterruptedException {
    if (credit.tryAcquire(Math.min(mostNanos, PROBE_NANOS), TimeUnit.NANOSECONDS)) {
      return true;
    }
    long now = System.nanoTime();
    long due = probeAt.get();
    return now - due >= 0 && probeAt.compareAndSet(due, now + PROBE_NANOS * 9 / 10);
  }
}
