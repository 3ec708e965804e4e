package dev.tidemark.engine.analysis;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The terms with a word's English stem, found in an index that has no stems. */
public final class EnglishForms {
  private static final Analysis ENGLISH = Analysis.named("english_folded");
  private static final int SHORTEST = 2;

  private final byte[] stem;

  /** What all forms start with. */
  private final byte[] start;

  private EnglishForms(String stem, byte[] start) {
    this.stem = stem.getBytes(StandardCharsets.US_ASCII);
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

  /** The stem by which a term is a form of some word, or null if it can be none's. */
  public static byte @Nullable [] stemOf(byte[] term) {
    for (byte each : term) {
      if (each < 'a' && each != '\'') {
        return null;
      }
    }
    return term.length == 0 || term[term.length - 1] < 'a'
        ? null
        : stemOf(new String(term, StandardCharsets.US_ASCII)).getBytes(StandardCharsets.US_ASCII);
  }

  public byte[] stem() {
    return stem;
  }

  public boolean includes(byte[] term) {
    return term.length >= start.length
        && Arrays.equals(term, 0, start.length, start, 0, start.length)
        && Arrays.equals(stemOf(term), stem);
  }

  /** Gives the numbers of the terms that it may {@link #includes include}. */
  public void scanCandidates(Dictionary terms, IntConsumer found) {
    int from = terms.ceiling(start);
    for (int t = from, end = terms.pastPrefix(start, start.length, from); t < end; t++) {
      found.accept(t);
    }
  }
}
