package dev.tidemark.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches bytes eight at a time. */
final class EightBytes {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long EACH = 0x0101010101010101L;

  private EightBytes() {}

  /** The first place in a range that has either of two ASCII characters, or else its end. */
  static int findEither(char one, char other, byte[] bytes, int from, int to) {
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long found = zerosIn(word ^ (EACH * one)) | zerosIn(word ^ (EACH * other));
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != one && bytes[at] != other) {
      at++;
    }
    return at;
  }

  /** Its lowest bit is in the first byte that is zero, if any is. */
  private static long zerosIn(long word) {
    return (word - EACH) & ~word & (EACH << 7);
  }
}
