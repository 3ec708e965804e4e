package dev.tidemark.engine.flat;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Some rows of one segment, a bit for each. A search uses it again for the next segment, and its
 * work then follows that segment's size, so tiny segments stay cheap after a large one.
 */
final class RowSet {
  /** Only the first {@link #length} count. */
  long[] words = {};

  int length;

  /** Empties it for a segment of so many rows. */
  RowSet reset(int rows) {
    length = Math.ceilDiv(rows, Long.SIZE);
    if (words.length < length) {
      words = new long[length + length / 8];
    } else {
      Arrays.fill(words, 0, length, 0);
    }
    return this;
  }

  void add(int row) {
    words[row >>> 6] |= 1L << row;
  }

  void addAll(Numbers rows, int count) {
    rows.setBits(count, words);
  }

  void addAll(RowSet other) {
    for (int w = 0; w < length; w++) {
      words[w] |= other.words[w];
    }
  }

  /** Adds the rows of a source through an empty block. */
  void addAll(CandidateSource rows, Block block) {
    for (int next = 0; next < CandidateSource.END; block.size = 0) {
      next = rows.fill(block, next, CandidateSource.END);
      for (int i = 0; i < block.size; i++) {
        add(block.rows[i]);
      }
    }
  }

  void addRange(int from, int to) {
    if (from < to) {
      int first = from >>> 6;
      int last = (to - 1) >>> 6;
      long head = -1L << from;
      long tail = -1L >>> -to;
      words[first] |= first == last ? head & tail : head;
      if (first < last) {
        Arrays.fill(words, first + 1, last, -1L);
        words[last] |= tail;
      }
    }
  }

  void retainAll(RowSet other) {
    for (int w = 0; w < length; w++) {
      words[w] &= other.words[w];
    }
  }

  void removeAll(RowSet other) {
    for (int w = 0; w < length; w++) {
      words[w] &= ~other.words[w];
    }
  }

  void removeAll(BitSet rows) {
    long[] gone = rows.toLongArray();
    for (int w = 0; w < Math.min(length, gone.length); w++) {
      words[w] &= ~gone[w];
    }
  }

  /** Its first row from this one on, or {@link CandidateSource#END}. */
  int next(int row) {
    long wanted = -1L << row;
    for (int w = row >>> 6; w < length; w++, wanted = -1L) {
      if ((words[w] & wanted) != 0) {
        return w * Long.SIZE + Long.numberOfTrailingZeros(words[w] & wanted);
      }
    }
    return CandidateSource.END;
  }

  int size() {
    int size = 0;
    for (int w = 0; w < length; w++) {
      size += Long.bitCount(words[w]);
    }
    return size;
  }
}
