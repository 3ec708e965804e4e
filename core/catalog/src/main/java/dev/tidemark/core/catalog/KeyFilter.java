package dev.tidemark.core.catalog;

import java.util.Arrays;

/**
 * A Bloom filter over the keys of one {@link ReceiptBucket}'s runs, with all of a key's bits in one
 * word. Nearly every key that is sought is new, and then costs one read in place of a search in
 * each epoch's run. Expired keys stay in it until the bucket makes a new one.
 */
public final class KeyFilter {
  /** Between these two, one or two new keys in a hundred pass. */
  private static final int FIRST_KEYS_PER_WORD = 5;

  private static final int MAX_KEYS_PER_WORD = 7;

  /** So few keys are then left that all buckets can make new filters in one turn. */
  private static final int MAX_WORDS_PER_KEY = 4;

  /** A filter as an immutable value. */
  @SuppressWarnings("ArrayRecordComponent") // It is never modified.
  public record Image(int added, long[] words) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Image it && added == it.added && Arrays.equals(words, it.words);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(words);
    }
  }

  private int added;
  private long[] words;

  /** Whether an image has these words, so that they must be copied before they change. */
  private boolean shared;

  KeyFilter(int expectedKeys) {
    words = new long[expectedKeys / FIRST_KEYS_PER_WORD + 1];
  }

  KeyFilter(Image image) {
    added = image.added();
    words = image.words();
    shared = true;
  }

  Image image() {
    shared = true;
    return new Image(added, words);
  }

  boolean mayHave(long key) {
    return (~words[wordOf(key)] & bitsOf(key)) == 0;
  }

  void add(long key) {
    if (shared) {
      words = words.clone();
      shared = false;
    }
    words[wordOf(key)] |= bitsOf(key);
    added++;
  }

  /** Whether it is neither too full nor far too large for so many unexpired keys. */
  boolean suits(int keys) {
    return added <= MAX_KEYS_PER_WORD * words.length
        && words.length <= MAX_WORDS_PER_KEY * keys + 1;
  }

  private int wordOf(long key) {
    return (int) Math.unsignedMultiplyHigh(key, words.length);
  }

  /** Four bits of a word. Each shift uses six bits of the key. */
  private static long bitsOf(long key) {
    long hash = key >>> ReceiptBucket.NUMBER_BITS;
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }
}
