package dev.tidemark.engine.analysis;

/**
 * Cuts a text at those spaces that no analyzer looks across. A text's terms are then those of its
 * <em>phrases</em>, most of which are one word, so a build need analyse each distinct one only
 * once. {@code PhrasesTest} holds every analyzer to this.
 */
public final class Phrases {
  /** {@link Joiner} joins words without digits only if both are shorter than this. */
  private static final int LONG_WORD = 4;

  private static final int EDGE_BITS = 3;

  /** Far below the length at which a word is cut. */
  public static final int MOST_PLAIN_BYTES = 64;

  private Phrases() {}

  /** Where the phrase that starts at {@code from} ends: at a space, or at the end of the text. */
  public static int end(byte[] utf8, int from, int to) {
    int end = endOfWord(utf8, from, to);
    for (int edges = edgesOf(utf8, from, end); end < to; ) {
      int nextEnd = endOfWord(utf8, end + 1, to);
      int next = edgesOf(utf8, end + 1, nextEnd);
      if (parts(edges, next)) {
        break;
      }
      end = nextEnd;
      edges = next;
    }
    return end;
  }

  /**
   * All that {@link #parts} needs to know of a word: how many letters begin it and end it, or none
   * unless it is plain. It is below 64.
   */
  public static int edgesOf(byte[] utf8, int from, int to) {
    for (int at = from; at < to; at++) {
      if (!isPlain(utf8[at])) {
        return 0;
      }
    }
    int most = Math.min(LONG_WORD, to - from);
    int first = 0;
    while (first < most && isLetter(utf8[from + first])) {
      first++;
    }
    int last = 0;
    while (last < most && isLetter(utf8[to - last - 1])) {
      last++;
    }
    // The x of 12 inch x 16 inch belongs to the size.
    boolean times = first == 1 && (utf8[from] | 0x20) == 'x';
    return last << EDGE_BITS | (times ? 0 : first);
  }

  /**
   * Whether a phrase ends between two words with these {@link #edgesOf edges}: letters stand on
   * both sides of the space, and enough of them on one.
   */
  public static boolean parts(int left, int right) {
    int before = left >> EDGE_BITS;
    int after = right & ((1 << EDGE_BITS) - 1);
    return Math.min(before, after) > 0 && Math.max(before, after) == LONG_WORD;
  }

  /** Whether a phrase is short, and has only the letters a to z of either case, and spaces. */
  public static boolean isOfWords(byte[] utf8, int from, int to) {
    boolean plain = to - from <= MOST_PLAIN_BYTES;
    for (int at = from; plain && at < to; at++) {
      plain = isLetter(utf8[at]) || utf8[at] == ' ';
    }
    return plain;
  }

  private static int endOfWord(byte[] utf8, int from, int to) {
    int end = from;
    while (end < to && utf8[end] != ' ') {
      end++;
    }
    return end;
  }

  /** ASCII, and no digit. */
  private static boolean isPlain(byte c) {
    return c > '9' || (c >= 0 && c < '0');
  }

  private static boolean isLetter(byte c) {
    return (char) ((c | 0x20) - 'a') < 26;
  }
}
