package dev.tidemark.node;

import dev.tidemark.core.entry.Entry;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that owns the view keeper. Its queue is bounded by what feeds it: each load, free,
 * open and release ends once, and messages are dropped when it is long.
 */
final class ControlThread implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlThread.class);
  private static final int MAX_QUEUED_MESSAGES = 100_000;
  private static final int MAX_BURST = 1_024;

  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final Thread thread = Thread.ofPlatform().name("keeper").unstarted(this::run);
  private final Runnable advance;
  private volatile boolean closed;

  /** {@code advance} runs after each burst of events, and at least every {@link Entry#TICK_MS}. */
  ControlThread(Runnable advance) {
    this.advance = advance;
  }

  void start() {
    // A ledger that may be wrong must not free anything, and a restart costs only time.
    thread.setUncaughtExceptionHandler(
        (_, bug) -> {
          LOG.error("The view keeper failed, so the process stops", bug);
          Runtime.getRuntime().halt(1);
        });
    thread.start();
  }

  @Override
  public void execute(Runnable event) {
    events.add(event);
  }

  /** Like {@link #execute}, for a message that the protocol can do without. */
  void offer(Runnable message) {
    if (events.size() < MAX_QUEUED_MESSAGES) {
      events.add(message);
    }
  }

  private void run() {
    var burst = new ArrayList<Runnable>();
    try {
      while (!closed) {
        Runnable first = events.poll(Entry.TICK_MS, TimeUnit.MILLISECONDS);
        if (first != null) {
          burst.add(first);
          events.drainTo(burst, MAX_BURST);
          burst.forEach(Runnable::run);
          burst.clear();
        }
        advance.run();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed = true;
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
