package dev.tidemark.engine.values;

import dev.tidemark.engine.RowTable;

/** A row's values that are just those of a row of a table, which can give them again. */
public interface StoredFields extends MeasuredFields {
  RowTable table();

  int row();
}
