package dev.tidemark.engine.analysis;

/**
 * Cuts a text at those spaces that no analyzer looks across. A text's terms are then those of its
 * <em>phrases</em>, most of which are one word, so a build need analyse each distinct one only
 * once. {@code PhrasesTest} holds every analyzer to this.
 */
public final class Phrases {
  /** {@link Joiner} joins words without digits only if both are shorter than this. */
  private static final int LONG_WORD = 4;

  private Phrases() {}

  /** Where the phrase that starts at {@code from} ends: at a space, or at the end of the text. */
  public static int end(byte[] utf8, int from, int to) {
    boolean plain = true;
    for (int at = from; at < to; at++) {
      if (utf8[at] != ' ') {
        plain &= isPlain(utf8[at]);
      } else if (plain && parts(utf8, from, at, to) && isPlainWord(utf8, at + 1, to)) {
        return at;
      } else {
        plain = true;
      }
    }
    return to;
  }

  /** Whether letters stand on both sides of a space, and enough of them on one. */
  private static boolean parts(byte[] utf8, int from, int space, int to) {
    int before = 0;
    while (before < LONG_WORD && space - before > from && isLetter(utf8[space - before - 1])) {
      before++;
    }
    int after = 0;
    int wanted = before == LONG_WORD ? 1 : LONG_WORD;
    while (after < wanted && space + after + 1 < to && isLetter(utf8[space + after + 1])) {
      after++;
    }
    // The x of 12 inch x 16 inch belongs to the size.
    boolean times = space + 2 < to && (utf8[space + 1] | 0x20) == 'x' && !isLetter(utf8[space + 2]);
    return before > 0 && after == wanted && !times;
  }

  private static boolean isPlainWord(byte[] utf8, int from, int to) {
    for (int at = from; at < to && utf8[at] != ' '; at++) {
      if (!isPlain(utf8[at])) {
        return false;
      }
    }
    return true;
  }

  /** ASCII, and no digit. */
  private static boolean isPlain(byte c) {
    return c > '9' || (c >= 0 && c < '0');
  }

  private static boolean isLetter(byte c) {
    return (char) ((c | 0x20) - 'a') < 26;
  }
}
