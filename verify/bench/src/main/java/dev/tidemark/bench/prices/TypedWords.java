package dev.tidemark.bench.prices;

import dev.tidemark.bench.check.OneTypo;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import dev.tidemark.bench.workload.Vocabulary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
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
   * Tells the products that have every word, with the likely typos or without any. A word finds its
   * singular and its plural, and the last one also whatever begins with it.
   */
  Predicate<Product> matcher(Dataset dataset, boolean withTypos) {
    String[] typed = text().split(" ", -1);
    Predicate<Product> all = _ -> true;
    for (int at = 0; at < typed.length; at++) {
      String word = typed[at];
      boolean last = at == typed.length - 1;
      Predicate<String> found = term -> last && term.startsWith(word);
      Predicate<String> orTypo = withTypos ? found.or(OneTypo.likely(word)) : found;
      IntPredicate form = last && unfinished ? _ -> false : formOf(words.get(at));
      all = all.and(has(orTypo, dataset).or(product -> titleHas(product, form)));
    }
    return all;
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
              return has(
                  OneTypo.atStart(typed[at].startsWith(singular) ? singular : typed[at]), dataset);
            })
        .reduce(needsEveryWord ? Predicate::and : Predicate::or)
        .orElseThrow();
  }

  private static Predicate<Product> has(Predicate<String> wanted, Dataset dataset) {
    IntPredicate inTitle = eachOnce(word -> wanted.test(Vocabulary.spell(word)));
    IntPredicate described = eachOnce(word -> wanted.test(Vocabulary.spell(word) + "x"));
    return product ->
        titleHas(product, inTitle)
            || Arrays.stream(dataset.descriptionOf(product)).anyMatch(described);
  }

  private static IntPredicate eachOnce(IntPredicate test) {
    var known = new HashMap<Integer, Boolean>();
    return word -> known.computeIfAbsent(word, test::test);
  }

  private static IntPredicate formOf(int word) {
    return other -> Vocabulary.stem(other) == Vocabulary.stem(word);
  }

  private static boolean titleHas(Product product, IntPredicate wanted) {
    return IntStream.range(0, product.length()).map(product::word).anyMatch(wanted);
  }
}
