package dev.tidemark.engine.flat;

import dev.tidemark.engine.Matches;
import dev.tidemark.engine.flat.QueryPlan.Clause;
import dev.tidemark.engine.flat.QueryPlan.Postings;
import java.util.Arrays;
import java.util.List;

/**
 * Grades a {@link CandidateBatch} of candidates against a query, a term at a time. Scores are added
 * as whole numbers, since the order of terms differs from one segment to another.
 */
final class Window {
  private static final int UNIT = 4_096;

  /** What a word's other places in a row add to its best, and to how many times that at most. */
  private static final float OTHER_PLACES = 0.3f;

  private static final int MOST_PLACES = 4;

  final CandidateBatch batch = new CandidateBatch();

  /** By place in the batch: 3 for all words as typed, 2 for all without typos, 1 for all, or 0. */
  int[] ranks = {};

  /** BM25 over the query's own rarity, so about 1 for a row with all words. */
  float[] relevance = {};

  /** For the present clause. */
  private int[] best = {};

  private int[] sum = {};

  /** For all clauses: the score, and the words that a row has as typed. */
  private int[] scores = {};

  private long[] typed = {};

  /**
   * The words that a row has at all, without typos, and in fields that keep stop words. They are
   * empty until they are needed.
   */
  private long[] words = {};

  private long[] spelt = {};
  private long[] kept = {};
  private boolean tracksWords;

  /**
   * Gives the batch's rows their {@link #ranks} and {@link #relevance}.
   *
   * @param allMatch whether each is known to have all the words, without a guess
   */
  void grade(QueryPlan plan, List<Clause> clauses, boolean allMatch) {
    tracksWords = !allMatch || plan.hasStopWords();
    clear();
    add(plan, clauses, false);
    passOverStopWords(plan);
    if (add(plan, clauses, true)) {
      passOverStopWords(plan);
    }
    float usual = UNIT * plan.allRarity();
    for (int i = 0; i < batch.size; i++) {
      relevance[i] = scores[i] / usual;
    }
    for (int i = 0; i < batch.size; i++) {
      ranks[i] = plan.isAll(typed[i]) ? 3 : 2;
    }
    for (int i = 0; !allMatch && i < batch.size; i++) {
      ranks[i] = plan.isAll(spelt[i]) ? ranks[i] : plan.isAll(words[i]) ? 1 : 0;
    }
  }

  /** A bit for each word that a row has, unless all were known to match. */
  long wordsOf(int place) {
    return words[place];
  }

  int levelOf(int place, QueryPlan plan) {
    return switch (ranks[place]) {
      case 0 -> plan.relaxedLevel(words[place], words[place] != spelt[place]);
      case 1 -> Matches.WITH_TYPOS;
      default -> Matches.ALL_WORDS;
    };
  }

  private void clear() {
    if (ranks.length < batch.size) {
      ranks = new int[batch.rows.length];
      relevance = new float[ranks.length];
      best = new int[ranks.length];
      sum = new int[ranks.length];
      scores = new int[ranks.length];
    }
    Arrays.fill(scores, 0, batch.size, 0);
    typed = cleared(typed);
    if (tracksWords) {
      words = cleared(words);
      spelt = cleared(spelt);
      kept = cleared(kept);
    }
  }

  private long[] cleared(long[] used) {
    long[] array = used.length < batch.size ? new long[batch.rows.length] : used;
    Arrays.fill(array, 0, batch.size, 0);
    return array;
  }

  /** Adds the guesses, or the other clauses, and says whether any row has one. */
  private boolean add(QueryPlan plan, List<Clause> clauses, boolean guesses) {
    boolean any = false;
    for (Clause clause : clauses) {
      if (clause.guess() == guesses && add(plan, clause)) {
        endClause();
        any = true;
      }
    }
    return any;
  }

  private boolean add(QueryPlan plan, Clause clause) {
    boolean any = false;
    for (Postings postings : clause.postings()) {
      postings.rows().score(batch);
      if (clause.guess()) {
        dropRowsWith(clause.words());
      }
      if (batch.found > 0) {
        add(postings, clause.words(), plan.isTypo(postings.closeness()));
        any = true;
      }
    }
    return any;
  }

  private void passOverStopWords(QueryPlan plan) {
    for (int i = 0; plan.hasStopWords() && i < batch.size; i++) {
      long spared = plan.passedOver(words[i], kept[i]);
      words[i] |= spared;
      spelt[i] |= spared;
      typed[i] |= spared;
    }
  }

  /**
   * A row that has a word gains nothing by a guess at it, so its score is the same in any round.
   */
  private void dropRowsWith(long had) {
    int left = 0;
    for (int i = 0; i < batch.found; i++) {
      int lacks = (spelt[batch.places[i]] & had) == had ? 0 : 1;
      batch.places[left] = batch.places[i];
      batch.scores[left] = batch.scores[i];
      left += lacks;
    }
    batch.found = left;
  }

  private void add(Postings postings, long has, boolean isTypo) {
    Closeness closeness = postings.closeness();
    float factor = UNIT * postings.factor();
    int summed = closeness.addsUp() ? -1 : 0;
    for (int i = 0; i < batch.found; i++) {
      int place = batch.places[i];
      int score = (int) (factor * batch.scores[i]);
      best[place] = Math.max(best[place], score);
      sum[place] += score & summed;
    }
    if (postings.rows() instanceof KeywordPostings keyword && keyword.hasRepeats()) {
      for (int i = 0; i < batch.found; i++) {
        int place = batch.places[i];
        sum[place] += keyword.repeatsIn(batch.rows[place]) * ((int) factor & summed);
      }
    }
    if (closeness == Closeness.EXACT) {
      note(typed, has);
    }
    if (tracksWords) {
      note(words, has);
      note(spelt, isTypo ? 0 : has);
      note(kept, postings.keeps() ? has : 0);
    }
  }

  private void note(long[] byPlace, long has) {
    for (int i = 0; i < batch.found; i++) {
      byPlace[batch.places[i]] |= has;
    }
  }

  private void endClause() {
    for (int i = 0; i < batch.size; i++) {
      int others = Math.min(Math.max(0, sum[i] - best[i]), (MOST_PLACES - 1) * best[i]);
      scores[i] += best[i] + (int) (OTHER_PLACES * others);
    }
    Arrays.fill(best, 0, batch.size, 0);
    Arrays.fill(sum, 0, batch.size, 0);
  }
}
