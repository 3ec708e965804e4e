package dev.tidemark.coordinator.group;

import dev.tidemark.wire.Reach;

/**
 * How well a member could lead.
 *
 * @param syncMs how long the last sync of its log took, or the present one if that is longer
 * @param waitedMs how long it has waited for syncs since it started
 */
public record Fitness(long syncMs, long waitedMs, Reach.Count reach) {
  /** A quicker disk costs a write too little to be worth a change of leader. */
  private static final long SLOW_MS = 40;

  public static final long HANGING_MS = 1_000;
  private static final int SLOWER_BY = 4;

  /** A member reaches clearly fewer if it lacks one in so many. */
  private static final int FEWER_BY_ONE_IN = 10;

  boolean hangs() {
    return syncMs >= HANGING_MS;
  }

  boolean syncsSlowerThan(Fitness other) {
    return syncMs >= SLOW_MS && syncMs >= SLOWER_BY * other.syncMs;
  }

  boolean reachesFewerThan(Fitness other) {
    return isFewer(reach.nodes(), other.reach.nodes())
        || isFewer(reach.workers(), other.reach.workers());
  }

  private static boolean isFewer(Reach.Peers own, Reach.Peers other) {
    int lacked = other.steady() - own.reached();
    return lacked > 0 && lacked * FEWER_BY_ONE_IN >= other.steady();
  }

  @Override
  public String toString() {
    return "syncs in %d ms and reaches %d nodes and %d workers"
        .formatted(syncMs, reach.nodes().reached(), reach.workers().reached());
  }
}
