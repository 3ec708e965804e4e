package dev.tidemark.engine.analysis;

import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;
import org.jspecify.annotations.Nullable;

/**
 * A text with one spelling for each character, whatever its encoding, width, case or accent.
 *
 * @param origin gives the place in the original text of a place in this one
 */
record FoldedText(String text, IntUnaryOperator origin) {
  static FoldedText of(String original) {
    for (int i = 0; i < original.length(); i++) {
      if (original.charAt(i) >= 0x80) {
        return Icu.fold(original);
      }
    }
    return new FoldedText(original.toLowerCase(Locale.ROOT), IntUnaryOperator.identity());
  }

  /** Some characters in lower case and one encoding, with their accents. Null if they are ASCII. */
  static @Nullable String withAccents(String original, int start, int end) {
    for (int i = start; i < end; i++) {
      if (original.charAt(i) >= 0x80) {
        return Icu.normalize(original.substring(start, end));
      }
    }
    return null;
  }

  /** A class of its own, so that a process that sees only ASCII never loads ICU's tables. */
  private static final class Icu {
    /**
     * Marks that make another letter, and not an accented one. Without them パン (bread) would be バン
     * (van), and Thai ข้าว (rice) would be ขาว (white).
     */
    private static final String SPELLING =
        """
        [[:scx=Hira:][:scx=Kana:][:sc=Hang:][:sc=Thai:][:sc=Laoo:][:sc=Khmr:][:sc=Mymr:]\
        [:sc=Tibt:][:sc=Deva:][:sc=Beng:][:sc=Guru:][:sc=Gujr:][:sc=Orya:][:sc=Taml:]\
        [:sc=Telu:][:sc=Knda:][:sc=Mlym:][:sc=Sinh:]й]\
        """;

    private static final Normalizer2 ACCENTS =
        new FilteredNormalizer2(
            ICUFoldingFilter.NORMALIZER,
            new UnicodeSet("[^[" + SPELLING + "-[:Nd:]-[\\u0300-\\u036f]]`\\^]").freeze());

    private static final Normalizer2 ENCODINGS = Normalizer2.getNFKCCasefoldInstance();
    private static final NormalizeCharMap SIGNS = signs();

    /**
     * ICU sorts a run of marks by insertion, and Lucene's filter moves its whole buffer at each
     * change. One row of stacked accents took minutes, so they get a text in parts of about this
     * length ({@code FoldedTextTest}).
     */
    private static final int PART_CHARS = 512;

    static String normalize(String original) {
      return parts(original).stream().map(ENCODINGS::normalize).collect(Collectors.joining());
    }

    static FoldedText fold(String original) {
      if (original.length() <= PART_CHARS) {
        return foldPart(original);
      }
      var text = new StringBuilder();
      NavigableMap<Integer, IntUnaryOperator> origins = new TreeMap<>();
      int done = 0;
      for (String part : parts(original)) {
        FoldedText folded = foldPart(part);
        IntUnaryOperator origin = folded.origin;
        int start = done;
        origins.put(text.length(), at -> start + origin.applyAsInt(at));
        text.append(folded.text);
        done += part.length();
      }
      return new FoldedText(
          text.toString(),
          at -> {
            Map.Entry<Integer, IntUnaryOperator> part = origins.floorEntry(at);
            return part.getValue().applyAsInt(at - part.getKey());
          });
    }

    /** Each ends before a character that stands alone, unless hundreds of marks come first. */
    private static List<String> parts(String text) {
      var parts = new ArrayList<String>(1);
      for (int from = 0, to = 0; from < text.length(); from = to) {
        while (to < text.length()
            && to - from < 2 * PART_CHARS
            && (to - from < PART_CHARS || !standsAlone(text.codePointAt(to)))) {
          to += Character.charCount(text.codePointAt(to));
        }
        parts.add(text.substring(from, to));
      }
      return parts;
    }

    private static boolean standsAlone(int character) {
      return ENCODINGS.hasBoundaryBefore(character) && ACCENTS.hasBoundaryBefore(character);
    }

    private static FoldedText foldPart(String original) {
      CharFilter signs = new MappingCharFilter(SIGNS, new StringReader(original));
      CharFilter encodings = new ICUNormalizer2CharFilter(signs, ENCODINGS);
      CharFilter accents = new ICUNormalizer2CharFilter(encodings, ACCENTS);
      try {
        return new FoldedText(accents.readAllAsString(), accents::correctOffset);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** What ICU would fold into another word: {@code Nike™} to niketm, or {@code 1½} to 11/2. */
    private static NormalizeCharMap signs() {
      var map = new NormalizeCharMap.Builder();
      "™℠®©\u200b".chars().forEach(c -> map.add(Character.toString(c), " "));
      "´ʼʻ′".chars().forEach(c -> map.add(Character.toString(c), "'"));
      new UnicodeSet("[:dt=Fraction:]").forEach(fraction -> map.add(fraction, " " + fraction));
      map.add("×", "x");
      for (char hiragana = 'ぁ'; hiragana <= 'ゖ'; hiragana++) {
        map.add(Character.toString(hiragana), Character.toString(hiragana - 'ぁ' + 'ァ'));
      }
      return map.build();
    }
  }
}
