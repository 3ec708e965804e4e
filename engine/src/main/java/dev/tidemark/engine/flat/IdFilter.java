package dev.tidemark.engine.flat;

import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A Bloom filter of a segment's ids, which turns away 99 in 100 of those that it lacks by reading
 * one word. A shard's ids use the words that correspond to its rows, so a walk of one shard stays
 * in one stretch of memory.
 *
 * @param at where the filter starts in {@code bytes}
 * @param from the first row of the shard that is asked about, whose end is {@code to}
 */
record IdFilter(ByteBuffer bytes, int at, int from, int to) {
  private static final int ROWS_PER_WORD = 5;
  private static final int BITS_PER_ID = 5;

  static void write(SpillOutput out, List<SealedRow> rows, int[] starts) {
    var words = new long[rows.size() / ROWS_PER_WORD + 1];
    for (SealedRow row : rows) {
      long hash = RowTable.hashOf(row.id());
      words[wordOf(hash, starts[row.shard()], starts[row.shard() + 1])] |= bitsOf(hash);
    }
    for (long word : words) {
      out.writeLong(word);
    }
  }

  /** As {@link RowTable#mayHold}. */
  int ask(long[] hashes, int[] maybe) {
    int count = 0;
    for (int i = 0; i < hashes.length; i++) {
      long word = bytes.getLong(at + Long.BYTES * wordOf(hashes[i], from, to));
      if ((bitsOf(hashes[i]) & ~word) == 0) {
        maybe[count++] = i;
      }
    }
    return count;
  }

  private static int wordOf(long hash, int from, int to) {
    return (from + (int) (((hash >>> Integer.SIZE) * (to - from)) >>> Integer.SIZE))
        / ROWS_PER_WORD;
  }

  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_PER_ID; i++) {
      bits |= 1L << (int) (hash >>> (6 * i));
    }
    return bits;
  }
}
