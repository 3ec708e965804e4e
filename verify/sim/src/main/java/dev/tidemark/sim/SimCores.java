package dev.tidemark.sim;

import dev.tidemark.core.keeper.HeatMeter;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A node's cores, for the searches that have a {@link Price}. They take their turns in order, and
 * one that finds about a second of work ahead of it is refused, as on a real node.
 */
final class SimCores {
  /** An entry sees only so much of its own backlog: what a real one has handed to its threads. */
  static final int IN_THE_POOL = 16;

  private static final long FULL_MS = 1_000;

  /**
   * The CPU time of a search, in microseconds.
   *
   * @param call what its entry spends on the client's call
   * @param message what each end spends on an ask of another node
   * @param engine what reading all its shards takes
   */
  record Price(long call, long message, long engine) {
    /** A search of so much in all on a whole copy. It takes three times that on four parts. */
    static Price of(long micros) {
      return new Price(2 * micros / 5, micros / 3, 3 * micros / 5);
    }
  }

  private record Waiter(String collection, long sinceMs, long micros, Runnable start) {}

  private final Simulation sim;
  private final SimNode node;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private long waitingMicros;
  private long freeAtMicros;
  private boolean turnDue;

  SimCores(Simulation sim, SimNode node) {
    this.sim = sim;
    this.node = node;
  }

  /** Queues work of about so much CPU time, and says whether there was room for it. */
  boolean offer(String collection, long micros, Runnable start) {
    HeatMeter.Demand demand = demandOf(collection);
    if (demand != null) {
      demand.arrived();
    }
    if (waitingMicros > FULL_MS * 1_000 * node.info.cores()) {
      return false;
    }
    waiting.add(new Waiter(collection, sim.clock.nowMs(), micros, start));
    waitingMicros += micros;
    takeTurns();
    return true;
  }

  /** Uses some CPU time, and says in how many milliseconds that will have ended. */
  long use(long micros) {
    long nowMicros = 1_000 * sim.clock.nowMs();
    sim.tally.searchMicros += micros;
    freeAtMicros =
        Math.max(freeAtMicros, nowMicros) + (long) (micros / (node.coreShare * node.info.cores()));
    return (freeAtMicros - nowMicros) / 1_000;
  }

  /** In searches of a millisecond, for a simulated one stands for many. A loop has two cores. */
  int backlog() {
    return (int) (waitingMicros / 1_000 * 2 / node.info.cores());
  }

  private void takeTurns() {
    while (!turnDue && !waiting.isEmpty()) {
      long busyMs = freeAtMicros / 1_000 - sim.clock.nowMs();
      if (busyMs > 0) {
        turnDue = true;
        node.after(
            busyMs,
            () -> {
              turnDue = false;
              takeTurns();
            });
      } else {
        start(waiting.remove());
      }
    }
  }

  private void start(Waiter next) {
    waitingMicros -= next.micros();
    HeatMeter.Demand demand = demandOf(next.collection());
    if (demand != null) {
      demand.started(sim.clock.nowMs() - next.sinceMs());
    }
    next.start().run();
  }

  private HeatMeter.@Nullable Demand demandOf(String collection) {
    return node.keeper().demandOf(collection);
  }
}
