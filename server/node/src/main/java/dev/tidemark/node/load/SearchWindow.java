package dev.tidemark.node.load;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Bounds the searches that an engine has in hand. The others wait in the node, where they can still
 * be refused. In a busy engine's pipe they would be answered long after their callers had gone, and
 * every load and free would wait behind them. See {@code SearchWindowTest}.
 */
final class SearchWindow {
  private final String engine;
  private final int size;
  private final Semaphore places;

  SearchWindow(String engine, int size) {
    this.engine = engine;
    this.size = size;
    this.places = new Semaphore(size, true);
  }

  /**
   * Starts {@code search} with the milliseconds that it has left. It waits for half its time at
   * most, which leaves the rest to the engine or to another replica.
   */
  <T> CompletableFuture<T> run(long timeoutMs, LongFunction<CompletableFuture<T>> search) {
    return run(1, timeoutMs, search);
  }

  /** The same, once every other search has been answered, and with none beside it. */
  <T> CompletableFuture<T> runAlone(long timeoutMs, LongFunction<CompletableFuture<T>> search) {
    return run(size, timeoutMs, search);
  }

  private <T> CompletableFuture<T> run(
      int taken, long timeoutMs, LongFunction<CompletableFuture<T>> search) {
    CompletableFuture<Long> leftMs =
        !places.hasQueuedThreads() && places.tryAcquire(taken)
            ? CompletableFuture.completedFuture(timeoutMs)
            : CompletableFuture.supplyAsync(
                () -> await(taken, timeoutMs), Thread::startVirtualThread);
    return leftMs.thenCompose(
        left ->
            CompletableFuture.completedFuture(left)
                .thenCompose(search::apply)
                .whenComplete((_, _) -> places.release(taken)));
  }

  private long await(int taken, long timeoutMs) {
    long start = System.nanoTime();
    try {
      if (places.tryAcquire(taken, timeoutMs / 2, TimeUnit.MILLISECONDS)) {
        return Math.max(1, timeoutMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw overloaded();
  }

  TidemarkException overloaded() {
    return new TidemarkException(
        ErrorCode.OVERLOADED, "too many searches wait for the engine " + engine);
  }
}
