package dev.tidemark.engine;

import dev.tidemark.engine.Loosening.Round;
import java.util.List;

/**
 * How release 0.6.0 loosens a query: until it has ten rows, counted before the filters. Its nodes
 * know no other way, and an answer is joined from the parts of several nodes. So all go by this,
 * and read and score words as that release does, until the cluster is at feature level 3 ({@code
 * CountedLooseningTest}). It goes when level 2 does, with all that is done unless {@link
 * Loosening#byTiers}.
 */
public final class CountedLoosening {
  private CountedLoosening() {}

  static Loosening next(Loosening now, Query query, Census all) {
    int settled = all.settledLevel(query);
    if (settled == Census.NO_LEVEL && !all.withWord().isEmpty()) {
      return looser(now, all);
    }
    boolean anyPasses = all.firstPassing() != Census.NO_LEVEL && all.firstPassing() <= settled;
    if (anyPasses || !query.isFiltered() || now.round() == Round.NEAREST_PASSING) {
      return now;
    }
    return seeksPassingRow(now) ? now.lastResort() : now.then(Round.ALL_GUESSED);
  }

  private static Loosening looser(Loosening now, Census all) {
    List<Long> counts = all.withWord();
    boolean first = now.round() == Round.ALL_WORDS;
    if (first && counts.stream().anyMatch(count -> count < Matches.ENOUGH_ROWS)) {
      return new Loosening(Round.RARE_GUESSED, counts, List.of(), 0, now.neighbours(), false);
    }
    Round next = seeksPassingRow(now) ? Round.SOME_GUESSED : Round.SOME_WORDS;
    List<Long> unguessed = first ? counts : now.unguessed();
    return new Loosening(next, unguessed, counts, all.rows(), now.neighbours(), false);
  }

  /** Whether the filters left none of the query's matches, so that one row is now enough. */
  private static boolean seeksPassingRow(Loosening now) {
    return now.round().compareTo(Round.ALL_GUESSED) >= 0;
  }

  /** Whether a query of so many words stops at a level, given the rows up to it. */
  static boolean settles(Loosening now, int words, int level, long rows, boolean anyPasses) {
    if (seeksPassingRow(now)) {
      return anyPasses;
    }
    int pages = level <= Matches.WITH_TYPOS ? 1 : Math.max(1, words - 2);
    return rows >= (long) Matches.ENOUGH_ROWS * pages;
  }

  /**
   * How many rows have the rarest of some words without a guess. Before any is guessed at it is as
   * if all did, and when all are, as if none did.
   *
   * @param words a bit for each
   */
  public static long fewestWith(Loosening now, long words) {
    long fewest = Long.MAX_VALUE;
    for (long left = now.round() == Round.ALL_WORDS ? 0 : words; left != 0; left &= left - 1) {
      long count = seeksPassingRow(now) ? 0 : now.unguessed().get(Long.numberOfTrailingZeros(left));
      fewest = Math.min(fewest, count);
    }
    return fewest;
  }

  /** How much a row loses by lacking a word. */
  public static float rarityOf(Loosening now, int word) {
    return now.withWord().isEmpty() ? 1 : Census.rarity(now.withWord().get(word), now.rows());
  }
}
