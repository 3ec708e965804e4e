package dev.tidemark.engine.flat;

import org.apache.lucene.util.FixedBitSet;

/** One {@link Condition} in one segment. */
sealed interface ColumnFilter permits OrdinalFilter, LayeredFilter {
  static ColumnFilter of(Condition condition, ColumnReader column) {
    return column.hasLayers()
        ? new LayeredFilter(condition, column)
        : new OrdinalFilter(condition, column.stored);
  }

  /**
   * How many of the segment's rows pass, live or not. With arrays it may be more, and never equals
   * the number of rows, which would say that all pass.
   */
  int count();

  /** Whether {@link #count} is of rows. */
  boolean countsRows();

  /** No row that passes by a value of the order's column has a better rank than this. */
  int bestRank(ValueOrder order);

  /** The rows that pass, at a cost set by their number. It may overwrite {@code marks}. */
  CandidateSource rows(FixedBitSet marks);

  /** A new mask of the rows that pass, live or not. */
  FixedBitSet mask();

  /** Drops the rows that fail. */
  void apply(Block block);

  /** A row passes if any one of its values does. */
  boolean passesRow(int row);
}
