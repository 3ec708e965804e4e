package dev.tidemark.node.search;

import dev.tidemark.model.TidemarkException;

/**
 * A search that waits for its turn. Exactly one method is called, on its event loop, and neither
 * may throw.
 *
 * <p>It should hold little, and never come to hold its answer. One that waits outlives young
 * collections, and whatever it then points to is promoted after it, dead or alive.
 */
public interface Waiter {
  void start(long waitedMs);

  void refuse(TidemarkException why);
}
