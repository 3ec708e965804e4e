package dev.tidemark.node.search;

import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.Garbage;
import dev.tidemark.wire.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Chooses where a search runs: on the caller's event loop if it is light, in the pool if it needs
 * more time, and in a small pool of its own if it needs much heap. Each is tried with a limit, and
 * a search that passes it starts again in the next.
 *
 * <p>A page of 8 MB on each of 32 threads would otherwise take a node far past its allowance. See
 * {@code SearchThreadsTest}.
 */
public final class SearchThreads implements AutoCloseable {
  static final int LARGE_AT_ONCE = 2;

  /** What the hits and facets of all the pool's running searches may come to. */
  static final long POOL_BYTES = 16 << 20;

  private static final long LIGHT_MICROS = 2_000;

  /** Parts that are larger than this in all are not merged and encoded on an event loop. */
  private static final long LOOP_MERGE_BYTES = 128 << 10;

  private final SearchPool pool;
  private final SearchPool large = new SearchPool("search-large", LARGE_AT_ONCE);
  private final long allowedBytes;

  public SearchThreads(int cores) {
    pool = new SearchPool("search", cores);
    allowedBytes = POOL_BYTES / (cores + 1);
  }

  /**
   * Runs a search. A collection that is already queueing leaves the loop to its neighbours.
   *
   * @param usualMicros the CPU time that the collection's searches take
   * @param mayBeLight false for one that is known to be slow
   */
  <T> CompletableFuture<T> run(
      String collection,
      long usualMicros,
      boolean mayBeLight,
      long deadlineNanos,
      Function<Attempt, T> search) {
    long startNanos = System.nanoTime();
    boolean light = mayBeLight && usualMicros <= LIGHT_MICROS && !pool.hasWaiting(collection);
    LoopTime loop = light ? LoopTime.available(startNanos) : null;
    if (loop != null) {
      try {
        var turn =
            Attempt.ofTurn(deadlineNanos, LoopTime.TURN_NANOS, new HeapAllowance(allowedBytes));
        return CompletableFuture.completedFuture(search.apply(turn));
      } catch (HeapAllowance.Exceeded _) {
        return runLarge(collection, usualMicros, deadlineNanos, search);
      } catch (TidemarkException e) {
        if (e.code() != ErrorCode.TIMEOUT) {
          throw e;
        }
      } finally {
        loop.spend(System.nanoTime() - startNanos);
      }
    }
    return CompletableFuture.supplyAsync(
            () -> search.apply(Attempt.inPool(pool, collection, deadlineNanos, allowedBytes)),
            task -> pool.submit(collection, usualMicros, task))
        .exceptionallyCompose(
            failure ->
                Failures.unwrap(failure) instanceof HeapAllowance.Exceeded
                    ? runLarge(collection, usualMicros, deadlineNanos, search)
                    : CompletableFuture.failedFuture(failure));
  }

  private <T> CompletableFuture<T> runLarge(
      String collection, long usualMicros, long deadlineNanos, Function<Attempt, T> search) {
    return CompletableFuture.supplyAsync(
        () -> search.apply(new Attempt(deadlineNanos, HeapAllowance.unlimited())),
        task -> large.submit(collection, usualMicros, paced(task)));
  }

  /** Merges parts of so many bytes: on this thread if it suits, and else next in a pool. */
  void merge(String collection, long bytes, Runnable merge) {
    SearchPool suited = bytes > allowedBytes ? large : pool;
    if (bytes <= LOOP_MERGE_BYTES || suited.ownsCurrentThread() || large.ownsCurrentThread()) {
      merge.run();
    } else {
      suited.finish(collection, suited == large ? paced(merge) : merge);
    }
  }

  private static Runnable paced(Runnable largeWork) {
    return () -> {
      Garbage.OF_THIS_PROCESS.awaitRoom();
      largeWork.run();
    };
  }

  /** See {@link SearchPool#backlog}. */
  public int backlog(String collection) {
    return pool.backlog(collection) + large.backlog(collection);
  }

  boolean hasRoomFor(String collection) {
    return pool.hasRoomFor(collection) && large.hasRoomFor(collection);
  }

  /** Waits for the searches that are running, and drops those that are queued. */
  @Override
  public void close() {
    pool.close();
    large.close();
  }
}
