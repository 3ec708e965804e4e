package dev.tidemark.core.planner.memory;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares out the last of one node's room for rows among the collections that send it small writes.
 * A flood of updates held a node at its line with replaced rows, and its neighbours' writes were
 * refused as often as its own ({@code TailRoomTest}).
 */
final class HeadroomShares {
  private static final long PERIOD_MS = 1_000;

  /** What each collection that has lately written has taken in this period. */
  private Map<String, Long> taken = new HashMap<>();

  private long inAll;
  private long endsAt;

  /** Whether a collection has taken more than the others do, and more than stays free. */
  boolean isPastShare(String collection, long free, long now) {
    advance(now);
    long own = taken.getOrDefault(collection, 0L);
    return own > Math.max(0, free) && own * taken.size() > inAll;
  }

  void took(String collection, long bytes, long now) {
    advance(now);
    taken.merge(collection, bytes, Long::sum);
    inAll += bytes;
  }

  /** Those that wrote in the last period count in this one, so a flood cannot be first in each. */
  private void advance(long now) {
    if (now >= endsAt) {
      var writers = new HashMap<String, Long>();
      if (now < endsAt + PERIOD_MS) {
        taken.forEach(
            (collection, bytes) -> {
              if (bytes > 0) {
                writers.put(collection, 0L);
              }
            });
      }
      taken = writers;
      inAll = 0;
      endsAt = now + PERIOD_MS;
    }
  }
}
