package dev.tidemark.bench.run;

import dev.tidemark.bench.workload.Arrivals;
import dev.tidemark.bench.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * When a run's load starts, is timed from and ends. All are on {@link System#nanoTime}.
 *
 * <p>The end is either the workload's, or earlier if a drill finishes first.
 */
public final class Schedule {
  /** How long batches may go on being retried and awaited after the end. */
  private static final Duration GRACE = Duration.ofMinutes(2);

  private static final Duration LONGEST_SLEEP = Duration.ofMillis(100);

  private final long start;
  private final long origin;
  private volatile long end;
  private volatile double load = 1;
  private volatile boolean writesHeld;

  public Schedule(Workload workload, Instant startAt) {
    this.start = Clock.after(Duration.between(Instant.now(), startAt));
    this.origin = start + TimeUnit.SECONDS.toNanos(workload.warmupSeconds());
    this.end = origin + TimeUnit.SECONDS.toNanos(workload.seconds());
  }

  public long start() {
    return start;
  }

  /** The end of the warm-up, and second 0 of every timeline. */
  public long origin() {
    return origin;
  }

  /** The present second of the timelines. */
  public int second() {
    return (int) Math.floor(Clock.secondsSince(origin));
  }

  public double timedSeconds() {
    return (end - origin) / 1e9;
  }

  public boolean isOver() {
    return Clock.isPast(end);
  }

  public boolean isGraceOver() {
    return Clock.isPast(end + GRACE.toNanos());
  }

  /** From now on, searches and writes come this many times as often as the workload says. */
  public void setLoad(double times) {
    load = times;
  }

  double load() {
    return load;
  }

  /** While they are held, the writes that fall due are not made. */
  public void holdWrites(boolean held) {
    writesHeld = held;
  }

  boolean areWritesHeld() {
    return writesHeld;
  }

  public void endNow() {
    if (!isOver()) {
      end = System.nanoTime();
    }
  }

  /** Sleeps until {@code nanos}, or returns false as soon as that is known to be past the end. */
  public boolean reach(long nanos) {
    while (nanos - end <= 0) {
      if (Clock.isPast(nanos)) {
        return true;
      }
      LockSupport.parkNanos(Math.min(nanos - System.nanoTime(), LONGEST_SLEEP.toNanos()));
    }
    return false;
  }

  /** The same for a second of the timelines. */
  public boolean reachSecond(int second) {
    return reach(origin + TimeUnit.SECONDS.toNanos(second));
  }

  /** The load grows evenly through the warm-up's first two thirds, while code is compiled. */
  public boolean isThinnedOut(Arrivals.Arrival arrival) {
    double rampNanos = (origin - start) * 2.0 / 3;
    return Math.floorMod(arrival.seed(), 1_000) * rampNanos > 1_000.0 * arrival.nanos();
  }

  /** Whether something due this long after the start falls within the run. */
  public boolean includes(long nanosAfterStart) {
    return nanosAfterStart <= end - start;
  }
}
