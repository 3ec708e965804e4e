package dev.tidemark.wire;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.UploadEpoch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a node has heard of one cell's upload epoch, and so how old a request may be.
 *
 * <p>No clock can be trusted to show that the node was paused while a request waited in its socket.
 * But a node that wakes still has the epoch from before, and it keeps to that until it has had time
 * to read what its sockets hold.
 */
public final class KnownEpoch {
  static final long DRAIN_MS = 10_000;

  /** Writes are refused until the first news is in use, so that wait is short. */
  static final long FIRST_DRAIN_MS = 100;

  private record InUse(long epoch, long sinceNanos) {}

  private final ScheduledExecutorService timer;

  /** Newest first, and no more of them than can be open. */
  private final Deque<InUse> inUse = new ArrayDeque<>();

  private volatile @Nullable UploadEpoch latest;

  public KnownEpoch(ScheduledExecutorService timer) {
    this.timer = timer;
  }

  /** Takes in news, unless it is old. */
  public synchronized void heard(UploadEpoch epoch) {
    UploadEpoch known = latest;
    if (known == null || epoch.number() > known.number()) {
      latest = epoch;
      long drainMs = known == null ? FIRST_DRAIN_MS : Math.min(DRAIN_MS, epoch.lengthMs());
      // In two halves, so that a second pause cannot use up the whole wait.
      after(drainMs / 2, () -> after(drainMs / 2, () -> use(epoch.number())));
    }
  }

  private void after(long delayMs, Runnable task) {
    var _ = timer.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  private synchronized void use(long epoch) {
    inUse.addFirst(new InUse(epoch, System.nanoTime()));
    if (inUse.size() > Catalog.OPEN_EPOCHS + 1) {
      inUse.removeLast();
    }
  }

  public @Nullable UploadEpoch latest() {
    return latest;
  }

  /** An epoch that had begun before a request arrived, given when its first bytes were read. */
  public synchronized Optional<Long> before(long readNanos) {
    return inUse.stream()
        .filter(each -> readNanos - each.sinceNanos() >= 0)
        .map(InUse::epoch)
        .findFirst();
  }
}
