package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * How far one replica on this node has got. It opens one snapshot at a time, each as a difference
 * from the one before, and finishes the one that it began even if the planner has moved on.
 *
 * <p>If a version arrived sooner than a replica could load and open the last, each attempt would
 * otherwise be thrown away, and it would never get in sync. See {@code CatchUpTest}.
 */
final class Replica<S> {
  @Nullable PinnedSnapshot<S> opening;

  /** One that is no longer assigned, and whose last loads it waits for all the same. */
  @Nullable PinnedSnapshot<S> begun;

  /**
   * The last one to open or, once that is dropped and no open is to build on it, the newest that is
   * still open. It may be closed, and its objects freed, but for its patched rows.
   */
  @Nullable PinnedSnapshot<S> reached;

  private long closeUntilMs = Long.MIN_VALUE;

  void opened(PinnedSnapshot<S> snapshot, long nowMs) {
    reached = snapshot;
    boolean quick = nowMs - snapshot.assignedAtMs < Timing.LAG_MS;
    closeUntilMs = quick ? nowMs + Timing.LAG_MS : Long.MIN_VALUE;
  }

  /** Whether it has just shown that it can take a step in the time that a route waits for it. */
  boolean isClose(long nowMs) {
    return nowMs < closeUntilMs;
  }
}
