package dev.tidemark.engine.parallel;

import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Does the parts of a large write side by side, while this process has cores to spare. Rows that
 * pass between cores cost more, so the many batches of an import each keep to one.
 */
public final class WriteCores {
  private static final int PARALLEL_ROWS = 2_000;
  private static final int MOST_PARALLEL_WRITES =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  /** The large writes that are being parsed or built. */
  private static final AtomicInteger WRITES = new AtomicInteger();

  private WriteCores() {}

  /** Counts a write of about so many rows while {@code work} runs. */
  public static <T> T ofWrite(int rows, Supplier<T> work) {
    if (rows < PARALLEL_ROWS) {
      return work.get();
    }
    WRITES.incrementAndGet();
    try {
      return work.get();
    } finally {
      WRITES.decrementAndGet();
    }
  }

  public static boolean areParallel(int rows) {
    return rows >= PARALLEL_ROWS && WRITES.get() <= MOST_PARALLEL_WRITES;
  }

  public static <A, B> List<B> map(int rows, List<A> parts, Function<A, B> work) {
    return (areParallel(rows) ? parts.parallelStream() : parts.stream()).map(work).toList();
  }

  /** As {@link #map}, while the caller does something else. */
  public static <A, B> Supplier<List<B>> begin(int rows, List<A> parts, Function<A, B> work) {
    return areParallel(rows)
        ? ForkJoinTask.adapt(() -> map(rows, parts, work)).fork()::join
        : () -> map(rows, parts, work);
  }
}
