package dev.tidemark.engine.parallel;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.search.TaskExecutor;

/**
 * The threads that help large jobs. They are not those of {@link WriteCores}, where a writer would
 * wait behind a graph that takes minutes. A job does by itself what none of them has begun.
 */
public final class JobCores {
  public static final int COUNT = Runtime.getRuntime().availableProcessors();
  public static final TaskExecutor TASKS = new TaskExecutor(new ForkJoinPool(COUNT));

  /** A segment of fewer rows is built on its job's own thread. */
  public static final int LEAST_ROWS = 1 << 16;

  private JobCores() {}

  /** Runs tasks on so many rows: side by side if those are many, and otherwise in order. */
  public static void run(int rows, Runnable... tasks) {
    if (rows < LEAST_ROWS) {
      for (Runnable task : tasks) {
        task.run();
      }
    } else {
      var _ = call(Stream.of(tasks).map(Executors::callable).toList());
    }
  }

  public static <A, B> List<B> map(List<A> items, Function<A, B> work) {
    return call(items.stream().<Callable<B>>map(item -> () -> work.apply(item)).toList());
  }

  /** Returns or throws only once none of them runs any more. */
  private static <T> List<T> call(List<Callable<T>> tasks) {
    try {
      return TASKS.invokeAll(tasks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
