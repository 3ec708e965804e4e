package dev.tidemark.engine.buffer;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An id that the buffer has a line of. Its bytes alone say which it equals. */
final class BufferedId implements Comparable<BufferedId> {
  static final int NONE = -1;

  final byte[] bytes;
  final int shard;

  /** Where the base has its live row, or {@link #NONE}. */
  final int segment;

  final int row;

  volatile @Nullable RowState latest;

  BufferedId(byte[] bytes, int shard, int segment, int row) {
    this.bytes = bytes;
    this.shard = shard;
    this.segment = segment;
    this.row = row;
  }

  /** What to look an id up by. */
  static BufferedId keyOf(byte[] bytes) {
    return new BufferedId(bytes, NONE, NONE, NONE);
  }

  /** Null if it had no line up to that length. */
  @Nullable RowState at(long length) {
    RowState state = latest;
    while (state != null && state.change > length) {
      state = state.previous;
    }
    return state;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof BufferedId that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** A hash map needs it to stay quick among ids with one hash. */
  @Override
  public int compareTo(BufferedId other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
