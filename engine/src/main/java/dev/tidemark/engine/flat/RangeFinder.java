package dev.tidemark.engine.flat;

import dev.tidemark.engine.Range;
import java.util.Arrays;

/** Finds one field's range by ordinal, and looks up two values in each part of a column. */
final class RangeFinder {
  private final int field;
  private Range range = Range.EMPTY;

  /** By part of the present segment's column: its own ordinals at the two ends so far. */
  private int[] lowest = {};

  private int[] highest = {};

  RangeFinder(int field) {
    this.field = field;
  }

  void add(RowsObject rows, Block block) {
    ColumnReader column = enter(rows);
    int[] ordinals = column.ordinals(block);
    boolean multi = column.isMulti();
    int storedEnd = column.stored.distinct();
    int low = lowest[0];
    int high = highest[0];
    for (int i = 0; i < block.size; i++) {
      int top = multi ? column.highest(block.rows[i]) : ordinals[i];
      if (top <= storedEnd) {
        low = Math.min(low, top == Column.MISSING ? Integer.MAX_VALUE : ordinals[i]);
        high = Math.max(high, top);
      } else {
        int part = column.partOf(top);
        lowest[part] = Math.min(lowest[part], ordinals[i] - column.part(part).offset());
        highest[part] = Math.max(highest[part], top - column.part(part).offset());
      }
    }
    lowest[0] = low;
    highest[0] = high;
  }

  /** Takes many rows of a segment: the first and the last of them in each part's list. */
  void addAll(PassingRows matches) {
    ColumnReader all = enter(matches.rows);
    for (int number = 0; number < all.parts(); number++) {
      ColumnPart part = all.part(number);
      Column column = part.column();
      int first = column.start(Column.MISSING + 1);
      int last = column.start(column.distinct() + 1) - 1;
      while (first <= last && !counts(part.listed(first), part, matches)) {
        first++;
      }
      while (first < last && !counts(part.listed(last), part, matches)) {
        last--;
      }
      if (first <= last) {
        lowest[number] = column.ordinal(column.listed(first));
        highest[number] = column.highest(column.listed(last));
      }
    }
  }

  private static boolean counts(int row, ColumnPart part, PassingRows matches) {
    return matches.has(row) && part.isCurrent(row);
  }

  private ColumnReader enter(RowsObject rows) {
    ColumnReader column = rows.reader(field);
    if (lowest.length < column.parts()) {
      lowest = new int[column.parts()];
      highest = new int[column.parts()];
      Arrays.fill(lowest, Integer.MAX_VALUE);
    }
    return column;
  }

  void leave(RowsObject rows) {
    for (int part = 0; part < lowest.length; part++) {
      if (highest[part] != Column.MISSING) {
        Column column = rows.reader(field).part(part).column();
        range = range.union(new Range(column.value(lowest[part]), column.value(highest[part])));
      }
      lowest[part] = Integer.MAX_VALUE;
      highest[part] = Column.MISSING;
    }
  }

  Range range() {
    return range;
  }
}
