package dev.tidemark.client;

import dev.tidemark.api.LineIds;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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

  /**
   * By id, what completes once all its writes so far have ended. It gives the time of the last save
   * among them and those that they waited for, or 0.
   */
  private final Map<String, CompletableFuture<Long>> unended = new HashMap<>();

  private final Duration timeout;
  private final long originNanos = System.nanoTime();
  private volatile long lastSave;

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
    long began = now();
    CompletableFuture<Long> earlier = writesOf(ids);
    var own = new CompletableFuture<Long>();
    // One that is cancelled while it waits must not let later writes past the earlier ones.
    CompletableFuture<Long> all = earlier.thenCombine(own, Math::max);
    ids.forEach(id -> unended.put(id, all));
    var _ = all.thenRun(() -> forget(ids, all));
    return () -> {
      try {
        long change = write.applyAsLong(await(earlier, began));
        long savedAt = now();
        lastSave = savedAt;
        own.complete(savedAt);
        return change;
      } finally {
        own.complete(0L);
      }
    };
  }

  /** Waits for the turn of a call whose caller blocks, and gives that call's deadline. */
  long awaitTurn(Supplier<Set<String>> ids) {
    return await(writesOf(isIdle() ? Set.of() : ids.get()), now());
  }

  private synchronized boolean isIdle() {
    return unended.isEmpty();
  }

  private synchronized CompletableFuture<Long> writesOf(Set<String> ids) {
    List<CompletableFuture<Long>> writes =
        Stream.concat(Stream.of(ANY), (ids.contains(ANY) ? unended.keySet() : ids).stream())
            .map(unended::get)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> writes.stream().mapToLong(CompletableFuture::join).max().orElse(0));
  }

  private synchronized void forget(Set<String> ids, CompletableFuture<Long> ended) {
    ids.forEach(id -> unended.remove(id, ended));
  }

  /**
   * Gives the call's deadline, once its turn has come. Its time starts anew at each save of a write
   * that it waits for, so a long queue for one row costs time and no error. Which saves those were
   * is known only once they have all ended, so until then any save keeps it waiting.
   */
  private long await(CompletableFuture<Long> earlier, long began) {
    long limit = timeout.toNanos();
    for (long left; !earlier.isDone() && (left = Math.max(began, lastSave) + limit - now()) > 0; ) {
      try {
        var _ = earlier.get(left, TimeUnit.NANOSECONDS);
      } catch (TimeoutException | ExecutionException _) {
        // There may have been a save meanwhile.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new TidemarkException(ErrorCode.UNAVAILABLE, "interrupted", e);
      }
    }
    long deadline = earlier.isDone() ? Math.max(began, earlier.join()) + limit : 0;
    if (deadline <= now()) {
      throw new TidemarkException(
          ErrorCode.TIMEOUT,
          "the call was not sent, since this client's earlier writes of its rows took all its time");
    }
    return originNanos + deadline;
  }

  private long now() {
    return System.nanoTime() - originNanos;
  }
}
