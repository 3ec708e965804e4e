package dev.tidemark.engine;

import dev.tidemark.api.Filter;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;

/** The rows of one rows object, numbered from 0 in {@link SealedRow#ORDER}. */
public interface RowTable {
  /** The hash that {@link #mayHold} takes. Stored objects depend on it, so it never changes. */
  static long hashOf(byte[] id) {
    return StringHelper.murmurhash3_x64_128(id, 0, id.length, 0)[0];
  }

  int size();

  /** The first row whose shard is {@code shard} or later, or else {@link #size}. */
  int start(int shard);

  byte[] id(int row);

  /** The row of {@code shard} with this id, or else a negative number. */
  int find(int shard, byte[] id);

  /** As {@link #find}, for an id that follows that of row {@code after}, and often closely. */
  default int findAfter(int shard, byte[] id, int after) {
    return find(shard, id);
  }

  /** As {@link #find}, for each of several ids that lie far apart. */
  default int[] findEach(int shard, byte[][] ids) {
    var rows = new int[ids.length];
    Arrays.setAll(rows, at -> find(shard, ids[at]));
    return rows;
  }

  /**
   * Rules out ids more cheaply than {@link #find} does. It writes the index of each hash that the
   * shard may have into {@code maybe}, and returns how many there are.
   */
  default int mayHold(int shard, long[] idHashes, int[] maybe) {
    Arrays.setAll(maybe, index -> index);
    return idHashes.length;
  }

  /**
   * Rules out rows more cheaply than reading them does. It returns a new mask that has every row
   * whose values pass all of these checked filters, and may have others.
   */
  default FixedBitSet mayPass(List<Filter> filters) {
    var all = new FixedBitSet(size());
    all.set(0, size());
    return all;
  }

  /** As {@link SealedRow#seal}. */
  long seal(int row);

  /** The highest {@link #seal} of any row. */
  long newestSeal();

  boolean isDelete(int row);

  byte[] json(int row);

  /** The values of a row that is not a delete. They may be read until the object is closed. */
  default RowFields fields(int row, RowParser parser) {
    return parser.stored(json(row));
  }

  /** Whether any row's {@link #mark} is other than plain. */
  default boolean hasMarks() {
    return false;
  }

  default RowMark mark(int row) {
    return RowMark.PLAIN;
  }

  /** As {@link SealedRow#steps}. */
  default byte[] steps(int row) {
    return SealedRow.NOTHING;
  }

  /** The same, without a copy if that can be. */
  default ByteBuffer stepsInPlace(int row) {
    return ByteBuffer.wrap(steps(row));
  }

  /** The latest epoch that any of its {@link RowMark#isEdit edits} was written in, or 0. */
  default long newestEditEpoch() {
    return 0;
  }
}
