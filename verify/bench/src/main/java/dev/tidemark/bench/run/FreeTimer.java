package dev.tidemark.bench.run;

import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.Wait;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Times freeing from one collection's status, read over and over. A promotion counts from the
 * reading before the one that showed it, so each time is too long by up to two intervals.
 */
public final class FreeTimer {
  private record Promotion(long version, long nanos) {}

  private final Stopwatch stopwatch;
  private final Deque<Promotion> unfreed = new ArrayDeque<>();
  private long version;
  private long readAt = System.nanoTime();

  public FreeTimer(Stopwatch stopwatch, CollectionStatus first) {
    this.stopwatch = stopwatch;
    this.version = first.current().version();
  }

  /** Takes a reading, and with {@code more} starts timing any promotion that it shows. */
  public void observe(CollectionStatus status, boolean more) {
    if (more && status.current().version() > version) {
      version = status.current().version();
      unfreed.add(new Promotion(version, readAt));
    }
    readAt = System.nanoTime();
    while (!unfreed.isEmpty() && hasFreedBefore(unfreed.element().version(), status)) {
      stopwatch.finished(status.name(), "promotion", unfreed.remove().nanos());
    }
  }

  public boolean isIdle() {
    return unfreed.isEmpty();
  }

  /** Whether no older version is retained, and no node has anything left to free. */
  public static boolean hasFreedBefore(long version, CollectionStatus status) {
    return status.retained().stream().allMatch(retained -> retained >= version)
        && status.waits().stream()
            .noneMatch(
                wait ->
                    wait.cause() == Wait.Cause.FREEING || wait.cause() == Wait.Cause.FAILED_FREE);
  }
}
