package dev.tidemark.coordinator.cells;

import java.util.List;
import java.util.function.LongSupplier;

/** Notices that this process was paused, by a gap in any of its clocks. */
public final class SleepDetector {
  /** The steady clock stops with a suspended machine, and the other can be set back. */
  public static final List<LongSupplier> CLOCKS =
      List.of(() -> System.nanoTime() / 1_000_000, System::currentTimeMillis);

  private final List<LongSupplier> clocks;
  private final long sleepMs;
  private final long[] lastMs;

  SleepDetector(List<LongSupplier> clocks, long sleepMs) {
    this.clocks = clocks;
    this.sleepMs = sleepMs;
    this.lastMs = clocks.stream().mapToLong(LongSupplier::getAsLong).toArray();
  }

  /** Whether it has slept since the last call. To be called well within every {@code sleepMs}. */
  synchronized boolean hasSlept() {
    boolean slept = false;
    for (int i = 0; i < lastMs.length; i++) {
      long nowMs = clocks.get(i).getAsLong();
      slept |= nowMs - lastMs[i] >= sleepMs;
      lastMs[i] = nowMs;
    }
    return slept;
  }
}
