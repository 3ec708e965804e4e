package dev.tidemark.coordinator.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides which followers get each entry at once. A commit needs only the quickest half of them.
 * The others get at most one request in each {@link #GATHER_NANOS}, and so sync many entries at a
 * time. If a quick one stalls, that is also the longest that a commit waits for another.
 *
 * <p>It affects only when entries are sent, never what counts as committed. One event loop uses it.
 */
final class Pacing {
  static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** The requests to one follower. They are answered in order. */
  final class Lane {
    private final Deque<Long> sentAt = new ArrayDeque<>();
    private long lastSentAt;
    private long usualNanos;

    private Lane(long now) {
      lastSentAt = now - GATHER_NANOS;
    }

    /** How long its next request should wait. */
    long delayNanos(long now) {
      int quicker = 0;
      for (Lane other : lanes) {
        quicker += other.expectedNanos(now) < expectedNanos(now) ? 1 : 0;
      }
      return quicker < needed ? 0 : Math.max(0, lastSentAt + GATHER_NANOS - now);
    }

    private long expectedNanos(long now) {
      return sentAt.isEmpty() ? usualNanos : Math.max(usualNanos, now - sentAt.getFirst());
    }

    void sent(long now) {
      sentAt.add(now);
      lastSentAt = now;
    }

    void answered(long now) {
      usualNanos += (now - sentAt.remove() - usualNanos) / 8;
    }

    void close() {
      lanes.remove(this);
    }
  }

  private final int needed;
  private final List<Lane> lanes = new ArrayList<>();

  Pacing(int members) {
    needed = members / 2;
  }

  Lane open(long now) {
    lanes.add(new Lane(now));
    return lanes.getLast();
  }
}
