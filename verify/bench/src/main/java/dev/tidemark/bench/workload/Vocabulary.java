package dev.tidemark.bench.workload;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The made-up words of titles. Word {@code 2n} is a singular and {@code 2n + 1} its plural. The
 * singulars end in letters that no English stemming rule touches, so the two analyzers differ in
 * exactly one known way: {@code english} matches a word's other form and {@code standard} doesn't.
 */
public final class Vocabulary {
  private static final int STEMS = 5_000;
  private static final int SINGULAR_LETTERS = 5;
  private static final String CONSONANTS = "bdfghjklmnprstvz";
  private static final String VOWELS = "aeiou";
  private static final String ENDINGS = "kpb";
  private static final String[] WORDS = new String[2 * STEMS];

  /** With this offset the commonest stem is in about a tenth of the titles. */
  private static final short[] STEM_OF_BITS = new Zipf(STEMS, 1, 9).table(16);

  /** The least 16 bits that draw each stem or a later one. Those of one stem are neighbours. */
  private static final int[] FIRST_BITS = new int[STEMS + 1];

  static {
    for (int stem = 0, bits = 0; stem <= STEMS; stem++) {
      while (bits < STEM_OF_BITS.length && STEM_OF_BITS[bits] < stem) {
        bits++;
      }
      FIRST_BITS[stem] = bits;
    }
    int syllables = CONSONANTS.length() * VOWELS.length();
    for (int stem = 0; stem < STEMS; stem++) {
      String singular =
          syllable(stem % syllables)
              + syllable(stem / syllables)
              + ENDINGS.charAt(stem % ENDINGS.length());
      WORDS[2 * stem] = singular;
      WORDS[2 * stem + 1] = singular + "s";
    }
  }

  /** The singulars end to end, which stay in the processor's cache as so many strings do not. */
  private static final String SINGULARS =
      IntStream.range(0, STEMS).mapToObj(stem -> WORDS[2 * stem]).collect(Collectors.joining());

  private Vocabulary() {}

  /** Appends words, each with a further letter, and with spaces between them. */
  static void spell(int[] words, char ending, StringBuilder out) {
    var letters = new char[words.length * (SINGULAR_LETTERS + 3)];
    int at = 0;
    for (int word : words) {
      for (int letter = 0; letter < SINGULAR_LETTERS; letter++) {
        letters[at++] = SINGULARS.charAt(stem(word) * SINGULAR_LETTERS + letter);
      }
      letters[at] = 's';
      at += word % 2;
      letters[at++] = ending;
      letters[at++] = ' ';
    }
    out.append(letters, 0, Math.max(0, at - 1));
  }

  public static String spell(int word) {
    return WORDS[word];
  }

  public static int stem(int word) {
    return word >> 1;
  }

  /** The word for the low 18 bits of {@code bits}. A quarter are plurals. */
  static int draw(long bits) {
    return 2 * STEM_OF_BITS[(int) bits & 0xffff] + ((bits & 0x30000) == 0 ? 1 : 0);
  }

  /** Negative if {@link #draw} makes a word with this stem of the bits. It does not branch. */
  static int drawsStem(long bits, int stem) {
    int low = (int) bits & 0xffff;
    return (FIRST_BITS[stem] - 1 - low) & (low - FIRST_BITS[stem + 1]);
  }

  private static String syllable(int number) {
    return ""
        + CONSONANTS.charAt(number / VOWELS.length())
        + VOWELS.charAt(number % VOWELS.length());
  }
}
