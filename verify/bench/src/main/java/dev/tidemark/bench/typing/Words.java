package dev.tidemark.bench.typing;

import dev.tidemark.bench.check.OneTypo;
import dev.tidemark.bench.typing.Shop.Item;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Plurals;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The words of a search. The record has no model of a query's guesses, so it knows which rows must
 * match and which may.
 *
 * @param key {@code query} or {@code text}
 * @param meant what was {@code typed}, without its typo
 */
record Words(String key, String typed, String meant) {
  /** The fewest letters in a half of a word. */
  private static final int HALF = 3;

  static Words query(String typed) {
    return new Words("query", typed, typed);
  }

  static Words text(String typed) {
    return new Words("text", typed, typed);
  }

  boolean isQuery() {
    return key.equals("query");
  }

  boolean hasTypo() {
    return !typed.equals(meant);
  }

  /** Whether the first word as typed may be a form of some word of the shop, or two joined. */
  boolean mayBeAnotherWord(Shop shop) {
    String first = typed.split(" ", -1)[0];
    String stem = stem(first);
    return shop.words.stream()
        .anyMatch(
            word ->
                (word.startsWith(stem) && stem(word).equals(stem))
                    || areEnglishForms(word, first)
                    || (first.startsWith(word)
                        && shop.words.contains(first.substring(word.length()))));
  }

  /** The rows with every word that was meant. A query's last may be unfinished. */
  Predicate<Item> sure(Shop shop) {
    List<String> all = List.of(meant.split(" ", -1));
    return withEach(
        shop,
        all.size(),
        (at, word) ->
            (isQuery() && at == all.size() - 1)
                ? word.startsWith(all.get(at))
                : word.equals(all.get(at)));
  }

  /**
   * At least the rows of a query's first tier: also by forms, likely typos, joined words and
   * halves.
   */
  Predicate<Item> possible(Shop shop) {
    List<String> all = List.of(typed.split(" ", -1));
    List<String> stems = all.stream().map(Words::stem).toList();
    List<Predicate<String>> typos = all.stream().map(OneTypo::likely).toList();
    return withEach(
        shop,
        all.size(),
        (at, word) ->
            (word.startsWith(stems.get(at)) && stem(word).equals(stems.get(at)))
                || areEnglishForms(word, all.get(at))
                || typos.get(at).test(word)
                || (all.get(at).length() >= 2 * HALF
                    && word.regionMatches(0, all.get(at), 0, HALF - 1)
                    && all.get(at).startsWith(stem(word)))
                || word.startsWith(all.get(at) + (at + 1 < all.size() ? stems.get(at + 1) : ""))
                || (at > 0 && word.contains(all.get(at - 1) + stems.get(at))));
  }

  /** Real words have longer endings than made-up ones, and irregular plurals. */
  private static boolean areEnglishForms(String word, String other) {
    Analysis english = Analysis.named("english_folded");
    return word.charAt(0) == other.charAt(0)
        && (word.equals(Plurals.irregular(other))
            || (word.regionMatches(0, other, 0, 3)
                && english.stem(word).equals(english.stem(other))));
  }

  /** Cuts off more than any English ending that a made-up word can have. */
  private static String stem(String word) {
    return word.replaceFirst("(?<=.)(s|e|ed|ing|i|y)+$", "").replaceFirst("(.)\\1$", "$1");
  }

  private static Predicate<Item> withEach(Shop shop, int count, BiPredicate<Integer, String> fits) {
    var standsFor = new byte[shop.words.size()];
    for (int word = 0; word < standsFor.length; word++) {
      for (int at = 0; at < count; at++) {
        standsFor[word] |= (byte) (fits.test(at, shop.words.get(word)) ? 1 << at : 0);
      }
    }
    return item ->
        (found(item.title(), standsFor) | found(item.body(), standsFor)) == (1 << count) - 1;
  }

  private static int found(int[] words, byte[] standsFor) {
    int found = 0;
    for (int word : words) {
      found |= standsFor[word];
    }
    return found;
  }
}
