package dev.tidemark.engine.flat;

import dev.tidemark.engine.Groups;
import dev.tidemark.engine.HeapAllowance;
import java.util.BitSet;
import java.util.Objects;

/** Notes each match's group by ordinal, and looks up each one that occurred once a segment. */
final class GroupCounter {
  final Groups groups = new Groups();

  private final int field;
  private final HeapAllowance heap;
  private final BitSet seen = new BitSet();

  GroupCounter(int field, HeapAllowance heap) {
    this.field = field;
    this.heap = heap;
  }

  void count(RowsObject rows, Block block) {
    ColumnReader column = rows.reader(field);
    for (int i = 0; i < block.size; i++) {
      int ordinal = column.lowest(block.rows[i]);
      if (ordinal == Column.MISSING) {
        groups.addRowWithoutValue();
      } else {
        seen.set(ordinal);
      }
    }
  }

  /** Adds what has been noted of one segment. */
  void leave(RowsObject rows) {
    for (int at = seen.nextSetBit(0);
        at >= 0 && !groups.isPastLimit();
        at = seen.nextSetBit(at + 1)) {
      if (groups.add(Objects.requireNonNull(rows.reader(field).value(at)))) {
        heap.take(Groups.VALUE_BYTES);
      }
    }
    seen.clear();
  }
}
