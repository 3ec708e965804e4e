package dev.tidemark.core.entry;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Runs events one at a time without a thread of its own. Whoever finds it idle runs its own event
 * and any that arrive meanwhile, so nobody waits and an event may post another.
 */
final class Mailbox {
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(2);
  private boolean running;

  void run(Runnable event) {
    synchronized (this) {
      if (running) {
        waiting.add(event);
        return;
      }
      running = true;
    }
    for (Runnable next = event; next != null; next = take()) {
      next.run();
    }
  }

  private synchronized @Nullable Runnable take() {
    Runnable next = waiting.poll();
    running = next != null;
    return next;
  }
}
