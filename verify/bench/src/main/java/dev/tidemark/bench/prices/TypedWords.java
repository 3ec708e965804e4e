package dev.tidemark.bench.prices;

import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import dev.tidemark.bench.workload.Vocabulary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a shopper typed: one or two words of the {@link Vocabulary}.
 *
 * @param unfinished whether the last word still lacks its last letter
 */
record TypedWords(List<Integer> words, boolean unfinished) {
  /** Two of these commonest stems are mostly found together, even in a small collection. */
  private static final int COMMON_STEMS = 30;

  static TypedWords draw(Dataset dataset, RandomGenerator random) {
    boolean unfinished = random.nextInt(3) == 0;
    if (random.nextInt(3) == 0) {
      IntStream stems = random.ints(0, COMMON_STEMS).distinct().limit(2);
      return new TypedWords(stems.mapToObj(stem -> 2 * stem).toList(), unfinished);
    }
    int word = dataset.product(random.nextInt(dataset.rows()), 0).word(0);
    return new TypedWords(List.of(word), unfinished);
  }

  String text() {
    String whole = words.stream().map(Vocabulary::spell).collect(Collectors.joining(" "));
    return unfinished ? whole.substring(0, whole.length() - 1) : whole;
  }

  /**
   * Tells the products that have every word without a typo. A word finds its singular and its
   * plural, and the last one also whatever begins with it.
   */
  Predicate<Product> matcher(Dataset dataset) {
    String text = text();
    String last = text.substring(text.indexOf(' ') + 1);
    IntPredicate begins = word -> Vocabulary.spell(word).startsWith(last);
    return product ->
        (words.size() == 1 || titleHas(product, formOf(words.getFirst())))
            && ((!unfinished && titleHas(product, formOf(words.getLast())))
                || titleHas(product, begins)
                || Arrays.stream(dataset.descriptionOf(product)).anyMatch(begins));
  }

  /**
   * Tells the products that a loosened query could find, and a few more: those with a word whose
   * beginning is within one typo of a typed word's singular.
   */
  Predicate<Product> looseMatcher(Dataset dataset, boolean needsEveryWord) {
    String[] typed = text().split(" ", -1);
    return IntStream.range(0, typed.length)
        .mapToObj(
            at -> {
              String singular = Vocabulary.spell(2 * Vocabulary.stem(words.get(at)));
              return hasNearly(typed[at].startsWith(singular) ? singular : typed[at], dataset);
            })
        .reduce(needsEveryWord ? Predicate::and : Predicate::or)
        .orElseThrow();
  }

  private static Predicate<Product> hasNearly(String typed, Dataset dataset) {
    var typos = new StringJoiner("|");
    for (int at = 0; at < typed.length(); at++) {
      String before = typed.substring(0, at);
      typos.add(before + ".?" + typed.substring(at + 1)).add(before + "." + typed.substring(at));
      if (at + 1 < typed.length()) {
        typos.add(before + typed.charAt(at + 1) + typed.charAt(at) + typed.substring(at + 2));
      }
    }
    Pattern pattern = Pattern.compile(typos.toString());
    var known = new HashMap<Integer, Boolean>();
    IntPredicate near =
        word ->
            known.computeIfAbsent(word, _ -> pattern.matcher(Vocabulary.spell(word)).lookingAt());
    return product ->
        titleHas(product, near) || Arrays.stream(dataset.descriptionOf(product)).anyMatch(near);
  }

  private static IntPredicate formOf(int word) {
    return other -> Vocabulary.stem(other) == Vocabulary.stem(word);
  }

  private static boolean titleHas(Product product, IntPredicate wanted) {
    return IntStream.range(0, product.length()).map(product::word).anyMatch(wanted);
  }
}
