package dev.tidemark.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;

/** Waiting for I/O that another thread does. */
public final class Interruptible {
  private Interruptible() {}

  /**
   * Does socket I/O so that an interrupt ends it. A platform thread that reads a socket ignores
   * interrupts, so abandoned requests to a store that hangs would pile up (S3FailureTest). A
   * virtual thread's socket is closed.
   */
  static <T> T call(Hedger.Attempt<T> io) throws IOException {
    return call(io, ChronoUnit.CENTURIES.getDuration(), () -> 0);
  }

  /** The same, and gives up once {@code progress} has stayed the same for {@code patience}. */
  static <T> T call(Hedger.Attempt<T> io, Duration patience, LongSupplier progress)
      throws IOException {
    var task = new FutureTask<>(io::make);
    Thread thread = Thread.startVirtualThread(task);
    try {
      for (long seen = progress.getAsLong(); !thread.join(patience); seen = progress.getAsLong()) {
        if (progress.getAsLong() == seen) {
          thread.interrupt();
          throw new IOException("the store took no byte for " + patience.toSeconds() + " s");
        }
      }
    } catch (InterruptedException e) {
      thread.interrupt();
      throw interrupted(e);
    }
    return resultOf(task);
  }

  /** Waits for a task, and gives its result or throws what it threw. */
  public static <T> T await(Future<T> task) throws IOException {
    try {
      return task.get();
    } catch (ExecutionException _) {
      return resultOf(task);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  /** The result of a finished task, or what it threw. */
  public static <T> T resultOf(Future<T> finished) throws IOException {
    if (finished.state() == Future.State.SUCCESS) {
      return finished.resultNow();
    }
    switch (finished.exceptionNow()) {
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case Throwable e -> throw new IllegalStateException(e);
    }
  }

  /** Keeps the thread's interrupt, and gives what an I/O method throws for it. */
  public static IOException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    var failure = new InterruptedIOException("interrupted");
    failure.initCause(cause);
    return failure;
  }
}
