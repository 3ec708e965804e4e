package dev.tidemark.engine.lucene;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.store.ByteBuffersDataOutput;

/** An array of numbers from 0 up, read in place: a width of 0, 1, 2, 4 or 8 bytes, then each. */
final class Numbers {
  private final ByteBuffer bytes;
  private final int width;
  private final int start;

  Numbers(ByteBuffer bytes, int at) {
    this.bytes = bytes;
    this.width = bytes.get(at);
    this.start = at + 1;
  }

  static void write(ByteBuffersDataOutput out, long[] values) {
    long all = 0;
    for (long value : values) {
      all |= value;
    }
    int width = all == 0 ? 0 : all >>> 8 == 0 ? 1 : all >>> 16 == 0 ? 2 : all >>> 31 == 0 ? 4 : 8;
    out.writeByte((byte) width);
    for (long value : values) {
      switch (width) {
        case 0 -> {}
        case 1 -> out.writeByte((byte) value);
        case 2 -> out.writeShort((short) value);
        case 4 -> out.writeInt((int) value);
        default -> out.writeLong(value);
      }
    }
  }

  /** Where an array of {@code count} numbers ends. */
  int end(int count) {
    return start + count * width;
  }

  long getLong(int index) {
    return width == 8 ? bytes.getLong(start + 8 * index) : get(index);
  }

  int get(int index) {
    return switch (width) {
      case 0 -> 0;
      case 1 -> bytes.get(start + index) & 0xFF;
      case 2 -> bytes.getChar(start + 2 * index);
      default -> bytes.getInt(start + 4 * index);
    };
  }

  /** Reads many at once, choosing the width once. */
  void gather(int[] indexes, int count, int[] into) {
    switch (width) {
      case 0 -> Arrays.fill(into, 0, count, 0);
      case 1 -> {
        for (int i = 0; i < count; i++) {
          into[i] = bytes.get(start + indexes[i]) & 0xFF;
        }
      }
      case 2 -> {
        for (int i = 0; i < count; i++) {
          into[i] = bytes.getChar(start + 2 * indexes[i]);
        }
      }
      default -> {
        for (int i = 0; i < count; i++) {
          into[i] = bytes.getInt(start + 4 * indexes[i]);
        }
      }
    }
  }
}
