package dev.tidemark.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Hands tasks to an event loop in order, with one wake-up for all that come within a gap. */
final class Gathering implements Executor {
  private final ScheduledExecutorService loop;
  private final LongSupplier gapNanos;
  private List<Runnable> waiting = new ArrayList<>();

  /** {@code gapNanos} is asked once for each task. */
  Gathering(ScheduledExecutorService loop, LongSupplier gapNanos) {
    this.loop = loop;
    this.gapNanos = gapNanos;
  }

  @Override
  public synchronized void execute(Runnable task) {
    long gap = gapNanos.getAsLong();
    if (waiting.isEmpty()) {
      var _ = loop.schedule(this::runWaiting, gap, TimeUnit.NANOSECONDS);
    }
    waiting.add(task);
  }

  /** Only the loop may call it. */
  void runWaiting() {
    take().forEach(Runnable::run);
  }

  private synchronized List<Runnable> take() {
    List<Runnable> tasks = waiting;
    waiting = new ArrayList<>();
    return tasks;
  }
}
