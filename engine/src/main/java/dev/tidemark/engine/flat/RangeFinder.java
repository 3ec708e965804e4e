package dev.tidemark.engine.flat;

import dev.tidemark.engine.Range;

/** Finds one field's range by ordinal, and looks up two values in each segment. */
final class RangeFinder {
  private final int field;
  private Range range = Range.EMPTY;
  private int lowest = Integer.MAX_VALUE;
  private int highest = Column.MISSING;

  RangeFinder(int field) {
    this.field = field;
  }

  void add(RowsObject rows, Block block) {
    Column column = rows.column(field);
    int[] ordinals = column.ordinals(block);
    boolean multi = column.isMulti();
    for (int i = 0; i < block.size; i++) {
      lowest = Math.min(lowest, ordinals[i] == Column.MISSING ? Integer.MAX_VALUE : ordinals[i]);
      highest = Math.max(highest, multi ? column.highest(block.rows[i]) : ordinals[i]);
    }
  }

  /** Takes many rows of a segment: the first and the last of them in the column's list. */
  void addAll(PassingRows matches) {
    Column column = matches.rows.column(field);
    int first = column.start(Column.MISSING + 1);
    int last = column.start(column.distinct() + 1) - 1;
    while (first <= last && !matches.has(column.listed(first))) {
      first++;
    }
    while (first < last && !matches.has(column.listed(last))) {
      last--;
    }
    if (first <= last) {
      lowest = column.ordinal(column.listed(first));
      highest = column.highest(column.listed(last));
    }
  }

  void leave(RowsObject rows) {
    if (highest != Column.MISSING) {
      Column column = rows.column(field);
      range = range.union(new Range(column.value(lowest), column.value(highest)));
    }
    lowest = Integer.MAX_VALUE;
    highest = Column.MISSING;
  }

  Range range() {
    return range;
  }
}
