package dev.tidemark.engine.analysis;

import java.nio.charset.StandardCharsets;

/**
 * The terms that a word could be a misspelling of. An edit adds, drops or changes a letter, or
 * swaps two neighbours.
 *
 * <p>It runs the Levenshtein automaton with a bit for each state, after Wu and Manber. Building
 * Lucene's deterministic one took a quarter of a query's time. {@code TyposTest} holds the two to
 * the same terms. A {@link TypoAutomaton} finds them in a dictionary.
 */
public final class Typos {
  /** A word has a bit for each letter, and one for having none yet. */
  public static final int MAX_LETTERS = Long.SIZE - 2;

  /**
   * Bit {@code i} is set where the letters read so far can be the word's first {@code i}, with no
   * edit, one or two. A swap is begun where the last letter read is the word's next but one.
   */
  record State(long exact, long one, long two, long swapFirst, long swapSecond) {}

  /** Each one's UTF-8 as a number. */
  private final int[] letters;

  private final boolean twoEdits;
  private final boolean unfinished;

  /** The states from which an edit may be made. */
  private final long editable;

  private final long whole;
  final State start;
  final byte[] utf8;

  private Typos(String word, boolean twoEdits, boolean unfinished, boolean keepsFirst) {
    this.letters = word.codePoints().map(Typos::packed).toArray();
    this.utf8 = word.getBytes(StandardCharsets.UTF_8);
    this.twoEdits = twoEdits;
    this.unfinished = unfinished;
    editable = keepsFirst ? ~1L : ~0L;
    whole = 1L << letters.length;
    start = new State(1, keepsFirst ? 1 : 0b11, twoEdits ? 1 : 0, 0, 0);
  }

  /** One edit anywhere. An unfinished word is compared with the start of each term. */
  public static Typos one(String word, boolean unfinished) {
    return new Typos(word, false, unfinished, false);
  }

  /** The same after the first letter, which few people get wrong. */
  public static Typos later(String word, boolean unfinished) {
    return new Typos(word, false, unfinished, true);
  }

  /** Two edits after the first letter. Editing that too would have a scan read most terms. */
  public static Typos two(String word) {
    return new Typos(word, true, false, true);
  }

  /** The state after one more letter, which is given as in {@link #letters}. */
  State step(State from, int letter) {
    if (unfinished && accepts(from)) {
      return new State(0, whole, 0, 0, 0);
    }
    long same = 0;
    for (int i = 0; i < letters.length; i++) {
      same |= letters[i] == letter ? 2L << i : 0;
    }
    long exact = from.exact << 1 & same;
    long one = (from.one << 1 & same) | edited(from.exact, exact, from.swapFirst, same);
    long two = twoEdits ? (from.two << 1 & same) | edited(from.one, one, from.swapSecond, same) : 0;
    long swappable = same >>> 2 & editable;
    return new State(exact, one, two, from.exact & swappable, twoEdits ? from.one & swappable : 0);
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

  boolean isAlive(State state) {
    return reached(state) != 0;
  }

  boolean accepts(State state) {
    return (reached(state) & whole) != 0;
  }

  private static int packed(int codePoint) {
    int letter = 0;
    for (byte each : Character.toString(codePoint).getBytes(StandardCharsets.UTF_8)) {
      letter = letter << Byte.SIZE | Byte.toUnsignedInt(each);
    }
    return letter;
  }
}
