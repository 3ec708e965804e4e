package dev.tidemark.node.search;

import dev.tidemark.core.entry.Shares;
import java.util.concurrent.CompletableFuture;

/** Bounds the heap that nodes' replies take at an entry. Each stays until its round ends. */
final class ReplyMemory {
  /**
   * Smaller replies are bounded by the number of searches, and are never refused for their size.
   */
  static final long UNCOUNTED_BYTES = 8 << 10;

  /** See {@link Shares}. */
  static final long MAX_BYTES = 96 << 20;

  private final Shares room = new Shares(MAX_BYTES);

  /** Takes room for a reply until {@code round} ends. False if there is none. */
  boolean hold(String collection, long bytes, CompletableFuture<?> round) {
    if (bytes <= UNCOUNTED_BYTES) {
      return true;
    }
    if (!room.tryTake(collection, bytes)) {
      return false;
    }
    var _ = round.whenComplete((_, _) -> room.release(collection, bytes));
    return true;
  }
}
