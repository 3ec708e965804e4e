package dev.tidemark.node.search;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that search slices, shared fairly between collections.
 *
 * <p>Collections take turns by a {@link FairQueue}. None may take the last thread, so a light
 * search never waits for another collection's heavy ones. Nothing is refused here. The queues stay
 * short because {@link Turns} starts a search only while its collection {@linkplain #hasRoomFor has
 * room}.
 */
final class SearchPool implements AutoCloseable {
  /**
   * Enough to keep a core busy until an event loop looks again. A search counts once for each
   * millisecond that it takes, up to this.
   */
  static final int QUEUED_PER_CORE = 16;

  private final int cores;
  private final List<Thread> threads = new ArrayList<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition runnable = lock.newCondition();
  private final FairQueue<Runnable> queue = new FairQueue<>();

  /** The queue's size, for a look without the lock. */
  private volatile int queued;

  /** How many threads are working. It is changed under the lock, and read without. */
  private final AtomicInteger running = new AtomicInteger();

  private boolean closed;

  SearchPool(String name, int cores) {
    this.cores = cores;
    for (int i = 0; i <= cores; i++) {
      threads.add(Thread.ofPlatform().daemon().name(name + "-" + i).start(this::serve));
    }
  }

  /**
   * About how many light searches a new one of this collection would wait behind, as turns go
   * round.
   */
  int backlog(String collection) {
    return read(() -> queue.costAhead(collection));
  }

  /**
   * Queues {@code work}, which must not throw.
   *
   * @param usualMicros the CPU time that the collection's searches take
   */
  void submit(String collection, long usualMicros, Runnable work) {
    long weight = Math.clamp(usualMicros / 1_000, 1, QUEUED_PER_CORE);
    enqueue(() -> queue.addLast(collection, work, weight));
  }

  /** Queues the last step of a search ahead of its collection's others. */
  void finish(String collection, Runnable work) {
    enqueue(() -> queue.addFirst(collection, work, 1));
  }

  /** Runs {@code work} on at most so many of the {@link #spareThreads}. */
  void lend(String collection, int most, Runnable work) {
    enqueue(
        () -> {
          for (int left = Math.min(most, spareThreads()); left > 0; left--) {
            queue.addLast(collection, work, 1);
          }
        });
  }

  /**
   * How many more threads may help running searches, or less than 0 if some should stop. Nearly
   * half the cores are left to the event loops, whose searches the pool does not see.
   */
  int spareThreads() {
    return cores / 2 + 1 - running.get() - queued;
  }

  boolean ownsCurrentThread() {
    return threads.contains(Thread.currentThread());
  }

  /** Whether any of a collection's searches wait for a thread. */
  boolean hasWaiting(String collection) {
    return waiting(collection) > 0;
  }

  /**
   * One core gets the room of two, so that its backlog can grow enough to spill to other copies.
   */
  boolean hasRoomFor(String collection) {
    return waiting(collection) < QUEUED_PER_CORE * Math.max(2, cores);
  }

  private int waiting(String collection) {
    return read(() -> queue.cost(collection));
  }

  private int read(LongSupplier ofQueue) {
    if (queued == 0) {
      return 0;
    }
    lock.lock();
    try {
      return (int) ofQueue.getAsLong();
    } finally {
      lock.unlock();
    }
  }

  private void enqueue(Runnable add) {
    lock.lock();
    try {
      add.run();
      queueChanged();
    } finally {
      lock.unlock();
    }
  }

  private void queueChanged() {
    queued = queue.size();
    if (next() != null) {
      runnable.signal();
    }
  }

  private FairQueue.@Nullable Tenant<Runnable> next() {
    return queue.leastServed(tenant -> tenant.running() < cores);
  }

  private void serve() {
    lock.lock();
    try {
      while (!closed) {
        FairQueue.Tenant<Runnable> tenant = next();
        if (tenant == null) {
          runnable.awaitUninterruptibly();
        } else {
          runNext(tenant);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // It gives up its caller's lock while the search runs.
  private void runNext(FairQueue.Tenant<Runnable> tenant) {
    Runnable task = queue.start(tenant);
    queueChanged();
    running.incrementAndGet();
    lock.unlock();
    long startNanos = System.nanoTime();
    try {
      task.run();
    } finally {
      lock.lock();
      running.decrementAndGet();
      queue.finished(tenant, System.nanoTime() - startNanos);
    }
  }

  /** Waits for the searches that are running, and drops those that are queued. */
  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      runnable.signalAll();
    } finally {
      lock.unlock();
    }
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
