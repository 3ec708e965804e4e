package dev.tidemark.node.search;

import dev.tidemark.core.protocol.Shares;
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

  /** One {@link SteppedCall} for each of two collections. */
  private final Shares stepped = new Shares(3);

  /** Whether a round's replies could be held if no other search were under way. */
  static boolean fitAlone(long bytes) {
    return Shares.allows(bytes, bytes, MAX_BYTES);
  }

  /** Takes the place of a {@link SteppedCall} until it ends. False if there is none. */
  boolean holdSteps(String collection, CompletableFuture<?> search) {
    return hold(stepped, collection, 1, search);
  }

  /** Takes room for a reply until {@code round} ends. False if there is none. */
  boolean hold(String collection, long bytes, CompletableFuture<?> round) {
    return bytes <= UNCOUNTED_BYTES || hold(room, collection, bytes, round);
  }

  private static boolean hold(
      Shares shares, String collection, long amount, CompletableFuture<?> until) {
    if (!shares.tryTake(collection, amount)) {
      return false;
    }
    var _ = until.whenComplete((_, _) -> shares.release(collection, amount));
    return true;
  }
}
