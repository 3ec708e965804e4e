package dev.tidemark.bench.coordinators;

import dev.tidemark.model.ShardLines;
import java.util.SplittableRandom;

/**
 * What stands for some writes of one shard.
 *
 * @param checksum the sum of a hash of each write's number and lines, so that one which is lost,
 *     repeated or changed shows
 * @param newest the highest number among them
 * @param rows the whole rows that they take, hidden ones too
 */
record ShardSum(long checksum, long newest, long rows) {
  static final ShardSum NONE = new ShardSum(0, 0, 0);

  static ShardSum of(long change, ShardLines lines) {
    long hash = new SplittableRandom((change << 32) + lines.hashCode()).nextLong();
    return new ShardSum(hash, change, lines.rows() - lines.edits());
  }

  ShardSum plus(ShardSum other) {
    return new ShardSum(
        checksum + other.checksum, Math.max(newest, other.newest), rows + other.rows);
  }

  ShardSum withRows(long others) {
    return new ShardSum(checksum, newest, others);
  }
}
