package dev.tidemark.wire;

import java.util.concurrent.TimeUnit;

/**
 * Says how long a thread may let work gather, from how fast it has lately come. Waking a thread
 * costs more than a small write's work there, so frequent writes share a wake-up and rare ones wait
 * for nothing. Any thread may use it. See journal/the-cost-of-a-small-write.md.
 */
public final class Cadence {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long ratePerMs;
  private final long mostMs;
  private long periodBegan;
  private long inPeriod;
  private long gapMs;

  /** The gap is a millisecond for each {@code ratePerMs} a second, up to {@code mostMs}. */
  public Cadence(long ratePerMs, long mostMs, long nowNanos) {
    this.ratePerMs = ratePerMs;
    this.mostMs = mostMs;
    periodBegan = nowNanos;
  }

  /** Counts what has just come, and returns the gap in nanoseconds. */
  public synchronized long gapAfter(long count, long nowNanos) {
    long elapsed = nowNanos - periodBegan;
    if (elapsed >= PERIOD_NANOS) {
      gapMs = Math.min(mostMs, TimeUnit.SECONDS.toNanos(inPeriod) / elapsed / ratePerMs);
      periodBegan = nowNanos;
      inPeriod = 0;
    }
    inPeriod += count;
    return TimeUnit.MILLISECONDS.toNanos(gapMs);
  }
}
