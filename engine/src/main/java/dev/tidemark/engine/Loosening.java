package dev.tidemark.engine;

import java.util.List;

/**
 * How far a query has loosened, and by what. It runs in up to three rounds at one version. Each of
 * the first two takes a {@link Census} as it goes, and is the last if it finds enough rows.
 *
 * <ol>
 *   <li>It looks for rows with all its words.
 *   <li>It also guesses at the words that few rows have. With no such word this is left out.
 *   <li>It gives up words, the common ones first. A word's rows now include those of its guesses.
 * </ol>
 *
 * <p>The summary's counts must decide no match. They include dead rows and are as old as the
 * summary, so a compaction alone once took a query from 3 matches to 20,003 ({@code
 * SameRowsSameMatchesTest}).
 *
 * @param censuses that of all shards, for each round so far
 */
public record Loosening(List<Census> censuses) {
  public static final Loosening NONE = new Loosening(List.of());

  /** What the next round goes by, given the censuses of this one's parts. Itself, if it is done. */
  Loosening next(List<Census> parts) {
    Census all = parts.stream().reduce(Census::plus).orElse(Census.NONE);
    if (all.withWord().isEmpty() || all.withAllWords() >= Matches.ENOUGH_ROWS) {
      return this;
    }
    if (guesses()) {
      return new Loosening(List.of(censuses.getFirst(), all));
    }
    boolean anyRare = all.withWord().stream().anyMatch(rows -> rows < Matches.ENOUGH_ROWS);
    return new Loosening(anyRare ? List.of(all) : List.of(all, all));
  }

  public boolean guesses() {
    return !censuses.isEmpty();
  }

  public boolean givesUpWords() {
    return censuses.size() == 2;
  }

  /**
   * How many rows have the rarest of some words without a guess. In the first round it is as if all
   * did.
   *
   * @param words a bit for each
   */
  public long fewestWith(long words) {
    long fewest = Long.MAX_VALUE;
    for (long left = guesses() ? words : 0; left != 0; left &= left - 1) {
      fewest =
          Math.min(fewest, censuses.getFirst().withWord().get(Long.numberOfTrailingZeros(left)));
    }
    return fewest;
  }

  /** How much a row loses by lacking a word. */
  public float rarityOf(int word) {
    return givesUpWords()
        ? Census.rarity(censuses.getLast().withWord().get(word), censuses.getLast().rows())
        : 1;
  }
}
