package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.SpillOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * An array of byte strings, read in place: their count, their common length or else -1 and the
 * offset of each and of the end, and then their bytes.
 */
final class Strings {
  private static final int UNEVEN = -1;

  /** A string of up to this length is copied as two words, whatever its length. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private static final VarHandle BIG_ENDIAN =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final ByteBuffer bytes;
  private final int count;
  private final int length;
  private final @Nullable Numbers offsets;
  private final int start;

  Strings(ByteBuffer bytes, int at) {
    this.bytes = bytes;
    count = bytes.getInt(at);
    length = bytes.getInt(at + 4);
    offsets = length == UNEVEN ? Numbers.readWithWidth(bytes, at + 8) : null;
    start = offsets == null ? at + 8 : offsets.end(count + 1);
  }

  /** Writes strings whose lengths are not known ahead. */
  static final class Writer {
    private final SpillOutput out;
    private final SpillOutput bytes;
    private final IntArrayList offsets = IntArrayList.from(0);

    Writer(SpillOutput out) {
      this.out = out;
      bytes = out.newSibling();
    }

    void add(BytesRef string) {
      bytes.writeBytes(string.bytes, string.offset, string.length);
      offsets.add(bytes.size());
    }

    /** Adds a run of another array's strings. */
    void add(Strings strings, int from, int to) {
      int start = strings.offset(from);
      int shift = bytes.size() - start;
      for (int index = from; index < to; index++) {
        offsets.add(shift + strings.offset(index + 1));
      }
      bytes.writeBytes(strings.bytes, start, strings.offset(to) - start);
    }

    /** Nothing reaches the output before this. */
    void finish() {
      writeOffsets(out, offsets.toArray());
      out.take(bytes);
    }
  }

  /** Writes the strings of a table that have these numbers. */
  static void write(SpillOutput out, Distinct strings, int[] numbers) {
    var offsets = new int[numbers.length + 1];
    for (int i = 0; i < numbers.length; i++) {
      offsets[i + 1] = offsets[i] + strings.length(numbers[i]);
    }
    writeOffsets(out, offsets);
    var text = new BytesRef();
    for (int number : numbers) {
      strings.get(number, text);
      out.writeBytes(text.bytes, text.offset, text.length);
    }
  }

  static void write(SpillOutput out, List<byte[]> strings) {
    var offsets = new int[strings.size() + 1];
    for (int i = 0; i < strings.size(); i++) {
      offsets[i + 1] = Math.addExact(offsets[i], strings.get(i).length);
    }
    writeOffsets(out, offsets);
    strings.forEach(out::writeBytes);
  }

  /** Writes all but the strings' bytes, given where each starts and where the last ends. */
  static void writeOffsets(SpillOutput out, int[] offsets) {
    int count = offsets.length - 1;
    int common = count == 0 ? 0 : offsets[1];
    for (int i = 1; i < count; i++) {
      common = offsets[i + 1] - offsets[i] == common ? common : UNEVEN;
    }
    out.writeInt(count);
    out.writeInt(common);
    if (common == UNEVEN) {
      Numbers.writeWithWidth(out, offsets);
    }
  }

  /** The same for strings of one length. */
  static void writeCommonLength(SpillOutput out, int count, int length) {
    out.writeInt(count);
    out.writeInt(count == 0 ? 0 : length);
  }

  boolean areAllOfLength(int bytes) {
    return count == 0 || length == bytes;
  }

  int size() {
    return count;
  }

  int end() {
    return offset(count);
  }

  int totalLength() {
    return end() - start;
  }

  /** The string that has this one of all their bytes. */
  int indexAt(int position) {
    int low = 0;
    for (int high = count; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (offset(middle) - start <= position) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  ByteBuffer slice(int index) {
    return bytes.slice(offset(index), length(index));
  }

  int length(int index) {
    return offset(index + 1) - offset(index);
  }

  int longest() {
    int longest = length;
    for (int index = 0; offsets != null && index < count; index++) {
      longest = Math.max(longest, length(index));
    }
    return longest;
  }

  int byteAt(int index, int offset) {
    return Byte.toUnsignedInt(bytes.get(offset(index) + offset));
  }

  byte[] get(int index) {
    int from = offset(index);
    int to = offset(index + 1);
    Objects.checkFromToIndex(from, to, bytes.limit());
    var string = new byte[to - from];
    bytes.get(from, string);
    return string;
  }

  /** One of a column's numbers, from its {@link SortableBytes}. */
  long getLong(int index) {
    return Long.reverseBytes(bytes.getLong(start + Long.BYTES * index)) ^ Long.MIN_VALUE;
  }

  void prefetchOffset(int index, Prefetch batch) {
    if (offsets != null) {
      offsets.prefetch(index, batch);
    }
  }

  /** Asks for a string's first byte. It reads its offset. */
  void prefetch(int index, Prefetch batch) {
    batch.add(bytes, offset(index));
  }

  void append(int index, BytesRefBuilder into) {
    int from = offset(index);
    int size = offset(index + 1) - from;
    Objects.checkFromIndexSize(from, size, bytes.limit());
    int at = into.length();
    into.grow(at + size + SHORT_BYTES);
    if (size <= SHORT_BYTES && from + SHORT_BYTES <= bytes.limit()) {
      BitUtil.VH_LE_LONG.set(into.bytes(), at, bytes.getLong(from));
      BitUtil.VH_LE_LONG.set(into.bytes(), at + Long.BYTES, bytes.getLong(from + Long.BYTES));
    } else {
      bytes.get(from, into.bytes(), at, size);
    }
    into.setLength(at + size);
  }

  /**
   * Reads a string as big-endian words padded with zeros. It reads whole words, so at least seven
   * more bytes must follow these strings.
   */
  void readWords(int index, int length, long[] into) {
    int from = offset(index);
    for (int w = 0, left = length; left > 0; w++, left -= Long.BYTES) {
      long word = Long.reverseBytes(bytes.getLong(from + Long.BYTES * w));
      into[w] = left < Long.BYTES ? word & ~(-1L >>> (Byte.SIZE * left)) : word;
    }
  }

  /** Compares a string with {@code other}, as unsigned bytes. */
  int compare(int index, byte[] other) {
    int from = offset(index);
    return compare(bytes, from, offset(index + 1) - from, other);
  }

  static int compare(ByteBuffer bytes, int from, int own, byte[] other) {
    int shared = Math.min(own, other.length);
    int at = 0;
    for (; at + Long.BYTES <= shared; at += Long.BYTES) {
      long a = Long.reverseBytes(bytes.getLong(from + at));
      long b = (long) BIG_ENDIAN.get(other, at);
      if (a != b) {
        return Long.compareUnsigned(a, b);
      }
    }
    for (; at < shared; at++) {
      int order = Byte.compareUnsigned(bytes.get(from + at), other[at]);
      if (order != 0) {
        return order;
      }
    }
    return own - other.length;
  }

  /** As {@link Arrays#binarySearch}, in a range that is sorted. */
  int find(int from, int to, byte[] wanted) {
    int low = from;
    int high = to - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, wanted);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1 - low;
  }

  /**
   * The index of each of some strings in a sorted range, or -1. None of either is empty. A binary
   * search waits for memory twice at each step, so these take their steps together, and wait once.
   */
  int[] findEach(int from, int to, byte[][] wanted) {
    var lows = new int[wanted.length];
    var starts = new int[wanted.length];
    var orders = new int[wanted.length];
    Arrays.fill(lows, from);
    for (int left = to - from; left > 1; left -= left / 2) {
      int half = left / 2;
      for (int i = 0; i < lows.length; i++) {
        starts[i] = offset(lows[i] + half);
      }
      for (int i = 0; i < lows.length; i++) {
        orders[i] = Byte.compareUnsigned(bytes.get(starts[i]), wanted[i][0]);
      }
      for (int i = 0; i < lows.length; i++) {
        int order = orders[i] != 0 ? orders[i] : compare(lows[i] + half, wanted[i]);
        lows[i] += order <= 0 ? half : 0;
      }
    }
    Arrays.setAll(lows, i -> from < to && compare(lows[i], wanted[i]) == 0 ? lows[i] : -1);
    return lows;
  }

  /** Where a string starts in the object. */
  int offset(int index) {
    return start + (offsets == null ? index * length : offsets.get(index));
  }
}
