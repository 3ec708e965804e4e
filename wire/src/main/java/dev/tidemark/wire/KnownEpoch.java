package dev.tidemark.wire;

import dev.tidemark.core.protocol.UploadEpoch;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What a node has heard of one cell's upload epoch, and so how old a request may be. */
public final class KnownEpoch {
  static final long MIN_DRAIN_MS = 100;

  /** Writes are refused until the first news is in use, so a young process waits less for it. */
  private static final int UPTIME_PER_FIRST_DRAIN = 10;

  private final Hindsight numbers;
  private final LongSupplier uptimeMs;
  private volatile @Nullable UploadEpoch latest;

  public KnownEpoch(ScheduledExecutorService timer, LongSupplier uptimeMs) {
    this.numbers = new Hindsight(timer);
    this.uptimeMs = uptimeMs;
  }

  /** Takes in news, unless it is old. */
  public synchronized void heard(UploadEpoch epoch) {
    long drainMs = Math.min(Hindsight.DRAIN_MS, epoch.lengthMs());
    if (latest == null) {
      long firstMs = Math.max(MIN_DRAIN_MS, uptimeMs.getAsLong() / UPTIME_PER_FIRST_DRAIN);
      drainMs = Math.min(drainMs, firstMs);
    }
    if (numbers.heard(epoch.number(), drainMs)) {
      latest = epoch;
    }
  }

  public @Nullable UploadEpoch latest() {
    return latest;
  }

  /** As {@link Hindsight#before}. */
  public Optional<Long> before(long readNanos) {
    return numbers.before(readNanos);
  }
}
