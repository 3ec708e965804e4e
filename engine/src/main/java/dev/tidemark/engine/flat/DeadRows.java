package dev.tidemark.engine.flat;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What every search of a segment would otherwise find by a pass over all its marks. A version's
 * marks never change, and this does not keep them from being freed.
 *
 * @param few the dead rows in order, unless they would take over a sixteenth of a bit for each row
 */
@SuppressWarnings("ArrayRecordComponent")
record DeadRows(WeakReference<BitSet> marks, int count, int @Nullable [] few) {
  private static final int ROWS_PER_LISTED = 16 * Integer.SIZE;

  static DeadRows of(BitSet dead, int rows) {
    int count = dead.cardinality();
    int[] few = count > rows / ROWS_PER_LISTED ? null : new int[count];
    for (int at = 0, row = -1; few != null && at < count; at++) {
      row = dead.nextSetBit(row + 1);
      few[at] = row;
    }
    return new DeadRows(new WeakReference<>(dead), count, few);
  }
}
