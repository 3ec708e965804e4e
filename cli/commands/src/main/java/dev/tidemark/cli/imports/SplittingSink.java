package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Saves a batch of upserts in parts, if it lacks room. An upsert is weighed by the largest row that
 * it could meet, so a small file never fitted beside long rows ({@code SplittingSinkTest}).
 *
 * <p>The client fences a write that is cancelled. If that was saved all the same, its rows are
 * saved again, which is as harmless as importing them again.
 */
final class SplittingSink implements Batches.Sink {
  private final Batches.Sink whole;
  private final LongSupplier roomRefusals;
  private final Duration patience;
  private final AtomicInteger maxLines = new AtomicInteger(Integer.MAX_VALUE);
  private final Map<Long, List<Long>> changesByLast = new ConcurrentHashMap<>();

  /**
   * @param roomRefusals how many attempts of any write have got {@code no_room}
   * @param patience how long compactions get to make room
   */
  SplittingSink(Batches.Sink whole, LongSupplier roomRefusals, Duration patience) {
    this.whole = whole;
    this.roomRefusals = roomRefusals;
    this.patience = patience;
  }

  @Override
  public CompletableFuture<Long> write(byte[] jsonLines) {
    List<String> lines = new String(jsonLines, UTF_8).lines().toList();
    return CompletableFuture.supplyAsync(() -> save(lines), Thread::startVirtualThread);
  }

  /** The changes of all parts of the batch that ended with this one. */
  List<Long> changesOf(long last) {
    return changesByLast.getOrDefault(last, List.of(last));
  }

  private long save(List<String> lines) {
    var changes = new ArrayList<Long>();
    try {
      for (int from = 0; from < lines.size(); ) {
        int count = Math.min(maxLines.get(), lines.size() - from);
        Optional<Long> change = tryToSave(lines.subList(from, from + count));
        if (change.isPresent()) {
          changes.add(change.get());
          from += count;
          maxLines.compareAndSet(count, count + Math.ceilDiv(count, 8));
        } else {
          maxLines.accumulateAndGet(Math.ceilDiv(count, 4), Math::min);
        }
      }
    } catch (CompletionException e) {
      // A refusal would be reported as a batch of which nothing is saved.
      String why = String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
      throw changes.isEmpty() ? e : new TidemarkException(ErrorCode.UNAVAILABLE, why, e);
    }
    if (changes.size() > 1) {
      changesByLast.put(changes.getLast(), changes);
    }
    return changes.getLast();
  }

  /** Empty if the write was given up for lack of room. */
  private Optional<Long> tryToSave(List<String> lines) {
    long before = roomRefusals.getAsLong();
    CompletableFuture<Long> change = whole.write((String.join("\n", lines) + "\n").getBytes(UTF_8));
    while (lines.size() > 1 && !change.isDone()) {
      change.copy().completeOnTimeout(0L, patience.toNanos(), TimeUnit.NANOSECONDS).join();
      if (roomRefusals.getAsLong() > before && change.cancel(true)) {
        return Optional.empty();
      }
    }
    return Optional.of(change.join());
  }
}
