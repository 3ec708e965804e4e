package dev.tidemark.engine.history;

import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowTable;
import java.util.Arrays;

/** A first and a last id. Rows that are imported in id order lie apart from all others. */
@SuppressWarnings("ArrayRecordComponent")
public record IdRange(byte[] first, byte[] last) {
  /** Fewer new rows of a shard are looked up sooner than every piece's range is. */
  public static final int LEAST_ROWS = 32;

  /** Of a piece that has rows in the shard. */
  public static IdRange of(PieceRows rows, int shard) {
    RowTable table = rows.table();
    return new IdRange(table.id(table.start(shard)), table.id(table.start(shard + 1) - 1));
  }

  public boolean meets(IdRange other) {
    return Arrays.compareUnsigned(first, other.last) <= 0
        && Arrays.compareUnsigned(other.first, last) <= 0;
  }
}
