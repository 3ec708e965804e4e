package dev.tidemark.node;

import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Keeps the heap to the process's allowance, by collecting it whenever it has grown past that.
 *
 * <p>The serial collector leaves old garbage alone until the heap reaches {@code -Xmx}. A low
 * {@code -Xmx} would stop that too, but would kill a node whose live objects passed it for a
 * moment.
 */
public final class HeapLimit {
  /** How far the heap may grow from its first size, besides what objects are charged for. */
  static final long GROWTH_BYTES = 64L << 20;

  /** After a collection, the next waits for this many times its length. */
  static final int REST_PER_PAUSE = 50;

  /** It waits less once the heap has grown twice as far as it should. */
  static final int URGENT_REST_PER_PAUSE = 5;

  static final Duration POLL = Duration.ofMillis(100);
  private static final Duration IDLE_POLL = Duration.ofSeconds(2);

  /** The JVM's heap. */
  interface Heap {
    long committedBytes();

    /** Collects and shrinks it, and returns how long that took. */
    Duration collect();
  }

  private final Heap heap;
  private final long allowedBytes;
  private final LongSupplier chargedBytes;
  private volatile long collectedToBytes;
  private Duration lastPause = Duration.ZERO;
  private Duration rested = Duration.ZERO;

  HeapLimit(Heap heap, LongSupplier chargedBytes) {
    this.heap = heap;
    this.allowedBytes = heap.committedBytes() + GROWTH_BYTES;
    this.chargedBytes = chargedBytes;
  }

  /** Watches this JVM until it exits. It must run nothing but {@code node}. */
  public static void enforce(NodeProcess node) {
    var limit = new HeapLimit(new OwnHeap(), node::chargedHeapBytes);
    node.beforeLargeSearches(limit::awaitRoom);
    Thread.ofPlatform().name("heap-limit").daemon().start(limit::run);
  }

  private void run() {
    try {
      while (true) {
        if (excessBytes() <= 0) {
          awaitCollection();
        }
        Thread.sleep(POLL);
        check();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A heap grows when it is collected, so an idle node need hardly be looked at. */
  private void awaitCollection() throws InterruptedException {
    var collected = new ReferenceQueue<Object>();
    var canary = new PhantomReference<>(new Object(), collected);
    long startNanos = System.nanoTime();
    try {
      collected.remove(IDLE_POLL.toMillis());
    } finally {
      Reference.reachabilityFence(canary);
    }
    rested = rested.plusNanos(System.nanoTime() - startNanos);
  }

  private long excessBytes() {
    return heap.committedBytes() - allowedBytes - chargedBytes.getAsLong();
  }

  /**
   * Whether large searches must wait for the next collection. Each leaves tens of MiB in the old
   * generation, so a flood of them took a node 300 MiB past its limit within one rest. A heap that
   * a collection could not shrink holds nobody up ({@code HeapLimitTest}).
   */
  boolean isOverdue() {
    return excessBytes() > GROWTH_BYTES && heap.committedBytes() > collectedToBytes + GROWTH_BYTES;
  }

  private void awaitRoom() {
    while (isOverdue()) {
      LockSupport.parkNanos(POLL.toNanos() / 10);
    }
  }

  /** Collects if need be. It is called after each {@link #POLL}. */
  void check() {
    rested = rested.plus(POLL);
    long excess = excessBytes();
    int rest = excess > GROWTH_BYTES ? URGENT_REST_PER_PAUSE : REST_PER_PAUSE;
    if (excess > 0 && rested.compareTo(lastPause.multipliedBy(rest)) > 0) {
      lastPause = heap.collect();
      collectedToBytes = heap.committedBytes();
      rested = Duration.ZERO;
    }
  }

  private static final class OwnHeap implements Heap {
    @Override
    public long committedBytes() {
      return Runtime.getRuntime().totalMemory();
    }

    @Override
    public Duration collect() {
      long start = System.nanoTime();
      System.gc();
      return Duration.ofNanos(System.nanoTime() - start);
    }
  }
}
