package dev.tidemark.engine.analysis;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a Korean syllable that is still being typed may become. A keyboard builds it stroke by
 * stroke, and shows a whole character at each: ㅎ, 호, 화, 환.
 */
public final class Hangul {
  private static final char FIRST_SYLLABLE = '가';
  private static final char LAST_SYLLABLE = '힣';

  /** A consonant that stands alone is folded to this or one that follows it. */
  private static final char FIRST_INITIAL = '\u1100';

  /** These three are in Unicode's order, each as its strokes. */
  private static final String INITIALS = "ㄱㄲㄴㄷㄸㄹㅁㅂㅃㅅㅆㅇㅈㅉㅊㅋㅌㅍㅎ";

  private static final List<String> VOWELS =
      List.of("ㅏ,ㅐ,ㅑ,ㅒ,ㅓ,ㅔ,ㅕ,ㅖ,ㅗ,ㅗㅏ,ㅗㅐ,ㅗㅣ,ㅛ,ㅜ,ㅜㅓ,ㅜㅔ,ㅜㅣ,ㅠ,ㅡ,ㅡㅣ,ㅣ".split(","));
  private static final List<String> FINALS =
      List.of(",ㄱ,ㄲ,ㄱㅅ,ㄴ,ㄴㅈ,ㄴㅎ,ㄷ,ㄹ,ㄹㄱ,ㄹㅁ,ㄹㅂ,ㄹㅅ,ㄹㅌ,ㄹㅍ,ㄹㅎ,ㅁ,ㅂ,ㅂㅅ,ㅅ,ㅆ,ㅇ,ㅈ,ㅊ,ㅋ,ㅌ,ㅍ,ㅎ".split(","));

  private static final int WITH_ONE_INITIAL = VOWELS.size() * FINALS.size();

  private Hangul() {}

  /** A folded term with each syllable that more strokes make of its last character. */
  public static List<String> finished(String term) {
    char last = term.charAt(term.length() - 1);
    int initial =
        isSyllable(last) ? (last - FIRST_SYLLABLE) / WITH_ONE_INITIAL : last - FIRST_INITIAL;
    if (initial < 0 || initial >= INITIALS.length()) {
      return List.of();
    }
    String typed = isSyllable(last) ? strokesAfterInitial(last) : "";
    var terms = new ArrayList<String>();
    for (int rest = 0; rest < WITH_ONE_INITIAL; rest++) {
      char syllable = (char) (FIRST_SYLLABLE + initial * WITH_ONE_INITIAL + rest);
      if (syllable != last && strokesAfterInitial(syllable).startsWith(typed)) {
        terms.add(term.substring(0, term.length() - 1) + syllable);
      }
    }
    return terms;
  }

  /**
   * A folded term whose last consonant starts the next syllable instead, as that of 갑 does on the
   * way to 가방. Null if it ends in none.
   */
  public static @Nullable String carriedOver(String term) {
    char last = term.charAt(term.length() - 1);
    int end = isSyllable(last) ? (last - FIRST_SYLLABLE) % FINALS.size() : 0;
    if (end == 0) {
      return null;
    }
    String strokes = FINALS.get(end);
    int staying = FINALS.indexOf(strokes.substring(0, strokes.length() - 1));
    int initial = INITIALS.indexOf(strokes.charAt(strokes.length() - 1));
    return term.substring(0, term.length() - 1)
        + (char) (last - end + staying)
        + (char) (FIRST_INITIAL + initial);
  }

  private static boolean isSyllable(char c) {
    return c >= FIRST_SYLLABLE && c <= LAST_SYLLABLE;
  }

  private static String strokesAfterInitial(char syllable) {
    int rest = (syllable - FIRST_SYLLABLE) % WITH_ONE_INITIAL;
    return VOWELS.get(rest / FINALS.size()) + FINALS.get(rest % FINALS.size());
  }
}
