package dev.tidemark.node.load;

import java.util.function.LongSupplier;

/**
 * Holds large work back until the collector has cleared what earlier work left.
 *
 * <p>What a node holds is charged, but its garbage is not. A dead array that an old object still
 * points to stays until the next marking, and meanwhile G1 grows the heap for each new one. A flood
 * of facets so took a heap of 110 MB to 490 ({@code FloodTest}). The collection runs beside the
 * node's other threads, and only the callers wait for it. See journal/bugs/MEM-9.md.
 */
public final class Garbage {
  /** Twice the young generation, whose own garbage therefore never makes anybody wait. */
  static final long MAX_BYTES = 96 << 20;

  public static final Garbage OF_THIS_PROCESS =
      new Garbage(
          () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(), System::gc);

  private final LongSupplier usedBytes;
  private final Runnable collect;

  /** The least that the heap has held since it was last cleared. The rest may be garbage. */
  private long liveBytes;

  Garbage(LongSupplier usedBytes, Runnable collect) {
    this.usedBytes = usedBytes;
    this.collect = collect;
  }

  /** Call it between pieces of large work, and never on an event loop. */
  public synchronized void awaitRoom() {
    long used = usedBytes.getAsLong();
    if (used - liveBytes > MAX_BYTES) {
      collect.run();
      liveBytes = usedBytes.getAsLong();
    } else {
      liveBytes = Math.min(liveBytes, used);
    }
  }
}
