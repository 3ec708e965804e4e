package dev.tidemark.engine.flat;

import dev.tidemark.engine.Census;
import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Neighbours;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.flat.QueryPlan.Clause;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A search by {@code query}, in one pass. Each row goes to the {@link Collector} of its level. As
 * soon as the rows so far {@link Query#settles settle} on a level, later levels are dropped.
 *
 * <p>It has the levels of its {@link Loosening round}.
 */
final class RankedSearch implements SegmentSearch {
  /** No dead row is among the {@link Candidates}. */
  private static final BitSet NONE_DEAD = new BitSet(0);

  /** With more, a score's fraction would be rounded up to the next whole number. */
  private static final float MOST_RELEVANCE = 1 << 22;

  private final SearchContext context;
  private final QueryWords words;
  private final List<Searched> fields;
  private final Map<String, QueryPlan> plans = new HashMap<>();
  private final FieldPostings.Scratch scratch;
  private final Candidates candidates = new Candidates();
  private final Window window = new Window();
  private final @Nullable Booster booster;
  private final @Nullable Collector[] collectors = new Collector[QueryPlan.LEVELS];
  private final long[] unfiltered = new long[QueryPlan.LEVELS];
  private final boolean fillsByLevel;
  private int lastLevel;

  /** For {@code text} with weights: which rows match. */
  private final @Nullable TextPlans text;

  /** For the census of {@link dev.tidemark.engine.CountedLoosening}, while one is being taken. */
  private long @Nullable [] withWord;

  private long liveRows;

  /** The present segment. */
  private @Nullable OpenSegment segment;

  /** Its rows that have the search's ids. The others only bear on how far it loosens. */
  private int @Nullable [] named;

  /** For a hybrid search: its near rows, and those of the present segment. */
  private final @Nullable NearMatches near;

  private int @Nullable [] nearRows;

  RankedSearch(SearchContext context) {
    this.context = context;
    scratch = new FieldPostings.Scratch(context);
    words = context.words();
    fields = SearchedFields.of(context.query);
    fillsByLevel = context.query.fillsPageByLevel();
    booster = Booster.of(context.query);
    near = context.query.isHybrid() ? new NearMatches(context) : null;
    String typed = context.query.request().text();
    text = typed == null ? null : new TextPlans(typed, context.query.words());
    Loosening loosening = words.loosening();
    if (loosening.givesUpWords()) {
      lastLevel = QueryPlan.LEVELS - 1;
    } else if (loosening.byTiers()) {
      lastLevel = Matches.NEARLY_ALL + 1;
    } else {
      boolean first = loosening.round() == Loosening.Round.ALL_WORDS;
      lastLevel = first ? Matches.ALL_WORDS : Matches.WITH_TYPOS;
    }
    boolean counts = !loosening.byTiers() && !loosening.givesUpWords() && !words.isStrict();
    withWord = counts ? new long[words.size()] : null;
  }

  @Override
  public void visit(OpenSegment visited, ShardSet shards, BitSet deadRows) throws IOException {
    named = context.lookUp(visited.rows, shards, deadRows);
    int[] found = context.query.loosens() ? null : named;
    if (found != null && found.length == 0) {
      return;
    }
    nearRows = near == null ? null : near.visit(visited, shards, deadRows, named);
    visitWords(visited, shards, deadRows, found);
    if (near != null) {
      near.visitRest(visited, shards, deadRows, named);
    }
  }

  private void visitWords(
      OpenSegment visited, ShardSet shards, BitSet deadRows, int @Nullable [] found)
      throws IOException {
    if (withWord != null) {
      liveRows += visited.liveRows(shards, deadRows);
    }
    QueryPlan plan =
        plans.computeIfAbsent(visited.indexed, _ -> new QueryPlan(words, fields, visited));
    TextMatcher matching = text == null ? null : text.matcher(visited, fields, context);
    if (text != null && matching == null) {
      return;
    }
    List<Clause> clauses = plan.open(visited, context, scratch);
    if (text == null && isOfNoUse(plan, clauses)) {
      return;
    }
    segment = visited;
    if (booster != null) {
      booster.enter(visited);
    }
    candidates.enter(visited, shards, deadRows);
    if (matching != null) {
      collectAll(candidates.matching(matching, found), plan, clauses);
    } else if (plan.hasStopWords() && withWord != null) {
      // Only grading a row says whether a stop word is passed over, which counts as having it.
      grade(candidates.upTo(QueryPlan.LEVELS, plan, clauses, null), plan, clauses, true);
    } else if (fillsByLevel && !lacksWords(plan) && hasGuesses(clauses)) {
      collectSpeltFirst(candidates.upTo(lastLevel, plan, clauses, null), plan, clauses);
    } else if (lacksWords(plan) || hasGuesses(clauses)) {
      grade(candidates.upTo(lastLevel, plan, clauses, withWord), plan, clauses, false);
    } else {
      collectAll(candidates.upTo(lastLevel, plan, clauses, withWord), plan, clauses);
    }
    for (Collector collector : collectors) {
      if (collector != null) {
        collector.leave();
      }
    }
  }

  /** Whether no row of a segment can match, or add to the census. */
  private boolean isOfNoUse(QueryPlan plan, List<Clause> clauses) {
    long present = 0;
    for (Clause clause : clauses) {
      present |= clause.words();
    }
    return present == 0 || (withWord == null && plan.bestLevel(present) > lastLevel);
  }

  /** Whether a candidate may lack a word. */
  private boolean lacksWords(QueryPlan plan) {
    return plan.hasStopWords() || plan.forgivesAny() || words.loosening().givesUpWords();
  }

  private static boolean hasGuesses(List<Clause> clauses) {
    for (Clause clause : clauses) {
      if (clause.guess()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Takes rows that have all the words, perhaps with typos. Those without mostly fill the page, and
   * the others are then only counted.
   */
  private void collectSpeltFirst(RowSet rows, QueryPlan plan, List<Clause> clauses)
      throws IOException {
    List<Clause> spelt = clauses.stream().filter(clause -> !clause.guess()).toList();
    collectAll(candidates.takeWithAll(plan, spelt), plan, spelt);
    if (rows.next(0) == CandidateSource.END) {
      return;
    }
    Collector withTypos = collector(Matches.WITH_TYPOS);
    passOnRoom();
    if (withTypos.needsHits()) {
      spelt.forEach(clause -> clause.postings().forEach(each -> each.rows().rewind()));
      grade(rows, plan, clauses, false);
      return;
    }
    for (int w = 0; w < rows.length; w++) {
      if (withTypos.block.room() < Long.SIZE) {
        context.checkDeadline();
        withTypos.flush();
      }
      withTypos.block.addMarked(w * Long.SIZE, rows.words[w]);
    }
    unfiltered[Matches.WITH_TYPOS] += rows.size();
    settle();
  }

  /** Takes rows that are known to have all the words. */
  private void collectAll(RowSet rows, QueryPlan plan, List<Clause> clauses) throws IOException {
    CandidateBatch batch = window.batch;
    for (batch.start(rows); batch.advance(); ) {
      float[] scores = score(plan, clauses, true);
      unfiltered[Matches.ALL_WORDS] += batch.size;
      for (int i = 0; near != null && i < batch.size; i++) {
        near.taken.set(batch.rows[i]);
      }
      Collector collector = collector(Matches.ALL_WORDS);
      for (int at = 0; at < batch.size; at += Block.CAPACITY) {
        Block block = collector.block;
        block.size = Math.min(Block.CAPACITY, batch.size - at);
        System.arraycopy(batch.rows, at, block.rows, 0, block.size);
        System.arraycopy(scores, at, block.scores, 0, block.size);
        collector.flush();
      }
      settle();
    }
  }

  /** Takes rows of any level, and if {@code counts} also adds their words to the census. */
  private void grade(RowSet rows, QueryPlan plan, List<Clause> clauses, boolean counts)
      throws IOException {
    CandidateBatch batch = window.batch;
    for (batch.start(rows); batch.advance(); ) {
      float[] scores = score(plan, clauses, false);
      for (int i = 0; i < batch.size; i++) {
        for (long left = window.wordsOf(i);
            counts && withWord != null && left != 0;
            left &= left - 1) {
          withWord[Long.numberOfTrailingZeros(left)]++;
        }
        int level = window.levelOf(i, plan);
        if (level <= lastLevel) {
          unfiltered[level]++;
          if (near != null) {
            near.taken.set(batch.rows[i]);
          }
          Collector collector = collector(level);
          collector.block.add(batch.rows[i], scores[i]);
          if (collector.block.isFull()) {
            collector.flush();
          }
        }
      }
      settle();
    }
  }

  /** The scores of the window's batch. */
  private float[] score(QueryPlan plan, List<Clause> clauses, boolean allMatch) {
    context.checkDeadline();
    window.grade(plan, clauses, allMatch);
    CandidateBatch batch = window.batch;
    float[] scores = window.relevance;
    for (int i = 0; booster != null && i < batch.size; i++) {
      scores[i] = Math.min(MOST_RELEVANCE, scores[i] * booster.factor(batch.rows[i]));
    }
    for (int i = 0; i < batch.size; i++) {
      // No relevance lifts a row past one with a closer match of all the words.
      scores[i] = window.ranks[i] + scores[i] / (1 + scores[i]);
    }
    return scores;
  }

  @Override
  public Census census() {
    return new Census(
        liveRows,
        withWord == null ? List.of() : Arrays.stream(withWord).boxed().toList(),
        Arrays.stream(unfiltered, 0, lastLevel + 1).boxed().toList(),
        firstPassing(),
        Neighbours.NONE);
  }

  private int firstPassing() {
    if (near != null && near.anyPasses()) {
      return Matches.NEAREST;
    }
    for (int level = 0; level <= lastLevel; level++) {
      Collector collector = collectors[level];
      if (collector != null && collector.anyPasses()) {
        return level;
      }
    }
    return Census.NO_LEVEL;
  }

  /** That of a level, in the present segment. */
  private Collector collector(int level) {
    Collector collector = collectors[level];
    if (collector == null) {
      collector = new Collector(context, level);
      collectors[level] = collector;
    }
    collector.enter(Objects.requireNonNull(segment), NONE_DEAD, named, nearRows);
    return collector;
  }

  /** Tells the looser levels how much of the page is taken. */
  private void passOnRoom() {
    long before = 0;
    for (int level = 0; fillsByLevel && level <= lastLevel; level++) {
      Collector collector = collectors[level];
      if (collector != null) {
        collector.follow(before);
        // Rows that lack words are mixed by their scores, whatever their levels.
        before += level <= Matches.WITH_TYPOS ? collector.total() : 0;
      }
    }
  }

  private void settle() {
    passOnRoom();
    long rows = 0;
    boolean anyPasses = false;
    for (int level = 0; level < collectors.length; level++) {
      Collector collector = collectors[level];
      if (level > lastLevel) {
        collectors[level] = null;
      } else {
        rows += unfiltered[level];
        anyPasses |= collector != null && collector.anyPasses();
        if (context.query.settles(level, rows, anyPasses)) {
          lastLevel = level;
          withWord = null;
        }
      }
    }
  }

  @Override
  public List<Matches> finish() {
    passOnRoom();
    var levels = new ArrayList<Matches>();
    if (near != null) {
      levels.addAll(near.finish());
    }
    for (int level = 0; level <= lastLevel; level++) {
      Collector collector = collectors[level];
      if (collector != null) {
        levels.add(collector.finish());
      }
    }
    return levels;
  }
}
