package dev.tidemark.engine.flat;

import dev.tidemark.engine.Ordering;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A position in the order of hits, such as the cursor, for comparing one segment's rows with. */
final class Edge {
  /** After this many rows with lower ids, a binary search is cheaper than comparing on. */
  private static final int FEW_ROWS = 16;

  private final RowsObject rows;
  private final SortKey[] keys;
  private final Ordering.Parts parts;
  private final int[] ranks;

  /**
   * What is known of one shard, in which ids rise with rows: those from {@code lowFrom} to {@code
   * lowTo} are at most this id, and those from {@code greaterFrom} to its end are greater.
   */
  private int lowFrom;

  private int lowTo;
  private int greaterFrom;
  private int shardEnd;
  private int lowRows;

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

  byte @Nullable [] value(int key) {
    return parts.values().get(key);
  }

  /** Whether this position comes before that of a row with that first rank. */
  boolean precedes(int row, int firstRank, float score) {
    if (firstRank != ranks[0]) {
      return firstRank > ranks[0];
    }
    for (int k = 0; k < keys.length; k++) {
      int rank = k == 0 ? firstRank : keys[k].rank(row, score);
      int order =
          rank == ranks[k]
              ? keys[k].compareAtRank(row, rank, value(k))
              : Integer.compare(rank, ranks[k]);
      if (order != 0) {
        return order > 0;
      }
    }
    return allGreater(row, row) || (!noneGreater(row, row) && precedesId(row));
  }

  /** Whether it is already known that all rows from first to last have greater ids. */
  boolean allGreater(int first, int last) {
    return first >= greaterFrom && last < shardEnd;
  }

  /** Whether it is already known that none has. */
  boolean noneGreater(int first, int last) {
    return first >= lowFrom && last < lowTo;
  }

  private boolean precedesId(int row) {
    if (rows.compareId(row, parts.id()) > 0) {
      greaterFrom = row;
      shardEnd = rows.start(rows.shard(row) + 1);
      return true;
    }
    if (++lowRows % FEW_ROWS == 0) {
      int shard = rows.shard(row);
      lowFrom = rows.start(shard);
      lowTo = rows.firstAfter(shard, parts.id());
    }
    return false;
  }
}
