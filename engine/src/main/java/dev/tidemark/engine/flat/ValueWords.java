package dev.tidemark.engine.flat;

import java.util.function.IntConsumer;

/**
 * An index of the words in some of a part's values. It may be one that was built for another part
 * with the same values.
 *
 * @param indexed the column whose ordinal 1 is the index's row 0
 */
record ValueWords(TextIndex index, Column indexed, ColumnPart part) {
  /** Gives the part's ordinal of a row of the index, if it has that value. */
  void withOrdinal(int value, IntConsumer action) {
    Column own = part.column();
    int found =
        own.equals(indexed)
            ? value
            : own.values().find(0, own.distinct(), indexed.values().get(value));
    if (found >= 0) {
      action.accept(found + 1);
    }
  }

  /** Gives each row of the segment once for each of these values that it has. */
  void forEachRow(TextMatcher values, IntConsumer action) {
    IntConsumer rowsOf = ordinal -> part.forEachRow(ordinal, ordinal + 1, action);
    values.forEach(value -> withOrdinal(value, rowsOf));
  }
}
