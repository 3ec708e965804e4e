package dev.tidemark.node.search;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that search slices, shared fairly between collections.
 *
 * <p>Each collection has its own queue, and the one that has used the least time goes next. None
 * may take the last thread, so a light search never waits for another collection's heavy ones. A
 * queue that has stopped moving refuses at once, which leaves the caller time to ask elsewhere.
 */
public final class SearchPool implements AutoCloseable {
  static final int MAX_QUEUED = 4_096;
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The most work that a collection may queue for each core, however suddenly it comes. */
  static final long MAX_QUEUED_MICROS = 500_000;

  private record Task(Runnable work, long queuedAtNanos) {}

  /** A collection that has searches queued or running. */
  private static final class Tenant {
    final String collection;
    final ArrayDeque<Task> queue = new ArrayDeque<>();
    int running;
    long usedNanos;

    Tenant(String collection, long usedNanos) {
      this.collection = collection;
      this.usedNanos = usedNanos;
    }
  }

  final BooleanSupplier warm;
  private final int cores;
  private final List<Thread> threads = new ArrayList<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition runnable = lock.newCondition();
  private final Map<String, Tenant> tenants = new LinkedHashMap<>();
  private final AtomicInteger queued = new AtomicInteger();

  /** The usage of the tenant last served. A newcomer starts there, with no credit saved up. */
  private long floorNanos;

  private boolean closed;

  /**
   * Until the JVM is {@code warm}, its slowness is no sign of overload, and only a full queue
   * refuses.
   */
  public SearchPool(int cores, BooleanSupplier warm) {
    this.warm = warm;
    this.cores = cores;
    for (int i = 0; i <= cores; i++) {
      threads.add(Thread.ofPlatform().daemon().name("search-" + i).start(this::serve));
    }
  }

  /** About how many searches a new one of this collection would wait behind, as turns go round. */
  public int backlog(String collection) {
    if (queued.get() == 0) {
      return 0;
    }
    lock.lock();
    try {
      Tenant own = tenants.get(collection);
      int rounds = own == null ? 0 : own.queue.size();
      int ahead = 0;
      for (Tenant tenant : tenants.values()) {
        ahead += Math.min(tenant.queue.size(), rounds);
      }
      return ahead;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Queues {@code work}, which must not throw.
   *
   * @param usualMicros the CPU time that the collection's searches take
   * @throws TidemarkException if it would wait too long
   */
  void submit(String collection, long usualMicros, Runnable work) {
    long nowNanos = System.nanoTime();
    lock.lock();
    try {
      if (closed || queued.get() >= MAX_QUEUED) {
        throw overloaded(collection);
      }
      Tenant tenant = tenant(collection);
      Task oldest = tenant.queue.peek();
      boolean slow =
          tenant.queue.size() * usualMicros > cores * MAX_QUEUED_MICROS
              || (oldest != null && nowNanos - oldest.queuedAtNanos() > MAX_WAIT_NANOS);
      if (tenant.queue.size() >= MAX_QUEUED / 4 || (slow && warm.getAsBoolean())) {
        throw overloaded(collection);
      }
      tenant.queue.add(new Task(work, nowNanos));
      added(tenant);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Queues the last step of a search ahead of its collection's others. It is never refused, which
   * would waste the work done, and the entry bounds how many searches can get this far.
   */
  void finish(String collection, Runnable work) {
    lock.lock();
    try {
      Tenant tenant = tenant(collection);
      Task oldest = tenant.queue.peek();
      // It takes the age of the search that it passes, so that the queue looks no shorter.
      tenant.queue.addFirst(
          new Task(work, oldest == null ? System.nanoTime() : oldest.queuedAtNanos()));
      added(tenant);
    } finally {
      lock.unlock();
    }
  }

  boolean ownsCurrentThread() {
    return threads.contains(Thread.currentThread());
  }

  /** Whether any of a collection's searches wait for a thread. */
  boolean hasWaiting(String collection) {
    return backlog(collection) > 0;
  }

  private Tenant tenant(String collection) {
    return tenants.computeIfAbsent(collection, name -> new Tenant(name, floorNanos));
  }

  private void added(Tenant tenant) {
    queued.incrementAndGet();
    if (tenant.running < cores) {
      runnable.signal();
    }
  }

  private static TidemarkException overloaded(String collection) {
    return new TidemarkException(
        ErrorCode.OVERLOADED, "too many searches of " + collection + " wait for a core");
  }

  private void serve() {
    lock.lock();
    try {
      while (!closed) {
        Tenant tenant = leastServed();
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

  private @Nullable Tenant leastServed() {
    Tenant least = null;
    for (Tenant tenant : tenants.values()) {
      if (!tenant.queue.isEmpty()
          && tenant.running < cores
          && (least == null || tenant.usedNanos < least.usedNanos)) {
        least = tenant;
      }
    }
    return least;
  }

  @SuppressWarnings("LockNotBeforeTry") // It gives up its caller's lock while the search runs.
  private void runNext(Tenant tenant) {
    Task task = tenant.queue.remove();
    queued.decrementAndGet();
    tenant.running++;
    floorNanos = Math.max(floorNanos, tenant.usedNanos);
    if (leastServed() != null) {
      runnable.signal();
    }
    lock.unlock();
    long startNanos = System.nanoTime();
    try {
      task.work().run();
    } finally {
      lock.lock();
      tenant.usedNanos += System.nanoTime() - startNanos;
      if (--tenant.running == 0 && tenant.queue.isEmpty()) {
        tenants.remove(tenant.collection);
      }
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
