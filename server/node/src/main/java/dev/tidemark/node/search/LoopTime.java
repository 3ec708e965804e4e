package dev.tidemark.node.search;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time that one event loop may spend searching. Handing a light search to another thread costs
 * more than running it, but a loop that only searched would leave requests unread in its sockets,
 * where they can be neither shared fairly nor refused. So it earns half of the time that passes.
 */
final class LoopTime {
  /**
   * The CPU time for which one search may keep a loop. One that needs more starts again in the
   * pool, so few should. See journal/searching-twice.md.
   */
  static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_SAVED_NANOS = 2 * TURN_NANOS;

  private static final FastThreadLocal<LoopTime> OF_THREAD = new FastThreadLocal<>();

  private long savedNanos;
  private long earnedUntilNanos = System.nanoTime();

  /** Lets the calling event loop search. That of the coordinators' link never does. */
  static void grant() {
    OF_THREAD.set(new LoopTime());
  }

  /** The calling thread's, if it may search and has time left. */
  static @Nullable LoopTime available(long nowNanos) {
    LoopTime time = OF_THREAD.getIfExists();
    if (time == null) {
      return null;
    }
    time.savedNanos =
        Math.min(time.savedNanos + (nowNanos - time.earnedUntilNanos) / 2, MAX_SAVED_NANOS);
    time.earnedUntilNanos = nowNanos;
    return time.savedNanos > 0 ? time : null;
  }

  /** A turn in which the thread was descheduled costs no more than a full one. */
  void spend(long nanos) {
    savedNanos -= Math.min(nanos, MAX_SAVED_NANOS);
  }
}
