package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.collection.Tail;

/**
 * The planner's few choices that depend on the deployment.
 *
 * @param replaceAfterMs how long a node may be down before its copies are made again elsewhere
 * @param epochMs the length of an upload epoch. Uploads last ten of them, and receipts twenty.
 * @param maxSegmentBytes the largest charge that workers give a segment, however large the nodes
 *     and the workers' heaps
 * @param checkpointBytes how much of a coordinator's heap all checkpoints may take
 */
public record PlannerSettings(
    long replaceAfterMs, long epochMs, long maxSegmentBytes, long checkpointBytes) {

  private static final long MAX_COPIED_BYTES = 1L << 30;

  private static final long MIN_RECEIPTS = 1 << 20;

  public static final PlannerSettings DEFAULTS = new PlannerSettings(30_000, 60_000, 512L << 20);

  /** With the checkpoints that a heap of 2 GiB has room for. */
  public PlannerSettings(long replaceAfterMs, long epochMs, long maxSegmentBytes) {
    this(replaceAfterMs, epochMs, maxSegmentBytes, checkpointsIn(2L << 30));
  }

  /** An eighth, since a restore has several encoded copies on the heap beside the catalog. */
  public static long checkpointsIn(long heapBytes) {
    return heapBytes / 8;
  }

  /**
   * How many receipts a coordinator keeps freely: one for each 64 bytes of heap, which is 29% of
   * it.
   */
  public long receipts() {
    return Math.max(checkpointBytes / 8, MIN_RECEIPTS);
  }

  /** How much of a coordinator's heap all fields, settings and synonyms may take. */
  public long definitionBytes() {
    return checkpointBytes;
  }

  /** How many collections and drafts a cell may have: one for each 10 KiB of heap. */
  public long collections() {
    return checkpointBytes / checkpointsIn(10 << 10);
  }

  /** How much of a coordinator's heap the writes that wait for a switch or a drop may take. */
  public long waitingBytes() {
    return checkpointBytes / 2;
  }

  /** How much of a coordinator's heap the checkpoints of dropped collections may take. */
  public long droppedBytes() {
    return checkpointBytes / 2;
  }

  /**
   * How much of a coordinator's heap all tails may take: a quarter. A member that loads a snapshot
   * has the old ones and the new for a moment, and they settle at half of this.
   */
  public long tailBytes() {
    return 2 * checkpointBytes;
  }

  /** How much one tail may take. A draft or a drop must be able to keep a copy of it. */
  public long bytesPerTail() {
    return Math.min(Tail.MAX_BYTES, copiedBytes());
  }

  /**
   * The unit of the rooms for what is saved whole again and again: the lines that drafts copy from
   * tails, sources' positions, and the log that waits for the archive.
   */
  public long copiedBytes() {
    return Math.min(checkpointBytes / 2, MAX_COPIED_BYTES);
  }
}
