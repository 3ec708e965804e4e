package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Analysis;
import java.util.List;

/**
 * One thing that a query looks for in fields with one analyzer.
 *
 * @param sought what it is in the query, which its readings by other analyzers share
 * @param terms one, or for a synonym of several words one for each, all in the same field
 * @param closeness of a synonym: how the words that were typed stand to the phrase that led to it
 */
record Wanted(Sought sought, List<Variants> terms, Closeness closeness) {
  /**
   * A word, some words joined, a part of a word, or the synonyms of some words.
   *
   * @param words a bit for each of the query's words that a row has if it has this. A part has
   *     none, and only adds to the score of rows that match otherwise.
   */
  record Sought(int start, int end, long words, Analysis.Role role, boolean synonym) {
    /**
     * Joined words and parts repeat what the words themselves have scored. A compound, which is
     * both joined and a synonym, is a guess: it lets a row match, and adds little to its score.
     */
    float share() {
      return role == Analysis.Role.WORD ? 1 : synonym ? 0.1f : 0.5f;
    }
  }
}
