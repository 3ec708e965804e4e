package dev.tidemark.engine.flat;

import dev.tidemark.engine.Matches;
import dev.tidemark.engine.flat.QueryPlan.Clause;
import dev.tidemark.engine.flat.QueryPlan.Postings;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grades a run of a segment's rows against a query, a term at a time, so that a thousand
 * completions cost only their rows. Scores are added as whole numbers, since the order of terms
 * differs from one segment to another.
 */
final class Window {
  /** Few enough for the arrays to stay in the CPU's cache. */
  static final int ROWS = 2_048;

  private static final int UNIT = 4_096;

  /** What a word's other places in a row add to its best, and to how many times that at most. */
  private static final float OTHER_PLACES = 0.3f;

  private static final int MOST_PLACES = 4;

  /** Takes the rows that have any word, in order. */
  interface Grades {
    /**
     * Takes one row.
     *
     * @param rank 3 for all words as typed, 2 for all without typos, 1 for all, and otherwise 0
     * @param relevance BM25 over the query's own rarity, so about 1 for a row with all words
     */
    void add(int row, int level, int rank, float relevance);

    /** Takes a row of any level, with a bit for each word that it has. */
    void count(int row, long words);
  }

  private final Block block = new Block();

  /** For the present clause. */
  private final long[] inClause = new long[ROWS / Long.SIZE];

  private final int[] best = new int[ROWS];
  private final int[] sum = new int[ROWS];

  /** For all clauses: the score, and the words that a row has at all, without typos, as typed. */
  private final long[] inAny = new long[ROWS / Long.SIZE];

  private final int[] scores = new int[ROWS];
  private final long[] words = new long[ROWS];
  private final long[] spelt = new long[ROWS];
  private final long[] typed = new long[ROWS];

  /** The words that a row has in fields that keep stop words. Empty until a plan has any. */
  private long[] kept = {};

  /**
   * Grades at most {@link #ROWS} rows, and leaves out those of a level after {@code lastLevel}.
   *
   * @param only if given, just these rows match, and the clauses only score them
   */
  void grade(
      QueryPlan plan,
      List<Clause> clauses,
      @Nullable TextMatcher only,
      int from,
      int to,
      int lastLevel,
      Grades grades) {
    if (plan.hasStopWords() && kept.length == 0) {
      kept = new long[ROWS];
    }
    add(clauses, false, from, to);
    passOverStopWords(plan);
    if (add(clauses, true, from, to)) {
      passOverStopWords(plan);
    }
    if (only != null) {
      admit(only, from, to);
    }
    finish(plan, from, lastLevel, grades);
  }

  /** Adds the guesses, or the other clauses, and says whether there were any. */
  private boolean add(List<Clause> clauses, boolean guesses, int from, int to) {
    boolean any = false;
    for (Clause clause : clauses) {
      if (clause.guess() != guesses) {
        continue;
      }
      any = true;
      for (Postings postings : clause.postings()) {
        for (int next = from; next < to; block.size = 0) {
          next = postings.rows().fill(block, next, to);
          if (block.size > 0) {
            if (clause.guess()) {
              dropRowsWith(clause.words(), from);
            }
            add(postings, clause.words(), from);
          }
        }
      }
      endClause();
    }
    return any;
  }

  private void passOverStopWords(QueryPlan plan) {
    for (int r = 0; plan.hasStopWords() && r < ROWS; r++) {
      long spared = plan.passedOver(words[r], kept[r]);
      words[r] |= spared;
      spelt[r] |= spared;
      typed[r] |= spared;
    }
  }

  /** Gives these rows every word, and the others none. */
  private void admit(TextMatcher only, int from, int to) {
    Arrays.fill(words, 0, to - from, 0);
    for (int row = only.seek(from); row < to; row = only.seek(row + 1)) {
      int r = row - from;
      inAny[r / Long.SIZE] |= 1L << r;
      words[r] = -1;
      spelt[r] = -1;
    }
  }

  private void finish(QueryPlan plan, int from, int lastLevel, Grades grades) {
    Arrays.fill(kept, 0);
    for (int w = 0; w < inAny.length; w++) {
      for (long left = inAny[w]; left != 0; left &= left - 1) {
        int r = w * Long.SIZE + Long.numberOfTrailingZeros(left);
        grades.count(from + r, words[r]);
        int rank =
            plan.isAll(words[r]) ? plan.isAll(spelt[r]) ? plan.isAll(typed[r]) ? 3 : 2 : 1 : 0;
        if (words[r] != 0 && (rank > 0 || lastLevel > Matches.WITH_TYPOS)) {
          int level =
              switch (rank) {
                case 0 -> plan.relaxedLevel(words[r]);
                case 1 -> Matches.WITH_TYPOS;
                default -> Matches.ALL_WORDS;
              };
          if (level <= lastLevel) {
            grades.add(from + r, level, rank, scores[r] / (UNIT * plan.allRarity()));
          }
        }
        scores[r] = 0;
        words[r] = 0;
        spelt[r] = 0;
        typed[r] = 0;
      }
      inAny[w] = 0;
    }
  }

  /**
   * A row that has a word gains nothing by a guess at it, so its score is the same in any round.
   */
  private void dropRowsWith(long had, int from) {
    int kept = 0;
    for (int i = 0; i < block.size; i++) {
      int lacks = (spelt[block.rows[i] - from] & had) == had ? 0 : 1;
      block.move(i, kept);
      kept += lacks;
    }
    block.size = kept;
  }

  private void add(Postings postings, long has, int from) {
    Closeness closeness = postings.closeness();
    float factor = UNIT * postings.factor();
    long hasSpelt = closeness.isTypo() ? 0 : has;
    long hasTyped = closeness == Closeness.EXACT ? has : 0;
    int summed = closeness.addsUp() ? -1 : 0;
    for (int i = 0; i < block.size; i++) {
      int r = block.rows[i] - from;
      int score = (int) (factor * block.scores[i]);
      inClause[r / Long.SIZE] |= 1L << r;
      best[r] = Math.max(best[r], score);
      sum[r] += score & summed;
      words[r] |= has;
      spelt[r] |= hasSpelt;
      typed[r] |= hasTyped;
    }
    for (int i = 0; kept.length > 0 && postings.keeps() && i < block.size; i++) {
      kept[block.rows[i] - from] |= has;
    }
  }

  private void endClause() {
    for (int w = 0; w < inClause.length; w++) {
      for (long left = inClause[w]; left != 0; left &= left - 1) {
        int r = w * Long.SIZE + Long.numberOfTrailingZeros(left);
        int others = Math.min(Math.max(0, sum[r] - best[r]), (MOST_PLACES - 1) * best[r]);
        scores[r] += best[r] + (int) (OTHER_PLACES * others);
        best[r] = 0;
        sum[r] = 0;
      }
      inAny[w] |= inClause[w];
      inClause[w] = 0;
    }
  }
}
