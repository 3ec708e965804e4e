package dev.tidemark.engine.analysis;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The terms with a word's English stem, found in an index that has no stems. */
public final class EnglishForms {
  private static final Analysis ENGLISH = Analysis.named("english_folded");
  private static final int SHORTEST = 2;

  private final String stem;

  /** What all forms start with. */
  private final byte[] start;

  private EnglishForms(String stem, byte[] start) {
    this.stem = stem;
    this.start = start;
  }

  /** Null for what is no English word. */
  public static @Nullable EnglishForms of(String word) {
    if (word.length() <= SHORTEST || !isLetters(word)) {
      return null;
    }
    String stem = stemOf(word);
    // A stem may end otherwise than its forms: battery and batteri, or hoping and hope.
    boolean changed = "eiy".indexOf(stem.charAt(stem.length() - 1)) >= 0;
    int length = Math.min(stem.length(), Math.max(SHORTEST, stem.length() - (changed ? 1 : 0)));
    return new EnglishForms(stem, Arrays.copyOf(stem.getBytes(StandardCharsets.US_ASCII), length));
  }

  /** Whether it has only the letters from a to z. */
  public static boolean isLetters(String word) {
    for (int at = 0; at < word.length(); at++) {
      if (word.charAt(at) < 'a' || word.charAt(at) > 'z') {
        return false;
      }
    }
    return true;
  }

  public static boolean areForms(String one, String other) {
    return stemOf(one).equals(stemOf(other));
  }

  static String stemOf(String word) {
    return ENGLISH.stem(word);
  }

  /** Gives the numbers of those terms. */
  public void scan(Dictionary terms, IntConsumer found) {
    int from = terms.ceiling(start);
    int end = terms.pastPrefix(start, start.length, from);
    for (int t = terms.nextOfInterest(from); t < end; t = terms.nextOfInterest(t + 1)) {
      byte[] term = terms.term(t);
      if (term[term.length - 1] >= 'a'
          && stemOf(new String(term, StandardCharsets.UTF_8)).equals(stem)) {
        found.accept(t);
      }
    }
  }
}
