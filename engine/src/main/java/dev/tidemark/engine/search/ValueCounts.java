package dev.tidemark.engine.search;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.ArrayUtil;

/**
 * A hash table from byte strings to counts. A string is handled as big-endian <em>words</em> padded
 * with zeros, so a number or a short keyword is hashed and compared in one or two steps.
 *
 * <p>An <em>entry</em> is a place in one array of longs: the count, the length and the words.
 */
public final class ValueCounts {
  private static final int LENGTH = 1;
  private static final int WORDS = 2;

  /** Unknown to whoever chooses the values, so that they cannot be made to collide. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final long MIX = 0x9E3779B97F4A7C15L;

  private long[] entries = new long[128];
  private int end;
  private int size;

  /** One more than an entry, or 0. At most half are taken. */
  private int[] slots = new int[128];

  public static int wordsOf(int length) {
    return (length + Long.BYTES - 1) / Long.BYTES;
  }

  /** Adds to the count of the string at {@code words[from]}, and returns its entry. */
  public int add(long[] words, int from, int length, long count) {
    int span = wordsOf(length);
    int slot = hash(words, from, length) & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int entry = slots[slot] - 1;
      if (length(entry) == length && hasWords(entry, words, from, span)) {
        entries[entry] += count;
        return entry;
      }
    }
    if (end + WORDS + span > entries.length) {
      entries = Arrays.copyOf(entries, 2 * (end + WORDS + span));
    }
    entries[end] = count;
    entries[end + LENGTH] = length;
    for (int w = 0; w < span; w++) {
      entries[end + WORDS + w] = words[from + w];
    }
    int added = end;
    slots[slot] = end + 1;
    end = next(end);
    if (++size > slots.length / 2) {
      grow();
    }
    return added;
  }

  /** Adds to the count of another table's entry, and returns this one's. */
  public int add(ValueCounts other, int entry, long count) {
    return add(other.entries, entry + WORDS, other.length(entry), count);
  }

  public void addTo(int entry, long count) {
    entries[entry] += count;
  }

  public int size() {
    return size;
  }

  /** Entries go from 0 to just before this, in the order that they came. */
  public int end() {
    return end;
  }

  public int next(int entry) {
    return entry + WORDS + wordsOf(length(entry));
  }

  public long count(int entry) {
    return entries[entry];
  }

  public int length(int entry) {
    return (int) entries[entry + LENGTH];
  }

  public byte[] value(int entry) {
    var padded = ByteBuffer.allocate(Long.BYTES * wordsOf(length(entry)));
    for (int at = entry + WORDS; padded.hasRemaining(); at++) {
      padded.putLong(entries[at]);
    }
    return ArrayUtil.copyOfSubArray(padded.array(), 0, length(entry));
  }

  /** Compares two entries' strings as unsigned bytes. */
  public int compare(int a, int b) {
    int order = Arrays.compareUnsigned(entries, a + WORDS, next(a), entries, b + WORDS, next(b));
    return order != 0 ? order : length(a) - length(b);
  }

  public long heapBytes() {
    return (long) Long.BYTES * entries.length + (long) Integer.BYTES * slots.length;
  }

  private boolean hasWords(int entry, long[] words, int from, int span) {
    long difference = 0;
    for (int w = 0; w < span; w++) {
      difference |= entries[entry + WORDS + w] ^ words[from + w];
    }
    return difference == 0;
  }

  private void grow() {
    slots = new int[4 * slots.length];
    for (int entry = 0; entry < end; entry = next(entry)) {
      int slot = hash(entries, entry + WORDS, length(entry)) & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = entry + 1;
    }
  }

  private static int hash(long[] words, int from, int length) {
    long hash = SEED + length;
    for (int w = 0; w < wordsOf(length); w++) {
      hash ^= words[from + w];
      hash = Math.multiplyHigh(hash, MIX) ^ (hash * MIX);
    }
    return (int) ((hash * MIX) >>> Integer.SIZE);
  }
}
