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
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A search by {@code query}, in one pass. Each row goes to the {@link Collector} of its level. As
 * soon as the rows so far {@link Query#settles settle} on a level, later levels are dropped.
 *
 * <p>It has the levels of its {@link Loosening round}, and takes a census until it has enough rows.
 */
final class RankedSearch implements SegmentSearch, Window.Grades {
  private final SearchContext context;
  private final QueryWords words;
  private final List<Searched> fields;
  private final Map<String, QueryPlan> plans = new HashMap<>();
  private final Window window = new Window();
  private final @Nullable Booster booster;
  private final @Nullable Collector[] collectors = new Collector[QueryPlan.LEVELS];
  private final long[] unfiltered = new long[QueryPlan.LEVELS];
  private int lastLevel;

  /** For {@code text} with weights: which rows match, and those of the present segment. */
  private final @Nullable TextPlans text;

  private @Nullable TextMatcher matching;

  /** For the census, while one is being taken. */
  private long @Nullable [] withWord;

  private long liveRows;

  /** The present segment. */
  private @Nullable OpenSegment segment;

  private BitSet dead = new BitSet(0);

  /** Its rows that have the search's ids. The others only count towards a level's being enough. */
  private int @Nullable [] named;

  /** For a hybrid search: its near rows, and those of the present segment. */
  private final @Nullable NearMatches near;

  private int @Nullable [] nearRows;

  RankedSearch(SearchContext context) {
    this.context = context;
    words = context.words();
    fields = SearchedFields.of(context.query);
    booster = Booster.of(context.query);
    near = context.query.isHybrid() ? new NearMatches(context) : null;
    String typed = context.query.request().text();
    text = typed == null ? null : new TextPlans(typed, context.query.words());
    Loosening loosening = words.loosening();
    lastLevel =
        loosening.givesUpWords()
            ? QueryPlan.LEVELS - 1
            : loosening.guesses() ? Matches.WITH_TYPOS : Matches.ALL_WORDS;
    withWord = loosening.givesUpWords() || words.isStrict() ? null : new long[words.size()];
  }

  @Override
  public void visit(OpenSegment visited, ShardSet shards, BitSet deadRows) throws IOException {
    named = context.lookUp(visited.rows, shards);
    int[] found = context.query.loosens() ? null : named;
    if (found != null && found.length == 0) {
      return;
    }
    nearRows = near == null ? null : near.visit(visited, shards, deadRows, named);
    if (withWord != null) {
      liveRows += visited.liveRows(shards, deadRows);
    }
    QueryPlan plan =
        plans.computeIfAbsent(visited.indexed, _ -> new QueryPlan(words, fields, visited));
    List<Clause> clauses = plan.open(visited, context);
    matching = text == null ? null : text.matcher(visited, fields, context);
    if (text == null ? isOfNoUse(plan, clauses) : matching == null) {
      return;
    }
    segment = visited;
    dead = deadRows;
    if (booster != null) {
      booster.enter(visited.rows);
    }
    if (found != null) {
      for (int row : found) {
        scan(plan, clauses, row, row + 1);
      }
    } else if (visited.isAllIn(shards)) {
      scan(plan, clauses, 0, visited.rows.size());
    } else {
      for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
        scan(plan, clauses, visited.rows.start(shard), visited.rows.start(shard + 1));
      }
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
    present |= plan.passedOver(present, 0);
    return present == 0
        || (withWord == null && !plan.isAll(present) && plan.relaxedLevel(present) > lastLevel);
  }

  private void scan(QueryPlan plan, List<Clause> clauses, int from, int to) {
    for (int row = from; row < to; row += Window.ROWS) {
      window.grade(plan, clauses, matching, row, Math.min(to, row + Window.ROWS), lastLevel, this);
      settle();
      context.checkDeadline();
    }
  }

  @Override
  public void add(int row, int level, int rank, float relevance) {
    if (dead.get(row) || segment == null) {
      return;
    }
    unfiltered[level]++;
    Collector collector = collector(level);
    if (named != null && context.filters.isEmpty() && Arrays.binarySearch(named, row) < 0) {
      return;
    }
    collector.enter(segment, dead, named, nearRows);
    float boosted = booster == null ? relevance : relevance * booster.factor(row);
    // No relevance lifts a row past one with a closer match of all the words.
    collector.block.add(row, rank + boosted / (1 + boosted));
    if (collector.block.isFull()) {
      try {
        collector.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void count(int row, long had) {
    if (withWord != null && !dead.get(row)) {
      for (long left = had; left != 0; left &= left - 1) {
        withWord[Long.numberOfTrailingZeros(left)]++;
      }
    }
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
    if (near != null && near.collector.anyPasses()) {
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

  private Collector collector(int level) {
    Collector collector = collectors[level];
    if (collector == null) {
      collector = new Collector(context, level);
      collectors[level] = collector;
    }
    return collector;
  }

  private void settle() {
    long rows = 0;
    for (int level = 0; level < collectors.length; level++) {
      Collector collector = collectors[level];
      if (level > lastLevel) {
        collectors[level] = null;
      } else if (collector != null) {
        rows += unfiltered[level];
        if (context.query.settles(level, rows, collector.anyPasses())) {
          lastLevel = level;
          withWord = null;
        }
      }
    }
  }

  @Override
  public List<Matches> finish() {
    var levels = new ArrayList<Matches>();
    if (near != null) {
      levels.add(near.collector.finish());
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
