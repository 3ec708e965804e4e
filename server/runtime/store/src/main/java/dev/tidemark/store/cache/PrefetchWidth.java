package dev.tidemark.store.cache;

import java.util.OptionalDouble;

/**
 * How many objects may be fetched ahead at once. If each request to the store is slow, more of them
 * cost nothing. If the link is full, they would only delay the loads that a version waits for.
 *
 * <p>So it grows fourfold for as long as streams stay about as fast as they were without it.
 * Otherwise it steps back, to none if need be, and tries again only after a while.
 */
final class PrefetchWidth {
  static final int MOST = 64;
  static final long RETRY_MS = 10_000;

  private static final int STEP = 4;
  private static final double ABOUT_AS_FAST = 0.8;

  private int width = 1;

  /** A stream's speed before it grew, or 0 if that is not known. */
  private double usualSpeed;

  private long growFromMs = Long.MIN_VALUE;

  int get() {
    return width;
  }

  /** Takes the speed of all of the process's streams, while so many objects were fetched ahead. */
  void review(OptionalDouble measured, int running, long nowMs) {
    if (running == 0) {
      usualSpeed = measured.orElse(0);
      width = nowMs >= growFromMs || measured.isEmpty() ? 1 : Math.min(1, width);
    } else if (measured.isPresent()) {
      usualSpeed = usualSpeed == 0 ? measured.getAsDouble() : usualSpeed;
      if (measured.getAsDouble() < ABOUT_AS_FAST * usualSpeed) {
        width /= STEP;
        growFromMs = nowMs + RETRY_MS;
      } else if (running >= width && nowMs >= growFromMs) {
        width = Math.clamp((long) STEP * width, 1, MOST);
      }
    }
  }
}
