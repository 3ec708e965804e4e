package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;

/**
 * The lines that one small write has for one shard, checked and in their order.
 *
 * @param bytes JSON Lines, each with its line end. Never modified.
 * @param rows all its lines
 * @param edits those with a revision or a condition, and the patches
 * @param patches those from which a copy may have to build a whole row, which no column patch is
 * @param charge what a copy holds for them, as the node that checked them has worked it out. Those
 *     that 0.6.0 saved have none, and get the most that any lines can take.
 * @param unlimitedRows whether it has patches, and they apply however long their rows become. Those
 *     that 0.6.0 saved do not.
 */
@SuppressWarnings("ArrayRecordComponent") // It compares its bytes itself.
public record ShardLines(
    int shard,
    byte[] bytes,
    int rows,
    int deletes,
    int edits,
    int patches,
    long charge,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unlimitedRows) {
  /** The heap of this record and of its array's header. */
  public static final int OBJECT_BYTES = 72;

  /** No buffer holds more for a byte of a line, beside {@link #MOST_PER_LINE}. */
  public static final int MOST_PER_BYTE = 20;

  public static final int MOST_PER_LINE = 200;

  public ShardLines {
    if (charge == 0) {
      charge = OBJECT_BYTES + (long) MOST_PER_BYTE * bytes.length + (long) MOST_PER_LINE * rows;
    }
  }

  public ShardLines(int shard, byte[] bytes, int rows, int deletes, int edits, int patches) {
    this(shard, bytes, rows, deletes, edits, patches, 0, false);
  }

  /** The length of its longest line. */
  int longest() {
    if (rows == 1) {
      return bytes.length;
    }
    int longest = 0;
    for (int at = 0, start = 0; at < bytes.length; at++) {
      if (bytes[at] == '\n') {
        longest = Math.max(longest, at + 1 - start);
        start = at + 1;
      }
    }
    return longest;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShardLines that
        && shard == that.shard
        && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return 31 * shard + Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return rows + " lines of shard " + shard;
  }
}
