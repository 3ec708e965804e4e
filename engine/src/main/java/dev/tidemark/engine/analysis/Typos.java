package dev.tidemark.engine.analysis;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.UnicodeUtil;

/**
 * The terms that a word could be a misspelling of. An edit adds, drops or changes a letter, or
 * swaps two neighbours.
 *
 * <p>It runs the Levenshtein automaton with a bit for each state, after Wu and Manber. Building
 * Lucene's deterministic one took a quarter of a query's time. {@code TyposTest} holds the two to
 * the same terms.
 */
public final class Typos {
  /** A word has a bit for each letter, and one for having none yet. */
  public static final int MAX_LETTERS = Long.SIZE - 2;

  /**
   * Bit {@code i} is set where the letters read so far can be the word's first {@code i}, with no
   * edit, one or two. A swap is begun where the last letter read is the word's next but one.
   */
  private record State(long exact, long one, long two, long swapFirst, long swapSecond) {}

  private final int[] letters;
  private final boolean twoEdits;
  private final boolean unfinished;

  /** The states from which an edit may be made. */
  private final long editable;

  private final long whole;
  private final State start;

  private Typos(String word, boolean twoEdits, boolean unfinished) {
    this.letters = word.codePoints().toArray();
    this.twoEdits = twoEdits;
    this.unfinished = unfinished;
    editable = twoEdits ? ~1L : ~0L;
    whole = 1L << letters.length;
    start = twoEdits ? new State(1, 1, 1, 0, 0) : new State(1, 0b11, 0, 0, 0);
  }

  /** One edit anywhere. An unfinished word is compared with the start of each term. */
  public static Typos one(String word, boolean unfinished) {
    return new Typos(word, false, unfinished);
  }

  /** Two edits after the first letter. Editing that too would have a scan read most terms. */
  public static Typos two(String word) {
    return new Typos(word, true, false);
  }

  /** Gives the numbers of those terms, or only of those that have the word's first letter. */
  public void scan(Dictionary terms, boolean sameStart, IntConsumer found) {
    byte[] first = utf8(letters[0]);
    int from = sameStart ? terms.ceiling(first) : 0;
    int end = sameStart ? terms.pastPrefix(first, first.length, from) : terms.size();
    var letter = new UnicodeUtil.UTF8CodePoint();
    for (int t = terms.nextOfInterest(from); t < end; t = terms.nextOfInterest(t)) {
      byte[] term = terms.term(t);
      State state = start;
      boolean alive = true;
      int at = 0;
      while (alive && at < term.length && !(unfinished && accepts(state))) {
        State next = step(state, UnicodeUtil.codePointAt(term, at, letter).codePoint);
        alive = reached(next) != 0;
        state = alive ? next : state;
        at += alive ? letter.numBytes : 0;
      }
      if (alive && accepts(state)) {
        found.accept(t);
      }
      t = alive ? t + 1 : terms.ceiling(nextHope(term, at, state, letter.codePoint), t + 1);
    }
  }

  private State step(State from, int letter) {
    long same = 0;
    for (int i = 0; i < letters.length; i++) {
      same |= letters[i] == letter ? 2L << i : 0;
    }
    long exact = from.exact << 1 & same;
    long one = (from.one << 1 & same) | edited(from.exact, exact, from.swapFirst, same);
    long two = twoEdits ? (from.two << 1 & same) | edited(from.one, one, from.swapSecond, same) : 0;
    long swappable = same >>> 2 & editable;
    return new State(exact, one, two, from.exact & swappable, from.one & swappable);
  }

  /**
   * Where one more edit leads: the letter is added, changed, followed by a dropped one, or swapped.
   */
  private long edited(long before, long after, long swapBegun, long same) {
    long from = before & editable;
    long reached = from | from << 1 | (after & editable) << 1 | (swapBegun & same >>> 1) << 2;
    return reached & (2 * whole - 1);
  }

  private long reached(State state) {
    return twoEdits ? state.two : state.one;
  }

  private boolean accepts(State state) {
    return (reached(state) & whole) != 0;
  }

  /**
   * The least that a later term must be, once the letter at {@code at} has led nowhere. No edit is
   * left then, so only one of the word's own letters can lead on.
   */
  private byte[] nextHope(byte[] term, int at, State state, int failed) {
    int least = Integer.MAX_VALUE;
    long swaps = twoEdits ? state.swapSecond : state.swapFirst;
    for (long left = (reached(state) | swaps) & (whole - 1); left != 0; left &= left - 1) {
      int next = letters[Long.numberOfTrailingZeros(left)];
      least = next > failed ? Math.min(least, next) : least;
    }
    byte[] letter = least == Integer.MAX_VALUE ? new byte[] {Dictionary.PAST_ALL} : utf8(least);
    byte[] key = Arrays.copyOf(term, at + letter.length);
    System.arraycopy(letter, 0, key, at, letter.length);
    return key;
  }

  private static byte[] utf8(int letter) {
    return Character.toString(letter).getBytes(StandardCharsets.UTF_8);
  }
}
