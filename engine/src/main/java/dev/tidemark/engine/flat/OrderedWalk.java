package dev.tidemark.engine.flat;

import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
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
    ValueOrder stored = key.orderOf(key.column().stored);
    int floor = Math.max(top.floor(), matches.bestRank(stored));
    if (top.isFull()
        && top.wantsRank(floor)
        && stored.rowsBetween(floor, top.ceiling()) > matches.count()) {
      // The cheapest laptop comes after most of a shop, so it is quicker to look at all laptops.
      offerAll(block);
      return;
    }
    byValue(key, key.column().part(0), stored, floor);
    for (int number = 1; number < key.column().parts(); number++) {
      ColumnPart layer = key.column().part(number);
      ValueOrder order = key.orderOf(layer.column());
      byValue(key, layer, order, Math.max(top.floorIn(order), matches.bestRank(order)));
    }
  }

  /** The same for an order by id alone, in which each shard's rows are stored. */
  void offerFirst(byte @Nullable [] after) {
    RowsObject rows = matches.rows;
    for (int row = 0; row < rows.size() && top.wantsRank(0); ) {
      int shard = rows.shard(row);
      int end = rows.start(shard + 1);
      row = after == null ? row : rows.firstAfter(shard, after);
      while (row < end && (!matches.has(row) || top.offer(row, 0, scoreOf(row)))) {
        row++;
      }
      row = end;
    }
  }

  private void byValue(SortKey key, ColumnPart part, ValueOrder order, int floor) {
    for (int step = order.firstStep(floor); step <= part.column().distinct(); step++) {
      int ordinal = order.ordinalAt(step);
      int rank = key.ofPlace(part.storedPlace(ordinal));
      if (!top.wantsOrdinal(part.offset() + ordinal, rank)) {
        return;
      }
      offerRowsOf(part, ordinal, key.isDescending(), row -> top.offer(row, rank, scoreOf(row)));
    }
  }

  /**
   * Offers the few rows that a filter lifts, and then the others for as long as their factors could
   * be high enough. Those rise or fall with one field, whose missing value counts as 0.
   */
  private void byBoost(Booster boosts) {
    FixedBitSet lifted = boosts.fewLifted();
    if (lifted != null) {
      offerEach(new BitSetIterator(lifted, 0));
    }
    IntToDoubleFunction ceilings = boosts.ceilings();
    FieldBoost lead = boosts.lead();
    if (lead == null) {
      offerInOrderOfId(ceilings.applyAsDouble(Column.MISSING), lifted);
      return;
    }
    for (int number = 0; number < lead.column().parts(); number++) {
      ColumnPart part = lead.column().part(number);
      int distinct = part.column().distinct();
      int step = 0;
      while (step < distinct
          && offerBoosted(part, lead.rises() ? distinct - step : step + 1, ceilings, lifted)) {
        step++;
      }
      offerBoosted(part, Column.MISSING, ceilings, lifted);
    }
  }

  private void offerEach(BitSetIterator rows) {
    for (int row = rows.nextDoc(); row != CandidateSource.END; row = rows.nextDoc()) {
      if (matches.has(row)) {
        offerByScore(row, scoreOf(row));
      }
    }
  }

  private void offerInOrderOfId(double ceiling, @Nullable FixedBitSet lifted) {
    RowsObject rows = matches.rows;
    for (int row = 0; row < rows.size() && wantsScore(ceiling); ) {
      boolean restLose = matches.has(row) && !offerUnder(ceiling, lifted, row) && top.hasOneKey();
      row = restLose ? rows.start(rows.shard(row) + 1) : row + 1;
    }
  }

  /** False if no row with this ordinal's factor or a lower one can be a hit. */
  private boolean offerBoosted(
      ColumnPart part, int ordinal, IntToDoubleFunction ceilings, @Nullable FixedBitSet lifted) {
    double ceiling = ceilings.applyAsDouble(part.offset() + ordinal);
    boolean wanted = wantsScore(ceiling);
    if (wanted) {
      offerRowsOf(part, ordinal, true, row -> offerUnder(ceiling, lifted, row));
    }
    return wanted;
  }

  /** Offers a row unless it was as a lifted one. False if it loses even with the highest score. */
  private boolean offerUnder(double ceiling, @Nullable FixedBitSet lifted, int row) {
    if (lifted != null && lifted.get(row)) {
      return true;
    }
    float score = scoreOf(row);
    return offerByScore(row, score) || score < ceiling;
  }

  private boolean offerByScore(int row, float score) {
    return wantsScore(score) && top.offer(row, SortKey.ofScore(score), score);
  }

  private boolean wantsScore(double score) {
    return top.wantsRank(SortKey.ofScore((float) score));
  }

  /**
   * A row of several values is ranked {@code byHighest} of them, or else by its lowest.
   *
   * @param offer false if the row lost, and no other of the ordinal has a better first rank
   */
  private void offerRowsOf(ColumnPart part, int ordinal, boolean byHighest, IntPredicate offer) {
    Column column = part.column();
    RowsObject rows = matches.rows;
    for (int at = column.start(ordinal), end = column.start(ordinal + 1); at < end; ) {
      int index = column.listed(at++);
      int row = part.rowOf(index);
      if (matches.has(row)
          && part.isCurrent(row)
          && (!column.isMulti()
              || ordinal == (byHighest ? column.highest(index) : column.ordinal(index)))
          && !offer.test(row)
          && top.hasOneKey()) {
        // The rest of this shard's rows with that value have higher ids, and would lose too.
        int nextShard = rows.start(rows.shard(row) + 1);
        at = nextShard == rows.size() ? end : column.placeOf(part.countBefore(nextShard), at, end);
      }
    }
  }

  private void offerAll(Block block) {
    CandidateSource source = CandidateSource.of(matches.mask());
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
