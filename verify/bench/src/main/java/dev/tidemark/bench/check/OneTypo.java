package dev.tidemark.bench.check;

import dev.tidemark.engine.analysis.Plurals;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The terms that a word of letters and digits may be a misspelling of, by regular expressions. */
public final class OneTypo {
  private static final int SHORTEST = 4;

  private OneTypo() {}

  /** Those that every query finds: one typo after the first letter, of either number. */
  public static Predicate<String> likely(String word) {
    if (word.length() < SHORTEST) {
      return _ -> false;
    }
    return Pattern.compile(
            Stream.concat(Stream.of(word), Plurals.otherNumber(word).stream())
                .filter(form -> form.length() >= SHORTEST)
                .map(form -> from(1, form))
                .collect(Collectors.joining("|")))
        .asMatchPredicate();
  }

  /** Those that begin with the word, with one typo anywhere. */
  public static Predicate<String> atStart(String word) {
    Pattern pattern = Pattern.compile(from(0, word));
    return term -> pattern.matcher(term).lookingAt();
  }

  private static String from(int first, String word) {
    var typos = new StringJoiner("|").add(word + ".");
    for (int at = first; at < word.length(); at++) {
      String before = word.substring(0, at);
      typos.add(before + ".?" + word.substring(at + 1)).add(before + "." + word.substring(at));
      if (at + 1 < word.length()) {
        typos.add(before + word.charAt(at + 1) + word.charAt(at) + word.substring(at + 2));
      }
    }
    return typos.toString();
  }
}
