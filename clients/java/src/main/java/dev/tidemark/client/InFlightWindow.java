package dev.tidemark.client;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds one collection's searches in flight by the number of its entries.
 *
 * <p>The excess waits here and not for some node's connections. So it goes to a new entry as soon
 * as there is one, is neither hedged nor retried meanwhile, and leaves connections to the other
 * collections on those nodes.
 */
final class InFlightWindow {
  static final int PER_ENTRY = Connections.MAX_IN_USE / 2;

  /** Without entries, as behind a load balancer, only the connections bound the searches. */
  private static final int UNBOUNDED = Integer.MAX_VALUE / 2;

  private static final class Slots extends Semaphore {
    private static final long serialVersionUID = 1;

    Slots() {
      super(UNBOUNDED, true);
    }

    void change(int by) {
      if (by >= 0) {
        release(by);
      } else {
        reducePermits(-by);
      }
    }
  }

  private final Slots slots = new Slots();
  private int size = UNBOUNDED;

  synchronized void fit(int entries) {
    int wanted = entries == 0 ? UNBOUNDED : entries * PER_ENTRY;
    slots.change(wanted - size);
    size = wanted;
  }

  /** Waits for room, to be given back with {@link #leave}. */
  void enter(long patienceMs) {
    try {
      if (!slots.tryAcquire(patienceMs, TimeUnit.MILLISECONDS)) {
        throw new TidemarkException(
            ErrorCode.OVERLOADED,
            "the collection's entries were busy with this client's earlier searches");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "interrupted", e);
    }
  }

  void leave() {
    slots.release();
  }

  boolean hasWaiting() {
    return slots.hasQueuedThreads();
  }
}
