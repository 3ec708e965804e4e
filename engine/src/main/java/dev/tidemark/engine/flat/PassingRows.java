package dev.tidemark.engine.flat;

import dev.tidemark.model.ShardSet;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The live rows of one segment that pass a search's filters, found without visiting them one by
 * one. Under one filter they are counted from its column's lists, and tested only when asked about.
 * Under more, each filter gives a mask of the whole segment.
 */
final class PassingRows {
  /** To test a dead row takes as long as to mask this many rows. */
  private static final int ROWS_PER_TEST = 16;

  final RowsObject rows;

  private final OpenSegment segment;
  private final ShardSet shards;
  private final boolean whole;
  private final BitSet dead;
  private final List<ColumnFilter> plain;
  private final List<Restriction> joined;
  private final int count;
  private @Nullable FixedBitSet mask;

  /** It may use an empty block. */
  PassingRows(
      OpenSegment segment,
      ShardSet shards,
      BitSet dead,
      List<ColumnFilter> plain,
      List<Restriction> joined,
      Block block) {
    this.segment = segment;
    this.shards = shards;
    this.dead = dead;
    this.plain = plain;
    this.joined = joined;
    rows = segment.rows;
    whole = segment.isAllIn(shards);
    count = findCount(block);
  }

  private int findCount(Block block) {
    if (isUnfiltered()) {
      return segment.liveRows(shards, dead);
    }
    if (!whole
        || !joined.isEmpty()
        || plain.size() > 1
        || !plain.getFirst().countsRows()
        || segment.deadRows(dead).count() > rows.size() / ROWS_PER_TEST) {
      return mask().cardinality();
    }
    ColumnFilter only = plain.getFirst();
    int live = only.count();
    DeadRows gone = segment.deadRows(dead);
    int[] few = gone.few();
    for (int at = 0, row = -1; at < gone.count(); block.size = 0) {
      for (; at < gone.count() && !block.isFull(); at++) {
        row = few != null ? few[at] : dead.nextSetBit(row + 1);
        block.add(row, 0);
      }
      only.apply(block);
      live -= block.size;
    }
    return live;
  }

  int count() {
    return count;
  }

  boolean isUnfiltered() {
    return plain.isEmpty() && joined.isEmpty();
  }

  /** As {@link ColumnFilter#bestRank}. */
  int bestRank(ValueOrder order) {
    int best = Integer.MIN_VALUE;
    for (ColumnFilter filter : plain) {
      best = Math.max(best, filter.bestRank(order));
    }
    return best;
  }

  boolean has(int row) {
    return mask != null
        ? mask.get(row)
        : !dead.get(row)
            && (whole || shards.contains(rows.shard(row)))
            && (plain.isEmpty() || plain.getFirst().passesRow(row));
  }

  /** A bit for each of the segment's rows. Nobody may change it. */
  FixedBitSet mask() {
    if (mask == null) {
      var bits = new FixedBitSet(rows.size());
      for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
        bits.set(rows.start(shard), rows.start(shard + 1));
      }
      long[] words = bits.getBits();
      long[] deadWords = dead.toLongArray();
      for (int w = 0; w < deadWords.length; w++) {
        words[w] &= ~deadWords[w];
      }
      plain.forEach(filter -> bits.and(filter.mask()));
      joined.forEach(filter -> filter.narrow(segment, bits));
      mask = bits;
    }
    return mask;
  }
}
