package dev.tidemark.coordinator;

import dev.tidemark.wire.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the planner's batches, messages and answers out, in order, on a thread of its own.
 * Encoding them and waking the threads that take them was over a quarter of the planner's time. See
 * journal/what-a-step-costs.md.
 */
final class Courier implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Courier.class);

  private final ExecutorService thread;
  private List<Runnable> bag = new ArrayList<>();

  /** {@code died} is told of an error that has lost errands, for which the planner would wait. */
  Courier(Consumer<Throwable> died) {
    thread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform()
                .daemon()
                .name("courier")
                .uncaughtExceptionHandler((_, error) -> died.accept(error))
                .factory());
    thread.execute(Urgency::claim);
  }

  /** Keeps an errand for the next {@link #dispatch}. Only the planner's thread may call either. */
  @Override
  public void execute(Runnable errand) {
    bag.add(errand);
  }

  void dispatch() {
    if (!bag.isEmpty()) {
      List<Runnable> errands = bag;
      bag = new ArrayList<>();
      thread.execute(() -> errands.forEach(Courier::run));
    }
  }

  private static void run(Runnable errand) {
    try {
      errand.run();
    } catch (RuntimeException e) {
      LOG.error("A message of the planner's was lost", e);
    }
  }

  @Override
  public void close() {
    dispatch();
    thread.shutdown();
  }
}
