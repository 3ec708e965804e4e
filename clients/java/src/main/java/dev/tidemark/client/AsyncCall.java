package dev.tidemark.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A call on a thread of its own. Whoever cancels its future, or times it out, has given the call
 * up. It is then stopped first, so that the client's next call waits for its fence.
 */
final class AsyncCall<T> extends CompletableFuture<T> {
  private final Thread thread;
  private volatile boolean stopped;

  /** Completes when the call has returned, with whether it had been stopped. */
  private final CompletableFuture<Boolean> returned = new CompletableFuture<>();

  private AsyncCall(Supplier<T> call, Runnable ended) {
    thread = Thread.ofVirtual().unstarted(() -> run(call, ended));
  }

  static <T> CompletableFuture<T> start(Supplier<T> call, Runnable ended) {
    var future = new AsyncCall<>(call, ended);
    future.thread.start();
    return future;
  }

  private void run(Supplier<T> call, Runnable ended) {
    Runnable report;
    try {
      T value = call.get();
      report = () -> complete(value);
    } catch (RuntimeException e) {
      report = () -> super.completeExceptionally(e);
    } finally {
      ended.run();
      returned.complete(stopped);
    }
    if (!returned.join()) {
      report.run();
    }
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    stop();
    return super.cancel(mayInterrupt);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    stop();
    return super.completeExceptionally(failure);
  }

  private void stop() {
    if (!returned.isDone()) {
      stopped = true;
      thread.interrupt();
      var _ = returned.join();
    }
  }
}
