package dev.tidemark.engine.analysis;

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
 */
public final class UnspacedWords {
  public static final UnspacedWords NONE = new UnspacedWords();

  private static final int LONG_KANA = 5;

  /** A bit for each pair that may lie between two words. The next pair then stands for it. */
  private long between;

  /** By its place in the text, the pair that a word of one character stands for. */
  private final Map<Integer, Long> alone = new HashMap<>(0);

  /** The bits of each run of several pairs. */
  private final List<Long> runs = new ArrayList<>(0);

  private UnspacedWords() {}

  /** {@code words} are the text's {@link Analysis#FOLDED folded} ones, at most 64. */
  public static UnspacedWords of(String text, List<Token> words) {
    var found = new UnspacedWords();
    for (int first = 0, last = 0; first < words.size(); first = ++last) {
      while (last + 1 < words.size() && overlap(words.get(last), words.get(last + 1))) {
        last++;
      }
      if (last > first) {
        found.addRun(text, words.subList(first, last + 1), first);
      }
    }
    return found;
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
      starts[at] = at < pairs.size() ? pairs.get(at).start() : pairs.get(at - 2).end();
      cuts[at] = at == 0 || at == count || dictionary.isBoundary(starts[at]);
    }
    for (int at = 1; at + 1 < pairs.size(); at++) {
      if (cuts[at + 1]
          || pairs.get(at).term().codePoints().anyMatch(c -> isCutAnywhere(c, count))) {
        between |= 1L << (firstBit + at);
      }
    }
    for (int at = 0; at < count; at++) {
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
