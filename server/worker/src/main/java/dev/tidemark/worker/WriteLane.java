package dev.tidemark.worker;

import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the writes of one size class, and refuses them past their collection's share. */
final class WriteLane {
  private static final Logger LOG = LoggerFactory.getLogger(WriteLane.class);

  private final ExecutorService threads;
  private final Shares places;
  private final Shares bodies;
  private final BuildMemory memory;
  private final CompletableFuture<@Nullable Void> emptied = new CompletableFuture<>();
  private boolean stopping;
  private int writes;

  /**
   * Makes an idle lane.
   *
   * @param heapBytes its share of the heap: a third for bodies that wait, and the rest for builds
   */
  WriteLane(String name, int maxWrites, long heapBytes) {
    this.threads = Executors.newCachedThreadPool(Threads.named(name));
    this.places = new Shares(maxWrites);
    this.bodies = new Shares(heapBytes / 3);
    this.memory = new BuildMemory(heapBytes - heapBytes / 3);
  }

  <T> CompletableFuture<T> run(String collection, long size, BuildMemory.Work<T> write) {
    return run(collection, size, () -> size, write);
  }

  /**
   * Runs a write on a thread of its own, once there is room in the heap to build it.
   *
   * @param weight as {@link BuildMemory#weigh}, which is worked out on that thread
   */
  <T> CompletableFuture<T> run(
      String collection, long size, LongSupplier weight, BuildMemory.Work<T> write) {
    enter(collection, size);
    try {
      return CompletableFuture.supplyAsync(
              () -> perform(() -> memory.with(weight.getAsLong(), write)), threads)
          .whenComplete((_, _) -> finished(collection, size));
    } catch (RuntimeException | Error e) {
      finished(collection, size);
      throw e;
    }
  }

  /** Runs a step of a write, and has a failure of the store refuse it. */
  static <T> T perform(BuildMemory.Work<T> step) {
    try {
      return step.run();
    } catch (IOException e) {
      LOG.warn("A write failed in the object store: {}", e.toString());
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE, "the object store is failing; see the worker's log", e);
    }
  }

  private synchronized void enter(String collection, long size) {
    if (stopping) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "the worker is stopping");
    }
    if (!places.tryTakeOrFirst(collection, 1)) {
      throw overloaded(collection);
    }
    if (!bodies.tryTakeOrFirst(collection, size)) {
      places.release(collection, 1);
      throw overloaded(collection);
    }
    writes++;
  }

  private static TidemarkException overloaded(String collection) {
    return new TidemarkException(
        ErrorCode.OVERLOADED, "the worker has too many writes of " + collection + " in hand");
  }

  synchronized int inHand() {
    return writes;
  }

  private synchronized void finished(String collection, long size) {
    places.release(collection, 1);
    bodies.release(collection, size);
    if (--writes == 0 && stopping) {
      emptied.complete(null);
    }
  }

  /** Refuses further writes, and gives those in hand a while to finish. */
  void stop(Duration grace) {
    synchronized (this) {
      stopping = true;
      if (writes == 0) {
        emptied.complete(null);
      }
    }
    emptied.completeOnTimeout(null, grace.toMillis(), TimeUnit.MILLISECONDS).join();
    threads.shutdownNow();
  }
}
