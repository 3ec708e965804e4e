package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;

/**
 * An array of numbers from 0 up, each up to 4 or else 8 bytes wide, read in place.
 *
 * <p>A number is read as the four bytes that end with it, whatever its width, so no read branches.
 * The processor can then wait for many at once. An object's header provides the bytes before the
 * first.
 */
final class Numbers extends RowLengths {
  /** The width of an array that takes no bytes, because each number is its own index. */
  static final int COUNTING = -1;

  private final ByteBuffer bytes;
  private final int width;
  private final int start;
  private final int indexMask;

  Numbers(ByteBuffer bytes, int start, int width) {
    this.bytes = bytes;
    this.start = start;
    this.width = Math.max(0, width);
    indexMask = width == COUNTING ? -1 : 0;
  }

  /** An array that {@link #writeWithWidth} wrote. */
  static Numbers readWithWidth(ByteBuffer bytes, int at) {
    return new Numbers(bytes, at + 1, bytes.get(at));
  }

  static int widthOf(long highest) {
    return highest == 0
        ? 0
        : highest >>> 8 == 0 ? 1 : highest >>> 16 == 0 ? 2 : highest >>> 31 == 0 ? 4 : 8;
  }

  static void writeWithWidth(SpillOutput out, long[] values) {
    writeWithWidth(out, values, false);
  }

  /** {@code roomy} ones are at least four bytes wide. */
  static void writeWithWidth(SpillOutput out, long[] values, boolean roomy) {
    long bits = roomy ? Integer.MAX_VALUE : 0;
    for (long value : values) {
      bits |= value;
    }
    int width = widthOf(bits);
    out.writeByte((byte) width);
    for (int i = 0; width > 0 && i < values.length; i++) {
      out.writeLowBytes(values[i], width);
    }
  }

  static void writeWithWidth(SpillOutput out, int[] values) {
    int bits = 0;
    for (int value : values) {
      bits |= value;
    }
    out.writeByte((byte) widthOf(bits));
    write(out, values, widthOf(bits));
  }

  static void write(SpillOutput out, int[] values, int width) {
    out.writeLowBytes(values, width);
  }

  int width() {
    return width;
  }

  boolean isRoomy() {
    return width >= Integer.BYTES;
  }

  /** Where an array of {@code count} numbers ends. */
  int end(int count) {
    return start + count * width;
  }

  long getLong(int index) {
    return width == 8 ? bytes.getLong(start + 8 * index) : get(index);
  }

  @Override
  int get(int index) {
    return narrowed(bytes.getInt(endOf(index) - Integer.BYTES)) | (index & indexMask);
  }

  void prefetch(int index, Prefetch batch) {
    batch.add(bytes, endOf(index) - 1);
  }

  private int endOf(int index) {
    return start + width * (index + 1);
  }

  private int narrowed(int fourBytes) {
    return (int) (Integer.toUnsignedLong(fourBytes) >>> (Integer.SIZE - Byte.SIZE * width));
  }

  /** Reads a run as it is stored, with several numbers to each of so many {@code longs}. */
  void readPacked(int from, long[] into, int longs) {
    bytes
        .slice(start + width * from, Long.BYTES * longs)
        .order(bytes.order())
        .asLongBuffer()
        .get(into, 0, longs);
  }

  /** Sets the bit of each of the first {@code count} numbers. See {@link #gather} for the loops. */
  void setBits(int count, long[] bits) {
    if (bytes instanceof MappedByteBuffer mapped && indexMask == 0) {
      int first = endOf(0) - Integer.BYTES;
      for (int i = 0; i < count; i++) {
        int number = narrowed(mapped.getInt(first + width * i));
        bits[number >>> 6] |= 1L << number;
      }
    } else {
      for (int i = 0; i < count; i++) {
        bits[get(i) >>> 6] |= 1L << get(i);
      }
    }
  }

  /** Reads a run of neighbours. */
  void read(int from, int count, int[] into, int at) {
    for (int i = 0; i < count; i++) {
      into[at + i] = from + i;
    }
    gather(into, at, at + count, into);
  }

  /**
   * Reads those at some of {@code indexes} into the same places of {@code into}. Mapped bytes have
   * a loop of their own, which the compiler can rid of the checks for the kind of buffer.
   */
  @Override
  void gather(int[] indexes, int from, int to, int[] into) {
    if (bytes instanceof MappedByteBuffer mapped && indexMask == 0) {
      int first = endOf(0) - Integer.BYTES;
      for (int i = from; i < to; i++) {
        into[i] = narrowed(mapped.getInt(first + width * indexes[i]));
      }
    } else {
      for (int i = from; i < to; i++) {
        into[i] = get(indexes[i]);
      }
    }
  }
}
