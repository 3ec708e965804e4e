package dev.tidemark.engine.flat;

import org.jspecify.annotations.Nullable;

/**
 * Finds a segment's hits where many of its rows match. A column lists the rows in order of its
 * values, so this reads only those from the cursor to the end of the page, and paging through a
 * whole collection takes linear time.
 */
record OrderedWalk(PassingRows matches, TopHits.InSegment top, @Nullable Booster booster) {
  /** Offers the rows that could be hits. It may use an empty block. */
  void offerBest(Block block) {
    SortKey key = top.firstKey();
    if (booster != null && key.isScore()) {
      byBoost(booster);
      return;
    }
    int floor = Math.max(top.floor(), matches.bestRank(key));
    if (top.isFull()
        && top.wantsRank(floor)
        && key.rowsBetween(floor, top.ceiling()) > matches.count()) {
      // The cheapest laptop comes after most of a shop, so it is quicker to look at all laptops.
      offerAll(block);
    } else {
      byValue(key, floor);
    }
  }

  /** The same for an order by id alone, in which each shard's rows are stored. */
  void offerFirst(byte @Nullable [] after) {
    RowsObject rows = matches.rows;
    for (int row = 0; row < rows.size() && top.wantsRank(0); ) {
      int shard = rows.shard(row);
      int end = rows.start(shard + 1);
      row = after == null ? row : rows.firstAfter(shard, after);
      while (row < end && (!matches.has(row) || top.offer(row, 0, 0))) {
        row++;
      }
      row = end;
    }
  }

  private void byValue(SortKey key, int floor) {
    Column column = key.column();
    for (int step = key.firstStep(floor); step <= column.distinct(); step++) {
      int ordinal = key.ordinalAt(step);
      if (!offerRowsOf(column, ordinal, key.ofOrdinal(ordinal), key.isDescending())) {
        return;
      }
    }
  }

  /** A factor rises or falls with its value. A missing value counts as 0, wherever that lies. */
  private void byBoost(Booster boost) {
    Column column = boost.column();
    for (int step = 0; step < column.distinct(); step++) {
      int ordinal = boost.rises() ? column.distinct() - step : step + 1;
      if (!offerRowsOf(column, ordinal, SortKey.ofScore(boost.factorOf(ordinal)), true)) {
        break;
      }
    }
    offerRowsOf(column, Column.MISSING, SortKey.ofScore(boost.factorOf(Column.MISSING)), true);
  }

  /**
   * False if no row of this rank or a later one can be a hit.
   *
   * @param byHighest whether a row of several values is ranked by its highest, or its lowest
   */
  private boolean offerRowsOf(Column column, int ordinal, int rank, boolean byHighest) {
    if (!top.wantsRank(rank)) {
      return false;
    }
    RowsObject rows = matches.rows;
    for (int at = column.start(ordinal), end = column.start(ordinal + 1); at < end; ) {
      int row = column.listed(at++);
      if (matches.has(row)
          && (!column.isMulti()
              || ordinal == (byHighest ? column.highest(row) : column.ordinal(row)))
          && !top.offer(row, rank, scoreOf(row))
          && top.hasOneKey()) {
        // The rest of this shard's rows with that value have higher ids, and would lose too.
        int nextShard = rows.start(rows.shard(row) + 1);
        at = nextShard == rows.size() ? end : column.placeOf(nextShard, at, end);
      }
    }
    return true;
  }

  private void offerAll(Block block) {
    RowSource source = RowSource.of(matches.mask());
    for (int row = 0; row < matches.rows.size(); block.size = 0) {
      row = source.fill(block, row, matches.rows.size());
      for (int i = 0; i < block.size; i++) {
        block.scores[i] = scoreOf(block.rows[i]);
      }
      top.offer(block);
    }
  }

  private float scoreOf(int row) {
    return booster == null ? 0 : booster.factor(row);
  }
}
