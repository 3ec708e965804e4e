package dev.tidemark.coordinator.group;

import dev.tidemark.core.catalog.history.Breaks;

/**
 * Whether the group owes its catalog a {@link Breaks#skip}. A majority that has restarted may all
 * be on older disks, so each orders one before it passes the gate, and no leader plans until that
 * is logged ({@code OldDiskTest}).
 *
 * <p>Members exchange this in their polls, and do not save it: if a majority forgets it, they order
 * another. If they forget only that a skip was logged, a second one does no harm.
 *
 * @param ordered names the latest order, or is 0
 * @param logged names the latest order that has been carried out
 */
public record SkipOrders(long ordered, long logged) {
  public static final SkipOrders NONE = new SkipOrders(0, 0);

  public boolean isOwed() {
    return ordered > logged;
  }

  /** The clock puts a new order above any that only an absent member remembers. */
  SkipOrders order(long unixTimeMs) {
    return isOwed() ? this : new SkipOrders(Math.max(unixTimeMs, logged + 1), logged);
  }

  public SkipOrders carriedOut() {
    return new SkipOrders(ordered, ordered);
  }

  SkipOrders merge(SkipOrders other) {
    return new SkipOrders(Math.max(ordered, other.ordered), Math.max(logged, other.logged));
  }
}
