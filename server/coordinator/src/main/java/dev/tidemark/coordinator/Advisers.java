package dev.tidemark.coordinator;

import dev.tidemark.core.planner.state.Adviser;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads on which the planner's {@link Adviser}s think. Each adviser has one question at a
 * time, so there are about as many threads as advisers, and none waits for another.
 */
final class Advisers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Advisers.class);

  private final Runnable wakePlanner;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("adviser-", 1).factory());

  Advisers(Runnable wakePlanner) {
    this.wakePlanner = wakePlanner;
  }

  /** A question that throws is handed back like any other, and so costs only its own answer. */
  void think(Adviser.Question question, Consumer<Adviser.Question> handBack) {
    threads.execute(
        () -> {
          try {
            question.think();
          } catch (RuntimeException | AssertionError e) {
            LOG.error("An adviser failed, and will be asked again", e);
          } finally {
            handBack.accept(question);
            wakePlanner.run();
          }
        });
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
