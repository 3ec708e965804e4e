package dev.tidemark.engine.lucene;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.RawJson;
import dev.tidemark.engine.Ordering;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * The best hits after the cursor, across segments. Nearly every row is turned away by one
 * comparison of ranks; only a row that enters has its values and id read, and only one that stays
 * has its JSON read.
 */
final class TopHits {
  @SuppressWarnings("ArrayRecordComponent")
  private record Candidate(
      byte[] position, Ordering.Parts parts, RowsObject rows, int row, float score) {}

  private final Query query;
  private final int limit;
  private final Ordering.@Nullable Parts after;

  /** The worst first. */
  private final PriorityQueue<Candidate> best =
      new PriorityQueue<>((a, b) -> Arrays.compareUnsigned(b.position, a.position));

  private @Nullable InSegment segment;

  TopHits(Query query) {
    this.query = query;
    limit = query.request().limit();
    byte[] position = query.after();
    after = position == null ? null : query.ordering().parts(position);
  }

  void enter(RowsObject rows) {
    segment = new InSegment(rows);
  }

  void offer(Block block) {
    if (limit > 0 && block.size > 0) {
      Objects.requireNonNull(segment).offer(block);
    }
  }

  /** Whether a row could enter, in a search that is ordered by id alone. */
  boolean wantsId(int row) {
    return best.size() < limit
        || (limit > 0
            && Objects.requireNonNull(segment).rows.compareId(row, best.element().parts.id()) < 0);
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
    var worstFirst = new ArrayList<Candidate>(best.size());
    while (!best.isEmpty()) {
      worstFirst.add(best.remove());
    }
    var hits = new ArrayList<Partial.Ranked>(worstFirst.size());
    long bytes = 0;
    while (!worstFirst.isEmpty() && bytes <= Limits.MAX_PAGE_BYTES) {
      Candidate hit = worstFirst.removeLast();
      String id = new String(hit.parts.id(), StandardCharsets.UTF_8);
      var row = new RawJson(hit.rows.json(hit.row));
      bytes += row.bytes().length;
      hits.add(new Partial.Ranked(hit.position, new Hit(id, hit.score, row)));
    }
    return hits;
  }

  /** The cursor and the worst hit so far, in terms of one segment's ranks. */
  private final class InSegment {
    private final RowsObject rows;
    private final SortKey[] keys;
    private final @Nullable Edge cursor;
    private @Nullable Edge worst;

    InSegment(RowsObject rows) {
      this.rows = rows;
      keys = new SortKey[query.ordering().keys().size()];
      Arrays.setAll(keys, k -> new SortKey(query.ordering().keys().get(k), query.spec(), rows));
      cursor = after == null ? null : new Edge(after);
      worst = limit > 0 && best.size() == limit ? new Edge(best.element().parts) : null;
    }

    void offer(Block block) {
      int[] ranks = block.scratch;
      if (keys.length == 0) {
        Arrays.fill(ranks, 0, block.size, 0);
      } else {
        keys[0].ranks(block);
      }
      int floor = cursor == null ? Integer.MIN_VALUE : cursor.firstRank();
      int ceiling = ceiling(ranks, block.size, floor);
      for (int i = 0; i < block.size; i++) {
        if (ranks[i] >= floor && ranks[i] <= ceiling) {
          int row = block.rows[i];
          float score = block.scores[i];
          if ((worst == null || !worst.precedes(row, score))
              && (cursor == null || cursor.precedes(row, score))) {
            insert(row, score);
          }
        }
      }
    }

    /**
     * The worst first rank that can enter from a block. Picking the block's own best beforehand
     * keeps rows that come in reverse order from each entering only to be pushed out.
     */
    private int ceiling(int[] ranks, int count, int floor) {
      int ceiling = worst == null ? Integer.MAX_VALUE : worst.firstRank();
      int contenders = 0;
      for (int i = 0; i < count; i++) {
        contenders += ranks[i] > floor && ranks[i] < ceiling ? 1 : 0;
      }
      if (contenders <= limit) {
        return ceiling;
      }
      var heap = new LongHeap(limit);
      for (int i = 0; i < count; i++) {
        if (ranks[i] > floor && ranks[i] < ceiling) {
          heap.insertWithOverflow(~ranks[i]);
        }
      }
      return (int) ~heap.top();
    }

    private void insert(int row, float score) {
      var values = new ArrayList<byte @Nullable []>(keys.length);
      for (SortKey key : keys) {
        values.add(key.value(row, score));
      }
      var parts = new Ordering.Parts(values, rows.id(row));
      if (best.size() == limit) {
        best.remove();
      }
      best.add(new Candidate(query.ordering().position(parts), parts, rows, row, score));
      if (best.size() == limit) {
        worst = new Edge(best.element().parts);
      }
    }

    /** A position that rows are compared with, in rising order of row. */
    private final class Edge {
      private final int[] ranks = new int[keys.length];
      private final byte[] id;

      /** Within a shard ids rise with rows: from here to its end, they are greater than the id. */
      private int greaterFrom;

      private int shardEnd;

      Edge(Ordering.Parts parts) {
        id = parts.id();
        for (int k = 0; k < keys.length; k++) {
          ranks[k] = keys[k].rankOf(parts.values().get(k));
        }
      }

      int firstRank() {
        return ranks.length == 0 ? 0 : ranks[0];
      }

      /** Whether this position comes before that of the row. */
      boolean precedes(int row, float score) {
        for (int k = 0; k < keys.length; k++) {
          int rank = keys[k].rank(row, score);
          if (rank != ranks[k]) {
            return rank > ranks[k];
          }
        }
        if (row >= greaterFrom && row < shardEnd) {
          return true;
        }
        if (rows.compareId(row, id) <= 0) {
          return false;
        }
        greaterFrom = row;
        shardEnd = rows.start(rows.shard(row) + 1);
        return true;
      }
    }
  }
}
