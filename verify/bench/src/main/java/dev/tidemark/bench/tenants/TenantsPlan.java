package dev.tidemark.bench.tenants;

import java.time.Duration;

/**
 * The size and the load of one run.
 *
 * @param nodeBytes each node's budget
 * @param searches each second, of the active collections
 * @param wakes each second
 * @param writes each second, half of them to sleepers
 * @param sweep how long the sweep may take before it is cut short
 */
public record TenantsPlan(
    int collections,
    int nodes,
    long nodeBytes,
    int workers,
    int searches,
    int wakes,
    int writes,
    Duration warmup,
    Duration timed,
    Duration sweep,
    long seed) {

  static final int COPIES = 2;

  /** All copies would take so many times the nodes' memory. */
  static final int OVERCOMMIT = 5;

  public TenantsPlan {
    if (collections < 100
        || nodes < COPIES
        || nodeBytes < 32 << 20
        || workers < 1
        || searches < 1
        || wakes < 2
        || writes < 1
        || !timed.isPositive()) {
      throw new IllegalArgumentException(
          "it takes at least 100 collections, 2 nodes of 32m, a worker, a timed second, and a search, a write and 2 wakes a second");
    }
  }

  long memoryBytes() {
    return nodes * nodeBytes;
  }

  /** Of one copy of every collection. */
  long dataBytes() {
    return OVERCOMMIT * memoryBytes() / COPIES;
  }
}
