package dev.tidemark.wire;

import dev.tidemark.core.protocol.UploadEpoch;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What a node has heard of one cell's upload epoch, and so how old a request may be. */
public final class KnownEpoch {
  static final long MIN_DRAIN_MS = 100;

  /** Writes are refused until the first news is in use, so a young process waits less for it. */
  private static final int UPTIME_PER_FIRST_DRAIN = 10;

  /** News that is further ahead of the epoch in use shows that this process was away. */
  private static final int MAX_USUAL_LEAD = 2;

  private final Hindsight numbers;
  private final LongSupplier uptimeMs;
  private volatile @Nullable UploadEpoch latest;
  private volatile long returnedIn = Long.MIN_VALUE;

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
      long lead =
          inUse()
              .map(number -> epoch.number() - number)
              .orElseGet(() -> uptimeMs.getAsLong() / epoch.lengthMs());
      if (lead > MAX_USUAL_LEAD) {
        returnedIn = epoch.number();
      }
    }
  }

  /** Gives a test of whether this process has missed epochs after the one that is now in use. */
  public BooleanSupplier watchForAbsence() {
    long known = inUse().orElse(Long.MIN_VALUE);
    return () -> known < returnedIn;
  }

  private Optional<Long> inUse() {
    return before(System.nanoTime());
  }

  public @Nullable UploadEpoch latest() {
    return latest;
  }

  /** As {@link Hindsight#before}. */
  public Optional<Long> before(long readNanos) {
    return numbers.before(readNanos);
  }
}
