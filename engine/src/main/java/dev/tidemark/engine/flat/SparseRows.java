package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/**
 * Some rows of a segment, read in place. Each has an <em>index</em>, which is its rank among them.
 *
 * <p>A bitmap turns most other rows away with one read. Each of its bits stands for as many rows as
 * keeps it within a few bytes for each member. Where that is one row, it gives the index too.
 */
final class SparseRows {
  private static final int MOST_BITS_PER_MEMBER = 32;

  /** To look for a member in a block takes as long as to test this many rows in the bitmap. */
  private static final int TESTS_PER_SEARCH = 12;

  /** The members among a block's rows: the position of each there, and its index. */
  static final class Found {
    final int[] positions = new int[Block.CAPACITY];
    final int[] indexes = new int[Block.CAPACITY];
    int size;

    private void addIfBoth(int position, int index) {
      positions[size] = position;
      indexes[size] = index;
      size += ~(position | index) >>> 31;
    }
  }

  final int segmentRows;
  private final ByteBuffer bytes;
  private final int size;

  /** A bit stands for two to the power of this many rows. */
  private final int shift;

  private final int wordsAt;

  /** The index of the first member in each word of the bitmap, and then the size. */
  private final Numbers firsts;

  private final Numbers members;

  /** Those at {@code at}, of a segment of so many rows. */
  SparseRows(ByteBuffer bytes, int at, int rows) {
    this.bytes = bytes;
    segmentRows = rows;
    size = bytes.getInt(at);
    shift = shiftOf(size, rows);
    wordsAt = at + Integer.BYTES;
    int words = wordsOf(rows, shift);
    firsts = new Numbers(bytes, wordsAt + Long.BYTES * words, Numbers.widthOf(size));
    members = new Numbers(bytes, firsts.end(words + 1), Numbers.widthOf(rows));
  }

  /** {@code members} are in order, and there is at least one. */
  static void write(SpillOutput out, int[] members, int rows) {
    int shift = shiftOf(members.length, rows);
    var words = new long[wordsOf(rows, shift)];
    var firsts = new int[words.length + 1];
    for (int row : members) {
      int bit = row >>> shift;
      words[bit / Long.SIZE] |= 1L << bit;
      firsts[bit / Long.SIZE + 1]++;
    }
    out.writeInt(members.length);
    for (int word = 0; word < words.length; word++) {
      out.writeLong(words[word]);
      firsts[word + 1] += firsts[word];
    }
    Numbers.write(out, firsts, Numbers.widthOf(members.length));
    Numbers.write(out, members, Numbers.widthOf(rows));
  }

  private static int shiftOf(int members, int rows) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(rows / MOST_BITS_PER_MEMBER / members);
  }

  private static int wordsOf(int rows, int shift) {
    return ((rows - 1) >>> shift) / Long.SIZE + 1;
  }

  int size() {
    return size;
  }

  /** Where its bytes end. */
  int end() {
    return members.end(size);
  }

  int row(int index) {
    return members.get(index);
  }

  int[] toArray() {
    var rows = new int[size];
    members.read(0, size, rows, 0);
    return rows;
  }

  CandidateSource all() {
    return new RowList(members, 0, size);
  }

  /** Negative if the row is no member. */
  int indexOf(int row) {
    int bit = row >>> shift;
    long word = word(bit >>> 6);
    if ((word >>> bit & 1) == 0) {
      return -1;
    }
    int least = firsts.get(bit >>> 6) + Long.bitCount(word & ~(-1L << bit));
    if (shift == 0) {
      return least;
    }
    int index = new RowList(members, least, size).placeOf(row);
    return index < size && members.get(index) == row ? index : -1;
  }

  /** How many members come before a row. */
  int countBefore(int row) {
    return new RowList(members, 0, size).placeOf(row);
  }

  /** The members among a block's rows, until the next such call with that block. */
  Found among(Block block) {
    Found found = block.found();
    found.size = 0;
    if (block.size == 0) {
      return found;
    }
    int from = firsts.get(block.rows[0] >>> shift >>> 6);
    int to = firsts.get((block.rows[block.size - 1] >>> shift >>> 6) + 1);
    if (to - from <= block.size / TESTS_PER_SEARCH) {
      for (int index = from; index < to; index++) {
        found.addIfBoth(Arrays.binarySearch(block.rows, 0, block.size, row(index)), index);
      }
      return found;
    }
    int likely = likelyAmong(block, found.positions);
    for (int i = 0; i < likely; i++) {
      found.addIfBoth(found.positions[i], indexOf(block.rows[found.positions[i]]));
    }
    return found;
  }

  /**
   * Lists the positions of the rows whose bits are set. That is hard to predict, so nothing
   * branches on it. See {@link Numbers#gather} for the two loops.
   */
  private int likelyAmong(Block block, int[] positions) {
    int[] rows = block.rows;
    int count = 0;
    if (bytes instanceof MappedByteBuffer mapped) {
      for (int i = 0, end = block.size; i < end; i++) {
        int bit = rows[i] >>> shift;
        positions[count] = i;
        count += mapped.get(wordsAt + (bit >>> 3)) >> (bit & 7) & 1;
      }
    } else {
      for (int i = 0, end = block.size; i < end; i++) {
        int bit = rows[i] >>> shift;
        positions[count] = i;
        count += bytes.get(wordsAt + (bit >>> 3)) >> (bit & 7) & 1;
      }
    }
    return count;
  }

  /** Sets each member's bit in {@code byRow} to what its index has in {@code byIndex}. */
  void scatter(FixedBitSet byIndex, FixedBitSet byRow) {
    long[] from = byIndex.getBits();
    long[] to = byRow.getBits();
    if (shift > 0) {
      for (int index = 0; index < size; index++) {
        int row = members.get(index);
        to[row >>> 6] = (to[row >>> 6] & ~(1L << row)) | (from[index >>> 6] >>> index & 1) << row;
      }
      return;
    }
    for (int w = 0, index = 0; index < size; w++) {
      long word = word(w);
      long later = from[Math.min((index >>> 6) + 1, from.length - 1)];
      long bits = from[index >>> 6] >>> index | later << 1 << ~index;
      to[w] = (to[w] & ~word) | Long.expand(bits, word);
      index += Long.bitCount(word);
    }
  }

  private long word(int word) {
    return bytes.getLong(wordsAt + Long.BYTES * word);
  }
}
