package dev.tidemark.engine;

import java.util.List;

/**
 * How far a query has loosened. Each row stands in a <em>tier</em>, which follows from that row and
 * the query alone, and the matches are the rows of the first tier in which any passes the filters.
 * So no row that the filters exclude bears on a match. And a filter that keeps some of the matches
 * brings no other row, so a facet's count holds once its value is chosen ({@code TiersTest}).
 *
 * <p>A query runs in {@link Round rounds} at one version, so that it pays for a looser tier only if
 * no shard has a row in a closer one. No count of rows may decide a tier, not even the summary's.
 *
 * @param unguessed with {@code withWord} and {@code rows}, only for {@link CountedLoosening}
 * @param byTiers false for a search by the rules of {@link CountedLoosening feature level 2}
 */
public record Loosening(
    Round round,
    List<Long> unguessed,
    List<Long> withWord,
    long rows,
    Neighbours neighbours,
    boolean byTiers) {
  /** The rounds in order. Most queries have only {@link #ALL_WORDS}. */
  public enum Round {
    /** A hybrid search starts by finding the nearest rows that pass. */
    NEIGHBOURS,
    /** The first tier, with the likely typos. A hybrid search's near rows are in it. */
    ALL_WORDS,
    /** Only of {@link CountedLoosening}. */
    RARE_GUESSED,
    /** Only of {@link CountedLoosening}. */
    SOME_WORDS,
    /** The second tier, with all typos. */
    ALL_GUESSED,
    /** The tiers that lack words, each a level. */
    SOME_GUESSED,
    /** A hybrid search at last takes the passing rows that are about as near as the nearest. */
    NEAREST_PASSING
  }

  static Loosening first(boolean hybrid, boolean byTiers) {
    Round round = hybrid ? Round.NEIGHBOURS : Round.ALL_WORDS;
    return new Loosening(round, List.of(), List.of(), 0, Neighbours.NONE, byTiers);
  }

  /** What the next round goes by, given this one's census of all shards. Itself, if it is done. */
  Loosening next(Query query, Census all) {
    if (round == Round.NEIGHBOURS) {
      return new Loosening(Round.ALL_WORDS, List.of(), List.of(), 0, all.neighbours(), byTiers);
    }
    if (!byTiers) {
      return CountedLoosening.next(this, query, all);
    }
    if (all.firstPassing() != Census.NO_LEVEL) {
      return this;
    }
    return switch (round) {
      case ALL_WORDS -> then(Round.ALL_GUESSED);
      case ALL_GUESSED -> then(Round.SOME_GUESSED);
      default -> lastResort();
    };
  }

  Loosening then(Round next) {
    return new Loosening(next, List.of(), List.of(), 0, neighbours, byTiers);
  }

  /** What follows once the words have found no row. */
  Loosening lastResort() {
    return neighbours.passing().isEmpty() ? this : then(Round.NEAREST_PASSING);
  }

  public boolean givesUpWords() {
    return round == Round.SOME_WORDS || round == Round.SOME_GUESSED;
  }
}
