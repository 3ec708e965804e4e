package dev.tidemark.engine;

import java.util.List;

/**
 * How far a query has loosened, and by what. It runs in {@link Round rounds} at one version. Each
 * takes a {@link Census} as it goes, which decides whether there is another.
 *
 * <p>The rounds put all rows into one order of tiers that no filter changes, and a search's matches
 * are the passing rows of the first tier that has any. So a filter that keeps some of a search's
 * matches brings no other row, and a facet's count holds once its value is chosen. The first tier
 * is what the query matches without filters, and each later level is one.
 *
 * <p>The summary's counts must decide no match. They include dead rows and are as old as the
 * summary, so a compaction alone once took a query from 3 matches to 20,003 ({@code
 * SameRowsSameMatchesTest}).
 *
 * @param unguessed how many rows have each word without a guess, once that is known
 * @param withWord the same with guesses, and {@code rows} all live rows, once words are given up
 */
public record Loosening(
    Round round, List<Long> unguessed, List<Long> withWord, long rows, Neighbours neighbours) {
  /** The rounds in order. Most queries have only {@link #ALL_WORDS}. */
  public enum Round {
    /** A hybrid search starts by finding its near rows. */
    NEIGHBOURS,
    ALL_WORDS,
    /** With too few rows, it also guesses at the words that few rows have, if there are any. */
    RARE_GUESSED,
    /** With too few still, it gives up words, the common ones first. */
    SOME_WORDS,
    /** If the filters have left no match, it guesses at every word. */
    ALL_GUESSED,
    /** If they still leave none, it gives up words. */
    SOME_GUESSED,
    /** A hybrid search at last takes the passing rows that are about as near as the nearest. */
    NEAREST_PASSING
  }

  public static final Loosening NONE = startingAt(Round.ALL_WORDS, Neighbours.NONE);

  static Loosening startingAt(Round round, Neighbours neighbours) {
    return new Loosening(round, List.of(), List.of(), 0, neighbours);
  }

  /** What the next round goes by, given this one's census of all shards. Itself, if it is done. */
  Loosening next(Query query, Census all) {
    if (round == Round.NEIGHBOURS) {
      return startingAt(Round.ALL_WORDS, all.neighbours());
    }
    int settled = all.settledLevel(query);
    if (settled == Census.NO_LEVEL && !all.withWord().isEmpty()) {
      return looser(all);
    }
    boolean anyPasses = all.firstPassing() != Census.NO_LEVEL && all.firstPassing() <= settled;
    if (anyPasses || !query.isFiltered() || round == Round.NEAREST_PASSING) {
      return this;
    }
    if (!seeksPassingRow()) {
      return startingAt(Round.ALL_GUESSED, neighbours);
    }
    return neighbours.passing().isEmpty() ? this : startingAt(Round.NEAREST_PASSING, neighbours);
  }

  private Loosening looser(Census all) {
    List<Long> counts = all.withWord();
    boolean first = round == Round.ALL_WORDS;
    if (first && counts.stream().anyMatch(count -> count < Matches.ENOUGH_ROWS)) {
      return new Loosening(Round.RARE_GUESSED, counts, List.of(), 0, neighbours);
    }
    Round next = seeksPassingRow() ? Round.SOME_GUESSED : Round.SOME_WORDS;
    return new Loosening(next, first ? counts : unguessed, counts, all.rows(), neighbours);
  }

  /** Whether the filters left none of the query's matches, so that one row is now enough. */
  public boolean seeksPassingRow() {
    return round.compareTo(Round.ALL_GUESSED) >= 0;
  }

  public boolean guesses() {
    return round.compareTo(Round.RARE_GUESSED) >= 0;
  }

  public boolean givesUpWords() {
    return round == Round.SOME_WORDS || round == Round.SOME_GUESSED;
  }

  /**
   * How many rows have the rarest of some words without a guess. Before any is guessed at it is as
   * if all did, and when all are, as if none did.
   *
   * @param words a bit for each
   */
  public long fewestWith(long words) {
    long fewest = Long.MAX_VALUE;
    for (long left = guesses() ? words : 0; left != 0; left &= left - 1) {
      long count = seeksPassingRow() ? 0 : unguessed.get(Long.numberOfTrailingZeros(left));
      fewest = Math.min(fewest, count);
    }
    return fewest;
  }

  /** How much a row loses by lacking a word. */
  public float rarityOf(int word) {
    return givesUpWords() ? Census.rarity(withWord.get(word), rows) : 1;
  }
}
