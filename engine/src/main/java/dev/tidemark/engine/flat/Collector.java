package dev.tidemark.engine.flat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.FacetCounts;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Range;
import dev.tidemark.model.Field;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link Matches} of one level. Candidates pass in blocks through the filters to the
 * count, the facets, the ranges and the top hits. It touches no column until there is a candidate.
 */
final class Collector {
  /** A filter supplies the candidates if it passes under one row in this many. */
  private static final int SELECTIVE = 3;

  /** Matches are found by masks, and not one by one, if they may be over one row in this many. */
  private static final int BROAD = 16;

  private static final int LEAST_MASKED_ROWS = 256;

  /** Takes the present segment's candidates in order, and is to be flushed when full. */
  final Block block = new Block();

  private final Query query;
  private final int level;
  private final List<RowFilter.OnField> plain = new ArrayList<>();
  private final List<Restriction> joined = new ArrayList<>(0);
  private final BitSet promotedRows;

  private final List<FacetCounter> facets = new ArrayList<>();
  private final List<FacetCounts> counts;
  private final List<RangeFinder> ranges = new ArrayList<>(0);
  private final @Nullable GroupCounter grouping;
  private final TopHits top;
  private final @Nullable TopHits ungrouped;
  private final IdMerge byId;
  private final @Nullable NearestRows nearest;

  /** Whether groups, cosines or promoted rows need every match put through {@link #block}. */
  private final boolean readsEachMatch;

  /** How many of its hits a page can have, beside those of earlier levels. */
  private int room = Integer.MAX_VALUE;

  private boolean dropsFarRows;
  private FixedBitSet marks = new FixedBitSet(1);
  private boolean anyPasses;
  private long passed;
  private long total;
  private @Nullable Pass pass;

  Collector(SearchContext context, int level) {
    this.query = context.query;
    this.level = level;
    promotedRows = context.promotedRows;
    context.filters.forEach(this::require);
    counts = FacetCounts.forSearch(query.facets().size());
    for (int f = 0; f < counts.size(); f++) {
      facets.add(FacetCounter.of(query.facets().get(f), counts.get(f), context));
    }
    query.stats().forEach(field -> ranges.add(new RangeFinder(placeOf(field))));
    String groupBy = query.request().groupBy();
    grouping =
        groupBy == null
            ? null
            : new GroupCounter(RowsObject.placeOf(query.spec(), groupBy), context.heap);
    top = new TopHits(context, level, query.wanted(), groupBy != null);
    int wanted = query.wantedUngrouped();
    ungrouped = wanted == 0 ? null : new TopHits(context, level, wanted, false);
    byId = new IdMerge(query);
    VectorQuery vector = query.request().vector();
    readsEachMatch =
        groupBy != null
            || query.comparesEveryVector()
            || (vector != null && !query.promoted().ids().isEmpty());
    if (vector == null || query.isHybrid() || level == Matches.PROMOTED) {
      nearest = null;
    } else {
      nearest = query.ordering().isByScoreAlone() ? new NearestRows(context, vector, top) : null;
      requireVector();
    }
    dropsFarRows = query.comparesEveryVector();
  }

  /** For the rows that match a hybrid search by their vectors alone. */
  static Collector ofNearRows(SearchContext context) {
    var collector = new Collector(context, Matches.ALL_WORDS);
    collector.requireVector();
    collector.dropsFarRows = true;
    return collector;
  }

  private void requireVector() {
    String field = Objects.requireNonNull(query.request().vector()).field();
    require(RowFilter.of(Filter.exists(field, true), query.spec()));
  }

  /** Starts on a segment, unless it has already. */
  void enter(OpenSegment segment, BitSet dead) {
    enter(segment, dead, null, null);
  }

  /**
   * The same for a query.
   *
   * @param named if given, the other rows only bear on {@link #anyPasses}
   * @param counted rows that another level counts, and this one only ranks
   */
  void enter(OpenSegment segment, BitSet dead, int @Nullable [] named, int @Nullable [] counted) {
    if (pass == null) {
      pass = new Pass(segment, dead, named, counted);
    }
  }

  /**
   * Plans the present segment, where every row of these shards is a candidate. Returns those that
   * are yet to be put through {@link #block}, which are none if it has taken the matches at once.
   */
  CandidateSource plan(ShardSet shards, @Nullable Booster booster) throws IOException {
    Pass present = Objects.requireNonNull(pass);
    int rows = present.segment.rows.size();
    List<ColumnFilter> all = present.filters();
    all.removeIf(filter -> filter.count() == rows);
    all.sort((a, b) -> a.count() - b.count());
    int most = all.isEmpty() ? rows : all.getFirst().count();
    if (most == 0) {
      return CandidateSource.NONE;
    }
    boolean whole = present.segment.isAllIn(shards);
    boolean masks = whole && rows >= LEAST_MASKED_ROWS && most > rows / BROAD;
    boolean unfiltered = all.isEmpty() && joined.isEmpty() && nearest == null;
    if (masks
        || (unfiltered && !readsEachMatch && (whole || (facets.isEmpty() && ranges.isEmpty())))) {
      var matches = new PassingRows(present.segment, shards, present.dead, all, joined, block);
      if (readsEachMatch || (masks && matches.count() <= rows / BROAD)) {
        return present.filteredAlready(matches.mask());
      }
      takeAtOnce(present, shards, matches, booster);
      return CandidateSource.NONE;
    }
    if (all.isEmpty() || most > rows / SELECTIVE) {
      return CandidateSource.ALL;
    }
    marks = FixedBitSet.ensureCapacity(marks, rows);
    return all.removeFirst().rows(marks);
  }

  private void takeAtOnce(
      Pass present, ShardSet shards, PassingRows matches, @Nullable Booster booster)
      throws IOException {
    passed += matches.count();
    total += matches.count();
    facets.forEach(facet -> facet.countAll(matches, block));
    ranges.forEach(range -> range.addAll(matches));
    if (nearest != null) {
      nearest.admitAll(present.segment, matches);
      return;
    }
    TopHits.InSegment ranking = top.enter(present.segment);
    if (!query.ordering().keys().isEmpty()) {
      new OrderedWalk(matches, ranking, booster).offerBest(block);
    } else if (matches.isUnfiltered() && booster == null) {
      byId.add(matches.rows, shards, present.dead, ranking);
    } else {
      new OrderedWalk(matches, ranking, booster).offerFirst(query.after());
    }
  }

  /** Counts those of some of the present segment's rows that pass, for a caller that ranks them. */
  void countUnranked(BitSet rows, IntConsumer passing) {
    Pass present = Objects.requireNonNull(pass);
    for (int row = rows.nextSetBit(0); row >= 0; block.size = 0) {
      for (; row >= 0 && !block.isFull(); row = rows.nextSetBit(row + 1)) {
        block.add(row, 0);
      }
      present.filter();
      present.count();
      Arrays.stream(block.rows, 0, block.size).forEach(passing);
    }
  }

  void flush() throws IOException {
    if (pass != null && block.size > 0) {
      pass.flush();
      block.size = 0;
    }
  }

  /** Ends the present segment, if there is one. */
  void leave() throws IOException {
    if (pass == null) {
      return;
    }
    flush();
    RowsObject rows = pass.segment.rows;
    facets.forEach(facet -> facet.leave(rows));
    ranges.forEach(range -> range.leave(rows));
    if (grouping != null) {
      grouping.leave(rows);
    }
    if (nearest != null) {
      nearest.leave(block);
    }
    pass = null;
  }

  /** Whether a live candidate that has been flushed passed the filters. */
  boolean anyPasses() {
    return anyPasses;
  }

  /** How many rows it has counted so far. */
  long total() {
    return total;
  }

  /** Takes note of how many rows come before all of its own. */
  void follow(long rows) {
    room = (int) Math.max(0, query.wanted() - rows);
  }

  /** If not, its rows need no scores. */
  boolean needsHits() {
    return room > 0;
  }

  Matches finish() {
    byId.offerPage(block);
    return finish(ungrouped == null ? top.fetch(room) : top.fetchWith(ungrouped));
  }

  Matches finish(List<Partial.Ranked> hits) {
    facets.forEach(FacetCounter::finish);
    List<Range> found =
        ranges.isEmpty() ? List.of() : ranges.stream().map(RangeFinder::range).toList();
    return new Matches(
        level, passed, total, hits, counts, found, grouping == null ? null : grouping.groups);
  }

  private void require(Restriction compiled) {
    if (compiled instanceof RowFilter.OnField onField) {
      plain.add(onField);
    } else {
      joined.add(compiled);
    }
  }

  private int placeOf(Field field) {
    return RowsObject.placeOf(query.spec(), field.name());
  }

  /** The way of one segment's candidates. */
  private final class Pass {
    final OpenSegment segment;
    private final BitSet dead;
    private @Nullable List<ColumnFilter> filters;
    private List<Consumer<Block>> joinedFilters = List.of();
    private TopHits.@Nullable InSegment ranking;
    private final TopHits.@Nullable InSegment ungroupedRanking;
    private final int @Nullable [] named;
    private final int @Nullable [] counted;
    private @Nullable SimilarityFilter nearEnough;

    Pass(OpenSegment segment, BitSet dead, int @Nullable [] named, int @Nullable [] counted) {
      this.named = named;
      this.counted = counted;
      this.segment = segment;
      this.dead = dead;
      ungroupedRanking = ungrouped == null ? null : ungrouped.enter(segment);
    }

    void filter() {
      List<ColumnFilter> all = filters();
      for (int f = 0; block.size > 0 && f < all.size(); f++) {
        all.get(f).apply(block);
      }
      block.drop(dead);
      for (Consumer<Block> filter : joinedFilters) {
        filter.accept(block);
      }
    }

    void flush() throws IOException {
      filter();
      if (dropsFarRows && block.size > 0) {
        nearEnough = nearEnough == null ? SimilarityFilter.of(query, segment) : nearEnough;
        nearEnough.apply(block);
      }
      anyPasses |= block.size > 0;
      if (named != null) {
        block.keep(named, true);
      }
      if (block.size == 0) {
        return;
      }
      passed += block.size;
      if (query.isHybrid()) {
        rank();
        if (counted != null) {
          block.keep(counted, false);
        }
        block.drop(promotedRows);
        count();
      } else if (nearest != null && !promotedRows.isEmpty()) {
        int[] all = Arrays.copyOf(block.rows, block.size);
        block.drop(promotedRows);
        count();
        block.size = all.length;
        System.arraycopy(all, 0, block.rows, 0, all.length);
        rank();
      } else {
        block.drop(promotedRows);
        count();
        rank();
      }
    }

    private void count() {
      total += block.size;
      for (FacetCounter facet : facets) {
        facet.count(segment.rows, block);
      }
      for (RangeFinder range : ranges) {
        range.add(segment.rows, block);
      }
      if (grouping != null) {
        grouping.count(segment.rows, block);
      }
    }

    /** Only a search for the nearest rows overwrites the block. */
    private void rank() throws IOException {
      if (!needsHits()) {
        return;
      }
      if (nearest != null) {
        nearest.admit(segment, block);
      } else {
        ranking = ranking == null ? top.enter(segment) : ranking;
        ranking.offer(block);
      }
      if (ungroupedRanking != null) {
        ungroupedRanking.offer(block);
      }
    }

    /** Gives the rows of a mask, which have passed all filters. */
    CandidateSource filteredAlready(FixedBitSet mask) {
      filters = List.of();
      joinedFilters = List.of();
      return CandidateSource.of(mask);
    }

    List<ColumnFilter> filters() {
      if (filters == null) {
        filters = new ArrayList<>(plain.size());
        for (RowFilter.OnField each : plain) {
          filters.add(each.filter(segment.rows));
        }
        if (!joined.isEmpty()) {
          joinedFilters = joined.stream().map(each -> each.in(segment)).toList();
        }
      }
      return filters;
    }
  }
}
