package dev.tidemark.core.protocol;

import dev.tidemark.model.ShardLines;

/**
 * What the planner and the nodes agree on about the memory of tails. A flush must pass through a
 * node's slot, which is a fiftieth of its budget. Its output may take half of that. The other half
 * is for a copy to build the rest of the part that the flush ends in.
 */
public final class TailSizes {
  /** Lines that may take more say so themselves. */
  public static final int MOST_PER_BYTE = ShardLines.MOST_PER_BYTE;

  /** The most that any analyzer makes of a byte of a line ({@code TailChargesTest}). */
  public static final int MOST_PER_BYTE_OF_ANY_ANALYZER = 160;

  private static final int PARTS_IN_A_BUDGET = 100;
  private static final long LARGEST_PART_BYTES = 512 << 10;

  private TailSizes() {}

  /** The most lines of several entries that a node builds as one part. */
  public static long partBytes(long budgetBytes) {
    return Math.min(LARGEST_PART_BYTES, budgetBytes / PARTS_IN_A_BUDGET / MOST_PER_BYTE);
  }
}
