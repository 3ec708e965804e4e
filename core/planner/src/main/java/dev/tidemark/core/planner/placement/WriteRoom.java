package dev.tidemark.core.planner.placement;

/**
 * The room that one copy of a collection needs for its small writes, beside what it has now: for
 * its tail, and for the rows that those writes hide until they are compacted.
 *
 * <p>That is about 10 s of its writes. From half of that to double, it shrinks as the copy grows,
 * and grows as the copy shrinks. Their sum therefore stands still while flushes and compactions
 * come and go, and no copy moves on their account ({@code
 * BalanceTest.aSteadyFeedMovesLittleOnceItHasRoom}).
 */
final class WriteRoom {
  /** A write's weight falls to 1/e in this time, so the weights add up to so long a run of them. */
  private static final double MEMORY_MS = 10_000;

  /** With less than this of recent writes, a collection has no feed. */
  private static final long TRACE_BYTES = 16 << 10;

  /** The writes count for so many steps at most. A tail of twice that is pushed back anyway. */
  private static final int MOST_STEPS = 2;

  private double recentBytes;
  private long atMs;
  private long level;
  private long bytes;

  /** Takes in what was written since the last call, and what the copy has now. */
  void follow(long written, long saved, long step, long nowMs) {
    recentBytes = recentBytes * StrictMath.exp((atMs - nowMs) / MEMORY_MS) + written;
    atMs = nowMs;
    long recent = recentBytes < TRACE_BYTES ? 0 : Math.min((long) recentBytes, MOST_STEPS * step);
    if (level < saved + recent / 2 || level > saved + 2 * recent) {
      level = saved + recent;
    }
    bytes = level - saved;
  }

  long bytes() {
    return bytes;
  }
}
