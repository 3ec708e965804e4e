package dev.tidemark.coordinator;

import dev.tidemark.wire.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the planner's batches, messages and answers out, in order. Encoding them and waking the
 * threads that take them was over a quarter of a busy planner's time, so it has a thread of its
 * own. A planner with nothing else to do spares its write the wake-up of that thread. See
 * journal/what-a-step-costs.md.
 */
final class OutputSender implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OutputSender.class);

  private static final int FEW_ERRANDS = 8;

  private final ExecutorService thread;
  private final AtomicInteger bagsOnThread = new AtomicInteger();
  private List<Runnable> bag = new ArrayList<>();

  /** {@code died} is told of an error that has lost errands, for which the planner would wait. */
  OutputSender(Consumer<Throwable> died) {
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

  /** {@code mayCarry} says that the caller has the time to run a few errands itself. */
  void dispatch(boolean mayCarry) {
    if (bag.isEmpty()) {
      return;
    }
    List<Runnable> errands = bag;
    bag = new ArrayList<>();
    if (mayCarry && errands.size() <= FEW_ERRANDS && bagsOnThread.get() == 0) {
      errands.forEach(OutputSender::run);
      return;
    }
    bagsOnThread.incrementAndGet();
    thread.execute(
        () -> {
          errands.forEach(OutputSender::run);
          bagsOnThread.decrementAndGet();
        });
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
    dispatch(false);
    thread.shutdown();
  }
}
