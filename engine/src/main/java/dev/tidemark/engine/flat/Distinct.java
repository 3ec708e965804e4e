package dev.tidemark.engine.flat;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Numbers distinct byte strings from 0, as they arrive, and sorts them. Most of a build is finding
 * words and values here. Lucene's table reads three places in memory to find one; this one keeps a
 * string of up to eight bytes in its slot, and reads one.
 */
final class Distinct {
  /** Strings that are alike this far are sorted by comparing them. */
  private static final int DEEPEST = 64;

  /** A table is at most half full, and from this length on three quarters, to spare the heap. */
  private static final int ROOMY_SLOTS = 1 << 20;

  /** Differs between processes, so that no input can be made to collide. */
  private static final long MULTIPLIER =
      0x9E3779B97F4A7C15L ^ (Integer.toUnsignedLong(StringHelper.GOOD_FAST_HASH_SEED) << 1);

  /** Each slot has a key, and then the string's length above its number plus one. */
  private long[] slots = new long[2 * 8];

  /** The strings end to end, with room to read eight bytes from any place in them. */
  private byte[] bytes = new byte[4 * Long.BYTES];

  private int[] starts = new int[8];
  private int size;

  int size() {
    return size;
  }

  /** Makes room for so many strings in one step. */
  void expect(int count) {
    if (4 * count > slots.length) {
      growTo(BitUtil.nextHighestPowerOfTwo(4 * count));
    }
  }

  /** A string's number, or -1 if it has none. */
  int find(byte[] text) {
    return numberOf(text, 0, text.length, false);
  }

  int numberOf(BytesRef text) {
    return numberOf(text.bytes, text.offset, text.length);
  }

  int numberOf(byte[] text, int from, int length) {
    return numberOf(text, from, length, true);
  }

  private int numberOf(byte[] text, int from, int length, boolean mayAdd) {
    long key =
        length > Long.BYTES
            ? StringHelper.murmurhash3_x86_32(text, from, length, StringHelper.GOOD_FAST_HASH_SEED)
            : packed(text, from, length);
    for (int slot = slotOf(key); ; slot = (slot + 2) & (slots.length - 1)) {
      long entry = slots[slot + 1];
      if (entry == 0) {
        return mayAdd ? add(slot, key, text, from, length) : -1;
      }
      int number = (int) entry - 1;
      if (slots[slot] == key
          && entry >>> Integer.SIZE == length
          && (length <= Long.BYTES
              || Arrays.equals(
                  bytes, starts[number], starts[number + 1], text, from, from + length))) {
        return number;
      }
    }
  }

  /** Points {@code into} at a string, until the next is added, and returns it. */
  BytesRef get(int number, BytesRef into) {
    into.bytes = bytes;
    into.offset = starts[number];
    into.length = length(number);
    return into;
  }

  int length(int number) {
    return starts[number + 1] - starts[number];
  }

  int totalLength() {
    return starts[size];
  }

  /** The numbers, in the unsigned order of their strings. */
  int[] sorted() {
    var order = new int[size];
    Arrays.setAll(order, number -> number);
    sort(order, new long[size], 0, size, 0);
    return order;
  }

  /**
   * Sorts strings that share their first {@code depth} bytes. The next few bytes and the number
   * make one long, which the JDK sorts with vector instructions.
   */
  private void sort(int[] order, long[] keys, int from, int to, int depth) {
    if (depth >= DEEPEST) {
      Integer[] boxed = Arrays.stream(order, from, to).boxed().toArray(Integer[]::new);
      Arrays.sort(boxed, (a, b) -> get(a, new BytesRef()).compareTo(get(b, new BytesRef())));
      for (int i = from; i < to; i++) {
        order[i] = boxed[i - from];
      }
      return;
    }
    int taken = Long.numberOfLeadingZeros(size) / Byte.SIZE;
    long numberBits = taken == Long.BYTES ? 0 : -1L >>> (Byte.SIZE * taken);
    for (int i = from; i < to; i++) {
      int left = Math.min(length(order[i]) - depth, taken);
      long next = left <= 0 ? 0 : Long.reverseBytes(packed(bytes, starts[order[i]] + depth, left));
      keys[i] = (next | order[i]) ^ Long.MIN_VALUE;
    }
    Arrays.sort(keys, from, to);
    for (int i = from, run = from; i < to; i++) {
      order[i] = (int) (keys[i] & numberBits);
      if (i + 1 == to || ((keys[i] ^ keys[i + 1]) & ~numberBits) != 0) {
        if (i > run) {
          sort(order, keys, run, i + 1, depth + taken);
        }
        run = i + 1;
      }
    }
  }

  /** Up to eight bytes, the first lowest. */
  private static long packed(byte[] text, int from, int length) {
    if (length > 0 && from + Long.BYTES <= text.length) {
      return (long) BitUtil.VH_LE_LONG.get(text, from) & (-1L >>> (Long.SIZE - Byte.SIZE * length));
    }
    long packed = 0;
    for (int i = length - 1; i >= 0; i--) {
      packed = packed << Byte.SIZE | (text[from + i] & 0xFF);
    }
    return packed;
  }

  private int slotOf(long key) {
    long mixed = (key ^ (key >>> 29)) * MULTIPLIER;
    return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * MULTIPLIER) >>> 33) & (slots.length - 2);
  }

  private int add(int slot, long key, byte[] text, int from, int length) {
    int at = starts[size];
    if (at + length + Long.BYTES > bytes.length) {
      bytes = ArrayUtil.grow(bytes, Math.addExact(at + length + Long.BYTES, at / 2));
    }
    if (size + 2 > starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    System.arraycopy(text, from, bytes, at, length);
    starts[++size] = at + length;
    slots[slot] = key;
    slots[slot + 1] = (long) length << Integer.SIZE | size;
    if (slots.length < ROOMY_SLOTS ? 4 * size > slots.length : size > slots.length / 8 * 3) {
      growTo(slots.length * (slots.length < 1 << 13 ? 4 : 2));
    }
    return size - 1;
  }

  private void growTo(int length) {
    long[] old = slots;
    slots = new long[length];
    for (int from = 0; from < old.length; from += 2) {
      if (old[from + 1] != 0) {
        int slot = slotOf(old[from]);
        while (slots[slot + 1] != 0) {
          slot = (slot + 2) & (slots.length - 1);
        }
        slots[slot] = old[from];
        slots[slot + 1] = old[from + 1];
      }
    }
  }
}
