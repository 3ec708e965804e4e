package dev.tidemark.engine.analysis;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Distinct terms as UTF-8, numbered in order of their bytes. */
public interface Dictionary {
  /** Above every byte of UTF-8. */
  byte PAST_ALL = (byte) 0xFF;

  /** Stands for the bytes past the end of a term. */
  int ENDED = -1;

  int size();

  byte[] term(int number);

  /** Compares a term with {@code other}, as unsigned bytes. */
  int compare(int number, byte[] other);

  /** One unsigned byte of a term, or {@link #ENDED}. */
  int byteAt(int number, int offset);

  /** Where a term ends, or has its first byte from an offset on that is below a or not ASCII. */
  default int endOfLetters(int number, int from) {
    int end = from;
    while ((byte) byteAt(number, end) >= 'a') {
      end++;
    }
    return end;
  }

  /** The first term that is not below {@code key}, or else {@link #size}. */
  default int ceiling(byte[] key) {
    return ceiling(key, 0, size());
  }

  /** The first term from {@code from} on that is past all that start with these bytes. */
  default int pastPrefix(byte[] bytes, int length, int from) {
    byte[] key = Arrays.copyOf(bytes, length + 1);
    key[length] = PAST_ALL;
    return ceiling(key, from);
  }

  /** Gives the terms that an automaton accepts, in any order. */
  default void scanTypos(TypoAutomaton typos, TypoAutomaton.Found found) {
    typos.scan(this, found);
  }

  /** Gives the numbers of the terms that have these bytes and then a digit. */
  default void scanDigitsAfter(byte[] start, IntConsumer found) {
    byte[] key = Arrays.copyOf(start, start.length + 1);
    key[start.length] = '0';
    int from = ceiling(key);
    key[start.length] = '9' + 1;
    IntStream.range(from, ceiling(key, from)).forEach(found);
  }

  /** As {@link #ceiling(byte[])}, for a term that is probably soon after {@code from}. */
  default int ceiling(byte[] key, int from) {
    int low = from;
    int step = 1;
    for (; low + step <= size() && compare(low + step - 1, key) < 0; step *= 2) {
      low += step;
    }
    return ceiling(key, low, Math.min(size(), low + step - 1));
  }

  /**
   * In a range of terms that share their first {@code depth} bytes, the first whose next byte is at
   * least {@code value}.
   */
  default int firstWith(int from, int to, int depth, int value) {
    return firstNot(from, to, number -> byteAt(number, depth) < value);
  }

  /** As {@link #ceiling(byte[])}, in a range. */
  default int ceiling(byte[] key, int from, int to) {
    return firstNot(from, to, number -> compare(number, key) < 0);
  }

  /** The first number in a range that fails a test, which all before it pass. */
  static int firstNot(int from, int to, IntPredicate isBefore) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBefore.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** {@code terms} are in order. */
  static Dictionary of(List<byte[]> terms) {
    return new Dictionary() {
      @Override
      public int size() {
        return terms.size();
      }

      @Override
      public byte[] term(int number) {
        return terms.get(number);
      }

      @Override
      public int byteAt(int number, int offset) {
        byte[] term = terms.get(number);
        return offset < term.length ? Byte.toUnsignedInt(term[offset]) : ENDED;
      }

      @Override
      public int compare(int number, byte[] other) {
        return Arrays.compareUnsigned(terms.get(number), other);
      }
    };
  }
}
