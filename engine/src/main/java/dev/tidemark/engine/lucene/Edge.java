package dev.tidemark.engine.lucene;

import dev.tidemark.engine.Ordering;
import java.util.Arrays;

/** A position in the order of hits, such as the cursor, for comparing one segment's rows with. */
final class Edge {
  private final RowsObject rows;
  private final SortKey[] keys;
  private final Ordering.Parts parts;
  private final int[] ranks;

  /** Within a shard ids rise with rows, so from here to its end they are greater than this id. */
  private int greaterFrom;

  private int shardEnd;

  Edge(RowsObject rows, SortKey[] keys, Ordering.Parts parts) {
    this.rows = rows;
    this.keys = keys;
    this.parts = parts;
    ranks = new int[Math.max(1, keys.length)];
    for (int k = 0; k < keys.length; k++) {
      ranks[k] = keys[k].rankOf(parts.values().get(k));
    }
  }

  boolean isAt(Ordering.Parts other) {
    return Arrays.equals(parts.id(), other.id());
  }

  /** Its rank in the first key, or 0 in an order with no keys. */
  int firstRank() {
    return ranks[0];
  }

  /** Whether this position comes before that of a row with that first rank. */
  boolean precedes(int row, int firstRank, float score) {
    if (firstRank != ranks[0]) {
      return firstRank > ranks[0];
    }
    for (int k = 1; k < keys.length; k++) {
      int rank = keys[k].rank(row, score);
      if (rank != ranks[k]) {
        return rank > ranks[k];
      }
    }
    return (row >= greaterFrom && row < shardEnd) || precedesId(row);
  }

  private boolean precedesId(int row) {
    if (rows.compareId(row, parts.id()) <= 0) {
      return false;
    }
    greaterFrom = row;
    shardEnd = rows.start(rows.shard(row) + 1);
    return true;
  }
}
