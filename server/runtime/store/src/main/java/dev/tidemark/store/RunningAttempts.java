package dev.tidemark.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The attempts at one request. Closing it interrupts those that still run. */
final class RunningAttempts<T> implements AutoCloseable {
  private final ExecutorService threads;
  private final Hedger.Attempt<T> attempt;
  private final Consumer<T> discard;
  private final List<Future<?>> started = new ArrayList<>();
  private final BlockingQueue<Future<T>> ended = new LinkedBlockingQueue<>();
  private int polled;
  private boolean closed;

  RunningAttempts(ExecutorService threads, Hedger.Attempt<T> attempt, Consumer<T> discard) {
    this.threads = threads;
    this.attempt = attempt;
    this.discard = discard;
  }

  void add() throws IOException {
    var outcome = new FutureTask<>(attempt::make);
    try {
      started.add(
          threads.submit(
              () -> {
                outcome.run();
                end(outcome);
              }));
    } catch (RejectedExecutionException e) {
      throw new IOException("the store is closed", e);
    }
  }

  /** The next attempt to end, or null once none has made progress for that long. */
  @Nullable Future<T> poll(long timeoutMs) throws InterruptedException {
    Future<T> outcome;
    long seen;
    do {
      seen = attempt.progress();
      outcome = ended.poll(timeoutMs, TimeUnit.MILLISECONDS);
    } while (outcome == null && attempt.progress() != seen);
    if (outcome != null) {
      polled++;
    }
    return outcome;
  }

  /** Whether some attempt's outcome has yet to be polled. */
  boolean anyOpen() {
    return polled < started.size();
  }

  private synchronized void end(Future<T> outcome) {
    if (!closed) {
      ended.add(outcome);
    } else if (outcome.state() == Future.State.SUCCESS) {
      discard.accept(outcome.resultNow());
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    started.forEach(running -> running.cancel(true));
    ended.forEach(this::end);
  }
}
