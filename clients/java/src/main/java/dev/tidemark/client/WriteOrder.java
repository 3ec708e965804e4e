package dev.tidemark.client;

import dev.tidemark.api.LineIds;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes each change of a collection's rows wait for the client's earlier asynchronous writes of
 * those rows. A caller can stop waiting for a write without the client's knowing, as by timing out
 * {@code allOf}. Its retries would then overwrite that caller's next write ({@code
 * WriteOrderTest}).
 */
final class WriteOrder {
  /** No row has this id. It stands for all of them. */
  private static final String ANY = "";

  static final Set<String> ANY_ROW = Set.of(ANY);

  /** By id, what completes once all its writes so far have ended. */
  private final Map<String, CompletableFuture<Void>> unended = new HashMap<>();

  private final Duration timeout;
  private volatile long savedAtNanos = System.nanoTime();

  WriteOrder(Duration timeout) {
    this.timeout = timeout;
  }

  /** The ids that JSON Lines name, or {@link #ANY_ROW} if they cannot be read. */
  static Set<String> idsIn(byte[] jsonLines) {
    var ids = new HashSet<String>();
    return LineIds.read(jsonLines, ids::add) ? ids : ANY_ROW;
  }

  /**
   * Gives a write its place now. The result must be run once, on any thread.
   *
   * @param write takes its deadline, and gives its change
   */
  synchronized Supplier<Long> enqueue(Set<String> ids, LongUnaryOperator write) {
    long began = System.nanoTime();
    CompletableFuture<Void> earlier = writesOf(ids);
    var own = new CompletableFuture<Void>();
    // One that is cancelled while it waits must not let later writes past the earlier ones.
    CompletableFuture<Void> all = CompletableFuture.allOf(earlier, own);
    ids.forEach(id -> unended.put(id, all));
    var _ = all.thenRun(() -> forget(ids, all));
    return () -> {
      try {
        long change = write.applyAsLong(await(earlier, began));
        savedAtNanos = System.nanoTime();
        return change;
      } finally {
        own.complete(null);
      }
    };
  }

  /** Waits for the turn of a call whose caller blocks, and gives that call's deadline. */
  long awaitTurn(Supplier<Set<String>> ids) {
    return await(writesOf(isIdle() ? Set.of() : ids.get()), System.nanoTime());
  }

  private synchronized boolean isIdle() {
    return unended.isEmpty();
  }

  private synchronized CompletableFuture<Void> writesOf(Set<String> ids) {
    return CompletableFuture.allOf(
        Stream.concat(Stream.of(ANY), (ids.contains(ANY) ? unended.keySet() : ids).stream())
            .map(unended::get)
            .filter(Objects::nonNull)
            .distinct()
            .toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void forget(Set<String> ids, CompletableFuture<Void> ended) {
    ids.forEach(id -> unended.remove(id, ended));
  }

  private long await(CompletableFuture<Void> earlier, long began) {
    for (long left; (left = deadline(began) - System.nanoTime()) > 0; ) {
      if (earlier.isDone()) {
        return deadline(began);
      }
      try {
        earlier.get(left, TimeUnit.NANOSECONDS);
      } catch (TimeoutException | ExecutionException _) {
        // The deadline may have moved.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new TidemarkException(ErrorCode.UNAVAILABLE, "interrupted", e);
      }
    }
    throw new TidemarkException(
        ErrorCode.TIMEOUT,
        "the call was not sent, since this client's earlier writes of its rows took all its time");
  }

  /** It moves while writes are being saved, so a long queue for one row costs time and no error. */
  private long deadline(long began) {
    return began + Math.max(0, savedAtNanos - began) + timeout.toNanos();
  }
}
