package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.apache.lucene.util.StringHelper;

/**
 * A stored hash table from keys to the offsets of terms. A term stands under its own text, and
 * under its English stem, so that one look finds all the forms of a word.
 *
 * <p>A slot has an offset plus one in its low bits, or 0, and bits of the key's hash above. They
 * spare a reader from looking at the terms of neighbouring slots.
 */
final class TermSlots {
  private static final int LIKELY_SLOTS = 3;

  private final ByteBuffer bytes;
  private final int count;
  private final int start;
  private final int offsetBits;

  TermSlots(ByteBuffer bytes, int at, int termsLength) {
    this.bytes = bytes;
    count = bytes.getInt(at);
    start = at + Integer.BYTES;
    offsetBits = bitsOf(termsLength);
  }

  /** Collects the keys. A slot that is taken passes one on to the next. */
  static final class Writer {
    private final IntArrayList hashes = new IntArrayList();
    private final IntArrayList offsets = new IntArrayList();

    void add(byte[] key, int offset) {
      hashes.add(hashOf(key));
      offsets.add(offset);
    }

    void write(SpillOutput out, int termsLength) {
      var slots = new int[hashes.size() + hashes.size() / 3 + 1];
      for (int key = 0; key < hashes.size(); key++) {
        int slot = firstSlot(hashes.get(key), slots.length);
        while (slots[slot] != 0) {
          slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        slots[slot] = hashes.get(key) << bitsOf(termsLength) | (offsets.get(key) + 1);
      }
      out.writeInt(slots.length);
      Numbers.write(out, slots, Integer.BYTES);
    }
  }

  int end() {
    return start + Integer.BYTES * count;
  }

  /** Tries the offsets that may be a key's, and returns the first that passes, or -1. */
  int find(byte[] key, IntPredicate test) {
    int hash = hashOf(key);
    for (int slot = firstSlot(hash, count); ; slot = slot + 1 == count ? 0 : slot + 1) {
      int value = bytes.getInt(start + Integer.BYTES * slot);
      if (value == 0) {
        return -1;
      }
      int unmasked = value ^ (hash << offsetBits);
      if (unmasked >>> offsetBits == 0 && test.test(unmasked - 1)) {
        return unmasked - 1;
      }
    }
  }

  /** The offset that is most likely a key's, or -1. Most keys are in their first few slots. */
  int guess(byte[] key) {
    int hash = hashOf(key);
    int first = firstSlot(hash, count);
    int offset = 0;
    // Which slot has it is hard to predict, so nothing branches on that.
    for (int slot = first; slot < Math.min(count, first + LIKELY_SLOTS); slot++) {
      int unmasked = bytes.getInt(start + Integer.BYTES * slot) ^ (hash << offsetBits);
      offset = Math.max(offset, unmasked & (((unmasked >>> offsetBits) - 1) >> 31));
    }
    return offset > 0 ? offset - 1 : find(key, _ -> true);
  }

  void prefetch(byte[] key, Prefetch batch) {
    batch.add(bytes, start + Integer.BYTES * firstSlot(hashOf(key), count));
  }

  private static int hashOf(byte[] key) {
    return StringHelper.murmurhash3_x86_32(key, 0, key.length, 0);
  }

  private static int firstSlot(int hash, int slots) {
    return (int) ((Integer.toUnsignedLong(hash) * slots) >>> Integer.SIZE);
  }

  private static int bitsOf(int termsLength) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(termsLength);
  }
}
