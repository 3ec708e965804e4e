package dev.tidemark.node.search;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time that one event loop may spend searching. Handing a light search to another thread costs
 * more than running it, but a loop that only searched would leave requests unread in its sockets,
 * where they can be neither shared fairly nor refused. So it earns half of the time that passes.
 */
final class LoopTime {
  /** The longest that one search may keep a loop. One that needs more starts again in the pool. */
  static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MAX_SAVED_NANOS = 2 * TURN_NANOS;

  private static final FastThreadLocal<LoopTime> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected LoopTime initialValue() {
          return new LoopTime();
        }
      };

  private long savedNanos;
  private long earnedUntilNanos = System.nanoTime();

  /** The calling thread's, if it is an event loop that has time left. */
  static @Nullable LoopTime available(long nowNanos) {
    if (!FastThreadLocalThread.currentThreadHasFastThreadLocal()) {
      return null;
    }
    LoopTime time = OF_THREAD.get();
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
