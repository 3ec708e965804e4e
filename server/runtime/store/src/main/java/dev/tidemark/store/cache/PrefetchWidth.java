package dev.tidemark.store.cache;

import dev.tidemark.model.ShardSet;
import java.util.OptionalDouble;

/**
 * How many objects may be fetched ahead at once. If each request to the store is slow, more of them
 * cost nothing. If the link is full, they would only delay the loads that a version waits for.
 *
 * <p>So it grows fourfold for as long as streams stay about as fast as they were without it.
 * Otherwise it steps back, to none if need be, and tries again after a wait that grows for as long
 * as that fails. Streams also slow for a moment on a busy machine, or as they start. Taking each
 * such dip for a full link left most objects to be fetched by their loads ({@code
 * PrefetchWidthTest}).
 */
final class PrefetchWidth {
  static final int MOST = ShardSet.MAX_SHARDS;
  private static final long FIRST_RETRY_MS = 600;
  private static final long LONGEST_RETRY_MS = 10_000;

  /** So many slow readings in a row are no dip. */
  private static final int SLOW_READINGS = 3;

  private static final int STEP = 4;
  private static final double ABOUT_AS_FAST = 0.8;

  private int width = 1;

  /** A stream's speed before it grew, or 0 if that is not known. */
  private double usualSpeed;

  private int slowReadings;
  private long retryMs = FIRST_RETRY_MS;
  private long growFromMs = Long.MIN_VALUE;

  int get() {
    return width;
  }

  /** Takes the speed of all of the process's streams, while so many objects were fetched ahead. */
  void review(OptionalDouble measured, int running, long nowMs) {
    if (nowMs - LONGEST_RETRY_MS >= growFromMs) {
      retryMs = FIRST_RETRY_MS;
    }
    if (running == 0) {
      slowReadings = 0;
      usualSpeed = measured.orElse(0);
      width = nowMs >= growFromMs || measured.isEmpty() ? 1 : Math.min(1, width);
    } else if (measured.isPresent()) {
      usualSpeed = usualSpeed == 0 ? measured.getAsDouble() : usualSpeed;
      slowReadings = measured.getAsDouble() < ABOUT_AS_FAST * usualSpeed ? slowReadings + 1 : 0;
      if (slowReadings >= SLOW_READINGS) {
        stepBack(nowMs);
      } else if (slowReadings == 0 && running >= width && nowMs >= growFromMs) {
        width = Math.clamp((long) STEP * width, 1, MOST);
      }
    }
  }

  private void stepBack(long nowMs) {
    width /= STEP;
    slowReadings = 0;
    growFromMs = nowMs + retryMs;
    retryMs = Math.min(STEP * retryMs, LONGEST_RETRY_MS);
  }
}
