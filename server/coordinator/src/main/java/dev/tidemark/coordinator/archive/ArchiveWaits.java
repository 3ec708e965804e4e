package dev.tidemark.coordinator.archive;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replies that wait for the archive. All that gather during one write to the store share the
 * next. Any thread may use it.
 */
final class ArchiveWaits {
  /** A reply is refused after this long while the store fails, so that its caller learns why. */
  static final long FAILING_MS = 2_000;

  /** And after this long in any case, which is just before a node gives a small write up. */
  static final long SLOW_MS = 8_000;

  private record Wait(long position, long sinceMs, CompletableFuture<Boolean> done) {}

  private final UnarchivedLog log;
  private final LongSupplier steadyMs;
  private final Queue<Wait> waits = new ArrayDeque<>();
  private final Semaphore arrivals = new Semaphore(0);

  ArchiveWaits(UnarchivedLog log, LongSupplier steadyMs) {
    this.log = log;
    this.steadyMs = steadyMs;
  }

  /** Completes once the archive has every change that is committed now, or fails retryably. */
  synchronized CompletableFuture<Boolean> add() {
    long position = log.position();
    if (log.archivedThrough() >= position) {
      return CompletableFuture.completedFuture(true);
    }
    var done = new CompletableFuture<Boolean>();
    waits.add(new Wait(position, steadyMs.getAsLong(), done));
    arrivals.release();
    return done;
  }

  synchronized boolean isEmpty() {
    return waits.isEmpty();
  }

  /** Sleeps, unless a reply has begun to wait since the last call, or until one does. */
  void rest(long ms) throws InterruptedException {
    if (arrivals.tryAcquire(ms, TimeUnit.MILLISECONDS)) {
      arrivals.drainPermits();
    }
  }

  /** Ends the waits that are over. {@code failure} is that of the last write to the store. */
  void settle(@Nullable String failure) {
    long archived = log.archivedThrough();
    long overdueMs = steadyMs.getAsLong() - (failure == null ? SLOW_MS : FAILING_MS);
    for (Wait wait : removeEnded(archived, overdueMs)) {
      if (wait.position() <= archived) {
        wait.done().complete(true);
      } else {
        wait.done()
            .completeExceptionally(
                new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "this coordinator replies only once the store has a change, and it has not: "
                        + Objects.requireNonNullElse(failure, "the store is slow")));
      }
    }
  }

  private synchronized List<Wait> removeEnded(long archived, long overdueMs) {
    var over = new ArrayList<Wait>();
    while (!waits.isEmpty()
        && (waits.element().position() <= archived || waits.element().sinceMs() <= overdueMs)) {
      over.add(waits.remove());
    }
    return over;
  }
}
