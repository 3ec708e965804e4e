package dev.tidemark.engine.flat;

import org.apache.lucene.util.FixedBitSet;

/**
 * Finds which {@link Numbers} lie in a range, many at a time. Each {@code long} of them is tested
 * as several <em>lanes</em>, in a loop without branches that the compiler turns into SIMD.
 */
final class RangeMask {
  /**
   * So many words of the mask are made at once, from bytes that fit the processor's first cache.
   */
  private static final int CHUNK_WORDS = 16;

  private final int laneBits;
  private final int lanes;

  /** The highest bit of each lane, and the range's ends in each. */
  private final long signs;

  private final long lows;
  private final long highs;

  /** A product with this has the lanes' highest bits side by side at its top. */
  private final long gatherer;

  private RangeMask(int width, int lowest, int highest) {
    laneBits = Byte.SIZE * width;
    lanes = Long.BYTES / width;
    long ones = Long.divideUnsigned(-1L, (1L << laneBits) - 1);
    signs = ones << (laneBits - 1);
    lows = ones * lowest;
    highs = ones * highest;
    long shifts = 0;
    for (int lane = 0; lane < lanes; lane++) {
      shifts |= 1L << (lane * (laneBits - 1));
    }
    gatherer = shifts;
  }

  /** A bit for each of {@code count} numbers of 1, 2 or 4 bytes. Both ends must fit that width. */
  static FixedBitSet of(Numbers numbers, int count, int lowest, int highest) {
    var range = new RangeMask(numbers.width(), lowest, highest);
    var mask = new FixedBitSet(count);
    int words = count / Long.SIZE;
    var chunk = new long[Math.min(words, CHUNK_WORDS) * range.laneBits];
    for (int word = 0; word < words; word += CHUNK_WORDS) {
      int length = Math.min(CHUNK_WORDS, words - word) * range.laneBits;
      numbers.readPacked(word * Long.SIZE, chunk, length);
      range.test(chunk, length);
      range.pack(chunk, length, mask.getBits(), word);
    }
    for (int at = words * Long.SIZE; at < count; at++) {
      int number = numbers.get(at);
      mask.getBits()[words] |= (long) (~((number - lowest) | (highest - number)) >>> 31) << at;
    }
    return mask;
  }

  /** Leaves in each {@code long} a bit for each of its lanes. */
  private void test(long[] chunk, int length) {
    for (int i = 0; i < length; i++) {
      long inside = atLeast(chunk[i], lows) & atLeast(highs, chunk[i]) & signs;
      chunk[i] = (inside * gatherer) >>> (Long.SIZE - lanes);
    }
  }

  /** The highest bits decide where they differ, and otherwise the difference of the other bits. */
  private long atLeast(long a, long b) {
    return (a & ~b) | (~(a ^ b) & ((a | signs) - (b & ~signs)));
  }

  private void pack(long[] chunk, int length, long[] words, int first) {
    for (int at = 0, word = first; at < length; word++) {
      long bits = 0;
      for (int shift = 0; shift < Long.SIZE; shift += 4 * lanes, at += 4) {
        long low = chunk[at] | chunk[at + 1] << lanes;
        long high = chunk[at + 2] | chunk[at + 3] << lanes;
        bits |= (low | high << (2 * lanes)) << shift;
      }
      words[word] = bits;
    }
  }
}
