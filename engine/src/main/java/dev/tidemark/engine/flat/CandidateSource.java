package dev.tidemark.engine.flat;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/** Where the candidates of one segment come from. Ranges are asked for in rising order. */
interface CandidateSource {
  /** Past every row. */
  int END = Integer.MAX_VALUE;

  CandidateSource ALL = Block::addRange;

  CandidateSource NONE = (_, _, to) -> to;

  /** Adds rows of a range, live or not, to a block that has room. Returns where to go on from. */
  int fill(Block block, int from, int to);

  /** The same rows for empty blocks, each scored as a field of mean length with a term once. */
  static CandidateSource scoredAlike(CandidateSource rows) {
    return (block, from, to) -> {
      int next = rows.fill(block, from, to);
      Arrays.fill(block.scores, 0, block.size, 1);
      return next;
    };
  }

  static CandidateSource of(FixedBitSet rows) {
    long[] words = rows.getBits();
    return (block, from, to) -> {
      long wanted = -1L << from;
      for (int w = from / Long.SIZE; w <= (to - 1) / Long.SIZE; w++, wanted = -1L) {
        long left = words[w] & wanted;
        if (block.room() >= Long.SIZE && (w + 1) * Long.SIZE <= to) {
          block.addMarked(w * Long.SIZE, left);
          continue;
        }
        for (; left != 0; left &= left - 1) {
          int row = w * Long.SIZE + Long.numberOfTrailingZeros(left);
          if (row >= to || block.isFull()) {
            return Math.min(row, to);
          }
          block.rows[block.size++] = row;
        }
      }
      return to;
    };
  }
}
