package dev.tidemark.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A call on a thread of its own. Whoever ends its future or a later stage of that early, as by
 * cancelling it or timing it out, has given the call up. It is then stopped first, so that the
 * client's next call waits for its fence ({@code GivingUpTest}).
 */
final class AsyncCall<T> {
  private final Thread thread;
  private final Stage<T> result = new Stage<>();
  private volatile boolean stopped;

  /** Completes when the call has returned, with whether it had been stopped. */
  private final CompletableFuture<Boolean> returned = new CompletableFuture<>();

  private AsyncCall(Supplier<T> call, Runnable ended) {
    thread = Thread.ofVirtual().unstarted(() -> run(call, ended));
  }

  static <T> CompletableFuture<T> start(Supplier<T> call, Runnable ended) {
    var started = new AsyncCall<>(call, ended);
    started.thread.start();
    return started.result;
  }

  private void run(Supplier<T> call, Runnable ended) {
    Runnable report;
    try {
      T value = call.get();
      report = () -> result.complete(value);
    } catch (RuntimeException e) {
      report = () -> result.completeExceptionally(e);
    } finally {
      ended.run();
      returned.complete(stopped);
    }

    if (!returned.join()) {
      report.run();
    }
  }

  private boolean stopAnd(BooleanSupplier end) {
    if (returned.isDone()) {
      return end.getAsBoolean();
    }

    stopped = true;
    thread.interrupt();
    boolean unreported = returned.join();
    boolean ended = end.getAsBoolean();
    if (unreported) {
      result.cancel(false);
    }
    return ended;
  }

  private final class Stage<U> extends CompletableFuture<U> {
    @Override
    public boolean complete(U value) {
      return stopAnd(() -> super.complete(value));
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      return stopAnd(() -> super.completeExceptionally(failure));
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      return stopAnd(() -> super.cancel(mayInterrupt));
    }

    @Override
    public <V> CompletableFuture<V> newIncompleteFuture() {
      return new Stage<>();
    }

    /** A copy is made so that its holder cannot end the original. */
    @Override
    public CompletableFuture<U> copy() {
      return completedFuture(true).thenCompose(_ -> this);
    }
  }
}
