package dev.tidemark.client;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Has a cluster put every small write into a segment, as a rolling upgrade from 0.6.0 requires. It
 * uses only what that release offers: a listing of a collection's saved pieces waits for its flush.
 */
public final class TailFlush {
  private static final int CALLS_AT_ONCE = 16;
  private static final Duration POLL = Duration.ofMillis(250);

  private final Admin admin;
  private final Duration patience;

  /** The newest write of each collection when it was last flushed. */
  private final Map<String, Long> flushed = new ConcurrentHashMap<>();

  /** {@code patience} is for each collection. */
  public TailFlush(Admin admin, Duration patience) {
    this.admin = admin;
    this.patience = patience;
  }

  /**
   * Returns once no collection has a tail. A later call looks only at those that were written
   * since.
   *
   * @throws TidemarkException if a collection gets small writes after its flush
   */
  public void run() throws InterruptedException {
    if (flushed.isEmpty()) {
      flushWritten();
    }
    flushWritten();
  }

  private void flushWritten() throws InterruptedException {
    var calls = new ArrayList<Callable<Long>>();
    for (CollectionSummary each : admin.collections()) {
      if (flushed.getOrDefault(each.name(), -1L) != each.saved()) {
        calls.add(
            () -> {
              flush(each.name());
              return flushed.put(each.name(), each.saved());
            });
      }
    }
    callAll(calls);
  }

  private void flush(String collection) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        if (flushed.containsKey(collection) && admin.status(collection).tailRows() > 0) {
          throw new TidemarkException(
              ErrorCode.CONFLICT,
              collection
                  + " still gets small writes. Pause every feed until the upgrade is finalized, and run this again");
        }
        admin.savedPieces(collection);
        return;
      } catch (TidemarkException e) {
        if (e.code() == ErrorCode.NOT_FOUND) {
          return;
        } else if (!e.code().retryable() || System.nanoTime() - startNanos > patience.toNanos()) {
          throw e;
        }
      }
      Thread.sleep(POLL.toMillis());
    }
  }

  private static void callAll(List<Callable<Long>> calls) throws InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(CALLS_AT_ONCE);
    try {
      for (Future<Long> call : calls.stream().map(threads::submit).toList()) {
        call.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof TidemarkException refusal
          ? refusal
          : new IllegalStateException(e.getCause());
    } finally {
      threads.shutdownNow();
    }
  }
}
