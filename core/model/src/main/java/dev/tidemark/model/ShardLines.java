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
 * @param excess how much more than {@link #MOST_PER_BYTE} allows a copy may take for them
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
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long excess,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unlimitedRows) {
  /** Lines are charged this for each byte, until they are built. Most need far less. */
  public static final int MOST_PER_BYTE = 20;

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
