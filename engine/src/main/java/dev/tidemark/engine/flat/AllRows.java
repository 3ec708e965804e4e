package dev.tidemark.engine.flat;

import dev.tidemark.engine.Query;
import dev.tidemark.model.ShardSet;
import java.util.BitSet;

/**
 * A segment's part in a search that every row matches. The rows are stored in order of id and
 * listed in order of each field, so it reads only those just after the cursor, and paging through a
 * whole collection takes linear time.
 */
record AllRows(Query query, RowsObject rows, ShardSet shards, BitSet dead) {
  /** Offers the rows that could be hits, through an empty block. */
  void offerTo(TopHits.InSegment top, IdMerge byId, Block block) {
    int stored = 0;
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      stored += rows.start(shard + 1) - rows.start(shard);
    }
    if (query.ordering().keys().isEmpty()) {
      byId.add(rows, shards, dead, top);
    } else {
      byFirstKey(top, block, stored == rows.size());
    }
  }

  private void byFirstKey(TopHits.InSegment top, Block block, boolean whole) {
    SortKey key = top.firstKey();
    Column column = key.column();
    int enough = Math.min(Block.CAPACITY, query.wanted());
    for (int step = key.firstStep(top.floor()); step <= column.distinct(); step++) {
      int ordinal = key.ordinalAt(step);
      if (!top.wantsRank(key.ofOrdinal(ordinal))) {
        break;
      }
      for (int i = column.start(ordinal), end = column.start(ordinal + 1); i < end; i++) {
        int row = column.listed(i);
        if (!dead.get(row)
            && (whole || shards.contains(rows.shard(row)))
            && (!column.isMulti() || key.ordinalOf(row) == ordinal)) {
          block.add(row, 0);
          if (block.isFull()) {
            offer(top, block);
          }
        }
      }
      if (block.size >= enough) {
        offer(top, block);
      }
    }
    offer(top, block);
  }

  private static void offer(TopHits.InSegment top, Block block) {
    top.offer(block);
    block.size = 0;
  }
}
