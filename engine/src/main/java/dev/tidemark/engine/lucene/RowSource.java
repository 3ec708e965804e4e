package dev.tidemark.engine.lucene;

import java.util.BitSet;

/** Where the candidates of one segment come from. Ranges are asked for in rising order. */
interface RowSource {
  RowSource ALL = Block::addLive;

  /** Adds the live rows of a range until the block is full, and returns where to go on from. */
  int fill(Block block, int from, int to, BitSet dead);

  static RowSource of(BitSet rows) {
    return (block, from, to, dead) -> {
      for (int row = rows.nextSetBit(from); row >= 0 && row < to; row = rows.nextSetBit(row + 1)) {
        if (block.isFull()) {
          return row;
        }
        if (!dead.get(row)) {
          block.add(row, 0);
        }
      }
      return to;
    };
  }
}
