package dev.tidemark.core.planner;

import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ShardLines;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The small writes that wait, unsaved, for a node whose tails are being flushed. Room goes to the
 * oldest. If they were refused at once, it would go to new writes while their writers paused, and
 * some would lose that draw for many seconds ({@code CrampedTailsTest}).
 */
final class WaitingAppends {
  /** After this long a write goes on, and is refused if it still lacks room. */
  private static final long PATIENCE_MS = 2_000;

  private static final long MAX_BYTES = 64 << 20;

  /** What a write counts as at least, which bounds their number too. */
  private static final long LEAST_BYTES = 4 << 10;

  private record Waiter(CollectionRuntime collection, long until, long bytes, Runnable resume) {}

  private final Map<Ledger, Queue<Waiter>> queues = new LinkedHashMap<>();
  private long bytes;

  /** Whether a call must wait. If so, {@code resume} is run once it need not. */
  boolean holdsBack(CollectionRuntime collection, Call<?> call, Runnable resume) {
    if (!(call instanceof Call.Append append) || collection.gate().fullOfTails() == null) {
      return false;
    }
    boolean onlyDeletes = true;
    long size = LEAST_BYTES;
    for (ShardLines lines : append.lines()) {
      onlyDeletes &= lines.deletes() == lines.rows();
      size += lines.bytes().length;
    }
    long until = collection.replicas().now() + PATIENCE_MS;
    return !onlyDeletes
        && bytes + size <= MAX_BYTES
        && enqueue(new Waiter(collection, until, size, resume));
  }

  private boolean enqueue(Waiter waiter) {
    Ledger full = waiter.collection().gate().fullOfTails();
    if (full != null) {
      queues
          .computeIfAbsent(full, _ -> new PriorityQueue<>(Comparator.comparingLong(Waiter::until)))
          .add(waiter);
      bytes += waiter.bytes();
    }
    return full != null;
  }

  void advance(long now) {
    if (queues.isEmpty()) {
      return;
    }
    for (Map.Entry<Ledger, Queue<Waiter>> each : List.copyOf(queues.entrySet())) {
      Queue<Waiter> queue = each.getValue();
      while (!queue.isEmpty()
          && (queue.element().until() <= now || !each.getKey().isFullOfTails())) {
        Waiter first = queue.remove();
        bytes -= first.bytes();
        if (first.until() <= now || !enqueue(first)) {
          first.resume().run();
        }
      }
    }
    queues.values().removeIf(Queue::isEmpty);
  }
}
