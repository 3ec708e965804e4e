package dev.tidemark.engine.flat;

import dev.tidemark.api.Limits;
import dev.tidemark.engine.Ordering;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.search.IdListing;
import dev.tidemark.engine.search.Merge;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * The best hits after the cursor, across segments. Nearly every row is turned away by one
 * comparison of ranks; only a row that enters has its values and id read, and only one that stays
 * has its JSON read.
 */
final class TopHits {
  private static final int PREFETCHED_HITS = 32;
  private static final int CANDIDATE_BYTES = 160;
  private static final Comparator<Candidate> WORST_FIRST =
      (a, b) -> Arrays.compareUnsigned(b.position, a.position);

  @SuppressWarnings("ArrayRecordComponent")
  private record Candidate(
      byte[] position,
      Ordering.Parts parts,
      OpenSegment segment,
      int row,
      float score,
      @Nullable BytesRef group) {
    int sortBytes() {
      return position.length + (group == null ? 0 : group.length);
    }
  }

  private final SearchContext context;
  private final Query query;

  /** It falls once the ids of an {@link IdListing} have used up their bytes. */
  private int limit;

  /** The {@link Candidate#sortBytes} of all {@link #best}, and the most that they have come to. */
  private long sortBytes;

  private long chargedSortBytes;
  private final boolean onePerGroup;

  /** Its hits come after those of all lower ones: see {@link Ordering#graded}. */
  private final int grade;

  private final Ordering.@Nullable Parts after;

  private final PriorityQueue<Candidate> best = new PriorityQueue<>(WORST_FIRST);

  /** The one of {@link #best} that stands for each value of {@code group_by}. */
  private final Map<BytesRef, Candidate> byGroup = new HashMap<>(0);

  private final PagePrefetch page = new PagePrefetch();

  /**
   * Stands before {@link #best} in an order by score, unless groups or vectors need that at once.
   */
  private final @Nullable Shortlist shortlist;

  TopHits(SearchContext context, int level, int limit, boolean onePerGroup) {
    this.context = context;
    query = context.query;
    grade = query.sortsWithinLevels() ? Math.max(0, level) : 0;
    this.onePerGroup = onePerGroup;
    byte[] position = query.after();
    int reached = position == null ? -1 : query.ordering().gradeOf(position);
    this.limit = reached > grade ? 0 : limit;
    after = position == null || reached != grade ? null : query.ordering().parts(position);
    boolean byScore = query.ordering().isByScoreAlone();
    boolean plain = query.request().groupBy() == null && query.request().vector() == null;
    shortlist = byScore && plain && limit > 0 ? new Shortlist(limit, page) : null;
  }

  InSegment enter(OpenSegment segment) {
    return new InSegment(segment);
  }

  /** The score that a row needs at least, in a search that is ordered by score. */
  float scoreToBeat() {
    return best.size() < limit ? Float.NEGATIVE_INFINITY : best.element().score;
  }

  /**
   * The hits in order. It stops after the row that passes {@link Limits#MAX_PAGE_BYTES}: a page
   * that had any later one would have all of these too, and is refused.
   */
  List<Partial.Ranked> fetch() {
    return read(drain());
  }

  /** Only the first so many of them. */
  List<Partial.Ranked> fetch(int most) {
    if (most == 0) {
      return List.of();
    }
    List<Candidate> worstFirst = drain();
    return read(worstFirst.subList(Math.max(0, worstFirst.size() - most), worstFirst.size()));
  }

  /** The same for its hits and those of another, each once. */
  List<Partial.Ranked> fetchWith(TopHits other) {
    var both = new TreeSet<>(WORST_FIRST);
    both.addAll(drain());
    both.addAll(other.drain());
    return read(new ArrayList<>(both));
  }

  /** A candidate holds its values twice. Long ones ended nodes ({@code LongSortValuesTest}). */
  private void charge(Candidate added, @Nullable Candidate removed) {
    sortBytes += added.sortBytes() - (removed == null ? 0 : removed.sortBytes());
    long grown = Math.max(0, sortBytes - chargedSortBytes);
    chargedSortBytes += grown;
    context.heap.take((removed == null ? CANDIDATE_BYTES : 0) + 2 * grown);
    while (query.listsIds() && sortBytes > IdListing.MAX_BYTES) {
      sortBytes -= best.remove().sortBytes();
      limit = best.size();
    }
    Merge.checkSortBytes(sortBytes);
  }

  private List<Candidate> drain() {
    if (shortlist != null) {
      shortlist.drain();
    }
    var worstFirst = new ArrayList<Candidate>(best.size());
    while (!best.isEmpty()) {
      worstFirst.add(best.remove());
    }
    return worstFirst;
  }

  private List<Partial.Ranked> read(List<Candidate> worstFirst) {
    var hits = new ArrayList<Partial.Ranked>(worstFirst.size());
    var writer = new HitWriter(context);
    long bytes = 0;
    while (!worstFirst.isEmpty() && bytes <= Limits.MAX_PAGE_BYTES) {
      if (hits.size() % PREFETCHED_HITS == 0) {
        int left = worstFirst.size();
        prefetch(writer, worstFirst.subList(Math.max(0, left - PREFETCHED_HITS), left));
      }
      Candidate hit = worstFirst.removeLast();
      String id = new String(hit.parts.id(), StandardCharsets.UTF_8);
      byte[] group = hit.group == null ? null : hit.group.bytes;
      hits.add(
          new Partial.Ranked(hit.position, writer.hit(id, hit.score, hit.segment, hit.row), group));
      bytes += hits.getLast().bytes();
      context.heap.take(hits.getLast().bytes());
    }
    return hits;
  }

  private void prefetch(HitWriter writer, List<Candidate> hits) {
    for (Candidate hit : hits) {
      writer.prefetch(hit.segment, hit.row, page);
    }
    page.run();
  }

  /** Takes one segment's rows. It knows the cursor and the worst hit in that segment's ranks. */
  final class InSegment {
    private final OpenSegment segment;
    final RowsObject rows;
    private final SortKey[] keys;
    private final @Nullable Edge cursor;

    /** A hit that was the worst. A stale one only lets more rows through to {@link #insert}. */
    private @Nullable Edge worst;

    /** The column of {@code group_by}, and by its ordinal the best first rank so far. */
    private final @Nullable ColumnReader groups;

    private int[] groupRanks = {};

    private InSegment(OpenSegment segment) {
      this.segment = segment;
      this.rows = segment.rows;
      String groupBy = query.request().groupBy();
      groups = groupBy == null ? null : rows.reader(RowsObject.placeOf(query.spec(), groupBy));
      if (groups != null && onePerGroup) {
        groupRanks = new int[groups.distinct() + 1];
        Arrays.fill(groupRanks, Integer.MAX_VALUE);
      }
      keys = new SortKey[query.ordering().keys().size()];
      Arrays.setAll(keys, k -> new SortKey(query.ordering().keys().get(k), query.spec(), rows));
      cursor = after == null ? null : new Edge(rows, keys, after);
      findWorst();
    }

    SortKey firstKey() {
      return keys[0];
    }

    /** The best first rank that a row after the cursor can have. */
    int floor() {
      return cursor == null ? Integer.MIN_VALUE : cursor.firstRank();
    }

    /** The same in the ranks of one part of the first key's column. */
    int floorIn(ValueOrder order) {
      return cursor == null ? Integer.MIN_VALUE : order.rankOf(cursor.value(0));
    }

    /** The worst first rank that a row can enter with. */
    int ceiling() {
      return worst == null ? Integer.MAX_VALUE : worst.firstRank();
    }

    boolean isFull() {
      return worst != null;
    }

    /** Whether ids decide between rows of one first rank. */
    boolean hasOneKey() {
      return keys.length == 1;
    }

    /** Whether a row with this first rank could enter. */
    boolean wantsRank(int rank) {
      return limit > 0 && rank <= ceiling();
    }

    /** The same for an ordinal of the first key's column, which has that rank. */
    boolean wantsOrdinal(int ordinal, int rank) {
      return wantsRank(rank)
          && (worst == null
              || rank < ceiling()
              || rank % 2 == 0
              || keys[0].compare(ordinal, worst.value(0)) <= 0);
    }

    boolean isAfterCursor(int row, int firstRank, float score) {
      return cursor == null || cursor.precedes(row, firstRank, score);
    }

    /** Offers one row. False if it comes after a whole page of hits. */
    boolean offer(int row, int firstRank, float score) {
      if (worst != null && worst.precedes(row, firstRank, score)) {
        return false;
      }
      boolean beaten = isAfterCursor(row, firstRank, score) && !insert(row, score);
      if (beaten) {
        findWorst();
      }
      return !beaten;
    }

    void offer(Block block) {
      if (shortlist != null) {
        shortlist.offer(this, block);
        return;
      }
      if (limit == 0 || block.size == 0 || (keys.length == 0 && isOutOfPage(block))) {
        return;
      }
      int[] ranks = block.scratch;
      if (keys.length == 0) {
        Arrays.fill(ranks, 0, block.size, 0);
      } else {
        keys[0].ranks(block);
      }
      int floor = floor();
      int ceiling = ceiling(ranks, block.size, floor);
      for (int i = 0; i < block.size; i++) {
        int rank = ranks[i];
        if (rank <= ceiling && rank >= floor) {
          int row = block.rows[i];
          float score = block.scores[i];
          if ((worst == null || !worst.precedes(row, rank, score))
              && isAfterCursor(row, rank, score)
              && mayLeadGroup(row, rank)
              && !insert(row, score)) {
            findWorst();
          }
        }
      }
      findWorst();
    }

    /** In an order by id alone, most blocks lie wholly before the cursor or after the worst hit. */
    private boolean isOutOfPage(Block block) {
      int first = block.rows[0];
      int last = block.rows[block.size - 1];
      return (worst != null && worst.allGreater(first, last))
          || (cursor != null && cursor.noneGreater(first, last));
    }

    /**
     * The worst first rank that can enter from a block. Picking the block's own best beforehand
     * keeps rows that come in reverse order from each entering only to be pushed out.
     */
    private int ceiling(int[] ranks, int count, int floor) {
      int ceiling = ceiling();
      int contenders = 0;
      for (int i = 0; i < count; i++) {
        contenders += ranks[i] < ceiling && ranks[i] > floor ? 1 : 0;
      }
      if (contenders <= limit || onePerGroup) {
        return ceiling;
      }
      var heap = new LongHeap(limit);
      for (int i = 0; i < count; i++) {
        if (ranks[i] < ceiling && ranks[i] > floor) {
          heap.insertWithOverflow(~ranks[i]);
        }
      }
      return (int) ~heap.top();
    }

    private boolean mayLeadGroup(int row, int rank) {
      int group = groups == null || !onePerGroup ? Column.MISSING : groups.lowest(row);
      if (group == Column.MISSING) {
        return true;
      }
      groupRanks[group] = Math.min(groupRanks[group], rank);
      return rank == groupRanks[group];
    }

    /** False if the hits so far, or the best of its group, come before it. */
    boolean insert(int row, float score) {
      var values = new ArrayList<byte @Nullable []>(keys.length);
      for (SortKey key : keys) {
        values.add(key.value(row, score));
      }
      var parts = new Ordering.Parts(values, rows.id(row));
      byte[] position = Ordering.graded(query.ordering().position(parts), grade);
      byte[] value = groups == null ? null : groups.value(groups.lowest(row));
      BytesRef group = value == null ? null : new BytesRef(query.groupOf(value));
      Candidate rival = group == null ? null : byGroup.get(group);
      rival = rival == null && best.size() == limit ? best.element() : rival;
      if (rival != null) {
        if (Arrays.compareUnsigned(position, rival.position) > 0) {
          return false;
        }
        best.remove(rival);
        byGroup.remove(rival.group);
      }
      var candidate = new Candidate(position, parts, segment, row, score, group);
      best.add(candidate);
      if (group != null && onePerGroup) {
        byGroup.put(group, candidate);
      }
      charge(candidate, rival);
      return true;
    }

    private void findWorst() {
      if (limit > 0
          && best.size() == limit
          && (worst == null || !worst.isAt(best.element().parts))) {
        worst = new Edge(rows, keys, best.element().parts);
      }
    }
  }
}
