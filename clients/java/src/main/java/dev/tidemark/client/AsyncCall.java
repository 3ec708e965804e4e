package dev.tidemark.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A call on a thread of its own. Whoever ends its future or a later stage of that early, as by
 * cancelling it or timing it out, has given the call up. It is then stopped first, so that the
 * client's next call waits for its fence ({@code GivingUpTest}).
 */
final class AsyncCall<T> {
  private final Thread thread;
  private final CallStage<T> result = new CallStage<>(new AwaitedCalls(this));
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

  /** Has the call stop, and says whether it was still under way. */
  boolean interrupt() {
    if (returned.isDone()) {
      return false;
    }
    stopped = true;
    thread.interrupt();
    return true;
  }

  void awaitReturn() {
    returned.join();
  }

  /** A call that was stopped reports no outcome, so its future is ended here. */
  void cancelIfUnreported() {
    if (returned.join()) {
      result.cancel(false);
    }
  }
}
