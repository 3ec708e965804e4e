package dev.tidemark.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Moves an object's ranges or parts side by side, since a store limits the speed of each request.
 * Every object has one stream of its own, so that none waits for another. Its further streams come
 * from a pool that the whole process shares.
 */
final class Streams {
  /** At the 70 MB/s of one request to S3, so many fill a link of 10 Gbit/s. */
  static final int PER_OBJECT = 16;

  static final Streams DOWN = new Streams("store-range-", 64);
  static final Streams UP = new Streams("store-part-", 64);

  /**
   * For fetching ahead, which takes no load's streams, and has many only while the link is free.
   */
  static final Streams AHEAD = new Streams("store-ahead-", 256);

  interface Step<T> {
    void run(T item) throws IOException;
  }

  private final Semaphore shared;
  private final ExecutorService threads;

  private Streams(String name, int sharedStreams) {
    shared = new Semaphore(sharedStreams, true);
    threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name(name, 1).factory());
  }

  /** Runs {@code step} on every item. The first failure, or an interrupt, interrupts the rest. */
  <T> void forEach(List<T> items, int width, Step<T> step) throws IOException {
    if (items.size() <= 1) {
      for (T item : items) {
        step.run(item);
      }
      return;
    }
    var work = new Work<>(items, step);
    var streams = new ArrayList<Future<?>>();
    try {
      streams.add(threads.submit(work));
      while (streams.size() < Math.min(width, items.size())) {
        streams.add(threads.submit(() -> runShared(work)));
      }
      Interruptible.await(work.ended);
    } finally {
      work.ended.cancel(false);
      streams.forEach(stream -> stream.cancel(true));
    }
  }

  private void runShared(Runnable work) {
    try {
      shared.acquire();
    } catch (InterruptedException _) {
      return; // The other streams have done it all.
    }
    try {
      work.run();
    } finally {
      shared.release();
    }
  }

  private static final class Work<T> implements Runnable {
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final Queue<T> waiting;
    private final AtomicInteger unfinished;
    private final Step<T> step;

    Work(List<T> items, Step<T> step) {
      this.waiting = new ConcurrentLinkedQueue<>(items);
      this.unfinished = new AtomicInteger(items.size());
      this.step = step;
    }

    @Override
    public void run() {
      try {
        for (T item = waiting.poll(); item != null && !ended.isDone(); item = waiting.poll()) {
          step.run(item);
          if (unfinished.decrementAndGet() == 0) {
            ended.complete(true);
          }
        }
      } catch (IOException | RuntimeException | Error e) {
        ended.completeExceptionally(e);
      }
    }
  }
}
