package dev.tidemark.engine;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.cursors.LongCursor;
import dev.tidemark.model.Sha256;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * The groups of some matches of a search with {@code group_by}. A group may have rows in any shard,
 * so parts cannot just send counts. They send a 64-bit hash of each value.
 */
public final class Groups {
  /** Past this many values nothing is counted, which bounds what a part sends. */
  public static final int MAX_VALUES = 100_000;

  /** What a value takes in the set, at its emptiest. */
  public static final int VALUE_BYTES = 3 * Long.BYTES;

  /** Beside the longest ids, the deepest page's keys of this length are within its limit. */
  private static final int MAX_KEY_BYTES = 128;

  private final LongHashSet values = new LongHashSet();

  /** The rows without the field, each of which is a group. */
  private long alone;

  public boolean isPastLimit() {
    return values.size() > MAX_VALUES;
  }

  /** Returns whether the value is new. */
  public boolean add(byte[] value) {
    return add(hashOf(value));
  }

  /**
   * What tells a hit's group from the others: a short value itself, or else its digest behind a
   * byte that no UTF-8 has. The key of a key is that key.
   */
  public static byte[] keyOf(byte[] value) {
    if (value.length <= MAX_KEY_BYTES) {
      return value;
    }
    byte[] digest = Sha256.of(value);
    return ByteBuffer.allocate(1 + digest.length).put((byte) 0xFF).put(digest).array();
  }

  /** The same in every process. */
  public static long hashOf(byte[] value) {
    return StringHelper.murmurhash3_x64_128(value, 0, value.length, 0)[0];
  }

  private boolean add(long hash) {
    return !isPastLimit() && values.add(hash);
  }

  public void addRowWithoutValue() {
    alone++;
  }

  public void addAll(Groups other) {
    alone += other.alone;
    for (LongCursor each : other.values) {
      add(each.value);
    }
  }

  /** Null if there are too many. */
  public @Nullable Long count() {
    return isPastLimit() ? null : alone + values.size();
  }

  long heapBytes() {
    return (long) VALUE_BYTES * values.size();
  }

  void write(DataOutput out) throws IOException {
    out.writeVLong(alone);
    out.writeVInt(values.size());
    for (LongCursor each : values) {
      out.writeLong(each.value);
    }
  }

  static Groups read(DataInput in) throws IOException {
    var groups = new Groups();
    groups.alone = in.readVLong();
    for (int left = in.readVInt(); left > 0; left--) {
      groups.add(in.readLong());
    }
    return groups;
  }
}
