package dev.tidemark.engine.analysis;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.BreakIterator;
import com.ibm.icu.util.ULocale;
import dev.tidemark.engine.analysis.Analysis.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where one word may end and the next begin, in a query that has no space there. Its terms are the
 * pairs of neighbouring characters, and a row that has 蓝牙 and 耳机 apart lacks the pair 牙耳 between
 * them. So a row needs each character in some pair, and not each pair.
 *
 * <p>Chinese and Korean have so many characters that any cut will do. In an alphabet, a row has
 * both halves of a word by chance: ข้อมือสีขาว (white wrist) has those of ข้าว (rice). So those are
 * cut only where ICU's dictionaries end a word. They leave most katakana whole, so a long run of
 * kana is cut anywhere too.
 *
 * <p>No dictionary knows where a word starts that is still being typed, and its first character has
 * no pair yet. So the end of an unfinished query has {@link Apart more readings}.
 */
public final class UnspacedWords {
  public static final UnspacedWords NONE = new UnspacedWords();

  private static final int LONG_KANA = 5;

  /**
   * A reading of some characters as two words. A row that has all its terms counts as having the
   * pairs in {@code words}.
   *
   * @param unfinished whether more strokes may change the last term
   * @param guess whether rows have these terms by chance too
   */
  public record Apart(
      int start, int end, long words, List<String> terms, boolean unfinished, boolean guess) {}

  private final List<Apart> apart = new ArrayList<>(0);

  /** A bit for each pair that may lie between two words. The next pair then stands for it. */
  private long between;

  /** By its place in the text, the pair that a word of one character stands for. */
  private final Map<Integer, Long> alone = new HashMap<>(0);

  /** The bits of each run of pairs. */
  private final List<Long> runs = new ArrayList<>(0);

  private UnspacedWords() {}

  /** {@code words} are the text's {@link Analysis#FOLDED folded} ones, at most 64. */
  public static UnspacedWords of(String text, List<Token> words) {
    var found = new UnspacedWords();
    for (int first = 0, last = 0; first < words.size(); first = ++last) {
      while (last + 1 < words.size() && overlap(words.get(last), words.get(last + 1))) {
        last++;
      }
      if (isPair(words.get(first))) {
        found.addRun(text, words.subList(first, last + 1), first);
      }
    }
    return found;
  }

  private static boolean isPair(Token word) {
    return Letters.of(word.term().codePointAt(0)) == Letters.UNSPACED
        && word.term().codePointCount(0, word.term().length()) == 2;
  }

  private static boolean overlap(Token pair, Token next) {
    return pair.folded() != null
        && next.folded() != null
        && next.folded().start() < pair.folded().end();
  }

  private void addRun(String text, List<Token> pairs, int firstBit) {
    BreakIterator dictionary = BreakIterator.getWordInstance(ULocale.ROOT);
    dictionary.setText(text);
    runs.add((-1L >>> (Long.SIZE - pairs.size())) << firstBit);
    int count = pairs.size() + 1;
    var starts = new int[count + 1];
    var cuts = new boolean[count + 1];
    for (int at = 0; at <= count; at++) {
      starts[at] =
          at < pairs.size()
              ? pairs.get(at).start()
              : at > 1 ? pairs.get(at - 2).end() : text.offsetByCodePoints(starts[0], 1);
      cuts[at] = at == 0 || at == count || dictionary.isBoundary(starts[at]);
    }
    for (int at = 1; at + 1 < pairs.size(); at++) {
      if (cuts[at + 1]
          || pairs.get(at).term().codePoints().anyMatch(c -> isCutAnywhere(c, count))) {
        between |= 1L << (firstBit + at);
      }
    }
    for (int at = 0; at < count && count > 2; at++) {
      // Two that stand alone are never neighbours: the dictionary cuts up a word that it lacks.
      boolean mayStandAlone =
          at == 0 ? count > 3 || !cuts[2] : at == count - 1 || (!cuts[at - 1] && !cuts[at + 2]);
      if (cuts[at]
          && cuts[at + 1]
          && mayStandAlone
          && UScript.getScript(text.codePointAt(starts[at])) == UScript.HAN) {
        alone.put(starts[at], 1L << (firstBit + Math.max(0, at - 1)));
        // Nothing but the second pair then asks for the second character.
        between &= at == 0 ? ~(2L << firstBit) : -1L;
      }
    }
    boolean unfinished = pairs.getLast().end() == text.length();
    String pair = pairs.getFirst().term();
    if (cuts[1]
        && (count == 2 || (count == 3 && unfinished))
        && pair.codePoints().allMatch(c -> UScript.getScript(c) == UScript.HAN)) {
      String second = count == 2 ? lastOf(pair) : pairs.getLast().term();
      List<String> terms = List.of(firstOf(pair), second);
      apart.add(new Apart(starts[0], starts[count], 1L << firstBit, terms, false, true));
    }
    if (unfinished) {
      addLastWords(pairs, firstBit, cuts);
      addCarriedOver(pairs, firstBit);
    }
  }

  /** Adds each place at which the word that is being typed may start: 케 in 삼성케, マッ in ヨガマッ. */
  private void addLastWords(List<Token> pairs, int firstBit, boolean[] cuts) {
    int last = pairs.size() - 1;
    // The dictionary may have taken its start for the end of the word before, but of no earlier
    // one.
    for (int at = last, wordsBack = 0; at > 0 && wordsBack < 2; at--) {
      Token across = pairs.get(at);
      long bit = 1L << (firstBit + at);
      if ((between & bit) == 0 && mayEndAndStartWords(across.term())) {
        var terms = new ArrayList<String>();
        if (at == 1 && alone.containsKey(pairs.getFirst().start())) {
          // Or nothing would ask for the second character.
          terms.add(pairs.getFirst().term());
        }
        if (at == last) {
          terms.add(lastOf(across.term()));
        }
        pairs.subList(at + 1, last + 1).forEach(each -> terms.add(each.term()));
        apart.add(new Apart(across.start(), pairs.getLast().end(), bit, terms, true, true));
      }
      wordsBack += cuts[at + 1] ? 1 : 0;
    }
  }

  /**
   * The same where a Korean consonant belongs to the next syllable. On the way to 케이스, 갤럭싴 is 갤럭시
   * and ㅋ, and 삼성켕 is 삼성 and 케ㅇ.
   */
  private void addCarriedOver(List<Token> pairs, int firstBit) {
    Token last = pairs.getLast();
    String three = Hangul.carriedOver(last.term());
    if (three == null) {
      return;
    }
    long bit = 1L << (firstBit + pairs.size() - 1);
    List<String> atConsonant = List.of(three.substring(0, three.length() - 1), lastOf(three));
    apart.add(new Apart(last.start(), last.end(), with(bit), atConsonant, true, true));
    if (pairs.size() > 1) {
      List<String> atSyllable = List.of(three.substring(three.length() - 2));
      apart.add(new Apart(last.start(), last.end(), bit, atSyllable, true, false));
    }
  }

  /** A mark or a vowel sign belongs to the letter before it, and Thai's เ to the one after. */
  private static boolean mayEndAndStartWords(String pair) {
    int next = pair.codePointBefore(pair.length());
    boolean dependent =
        UCharacter.hasBinaryProperty(next, UProperty.GRAPHEME_EXTEND)
            || UCharacter.getIntPropertyValue(next, UProperty.INDIC_SYLLABIC_CATEGORY)
                == UCharacter.IndicSyllabicCategory.VOWEL_DEPENDENT;
    return !leads(pair.codePointAt(0)) && (leads(next) || !dependent);
  }

  private static boolean leads(int character) {
    return UCharacter.hasBinaryProperty(character, UProperty.LOGICAL_ORDER_EXCEPTION);
  }

  private static String firstOf(String characters) {
    return Character.toString(characters.codePointAt(0));
  }

  private static String lastOf(String characters) {
    return Character.toString(characters.codePointBefore(characters.length()));
  }

  public List<Apart> apart() {
    return apart;
  }

  private static boolean isCutAnywhere(int character, int runLength) {
    int script = UScript.getScript(character);
    return script == UScript.HAN
        || script == UScript.HANGUL
        || (script == UScript.KATAKANA && runLength >= LONG_KANA);
  }

  /** How many words these bits are, where a run is one if it is whole, and otherwise none. */
  public int count(long words) {
    int count = Long.bitCount(words);
    for (long run : runs) {
      count += ((words & run) == run ? 1 : 0) - Long.bitCount(words & run);
    }
    return count;
  }

  /** The query's words that a row counts as having if it has these, a bit for each. */
  public long with(long words) {
    return words | (words >>> 1 & between);
  }

  /**
   * The same for a row that has one character of the text, which the dictionary takes for a word.
   */
  public long withOnly(Token part) {
    return part.term().codePointCount(0, part.term().length()) == 1
        ? alone.getOrDefault(part.start(), 0L)
        : 0;
  }
}
