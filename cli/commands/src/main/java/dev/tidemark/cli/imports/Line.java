package dev.tidemark.cli.imports;

import dev.tidemark.api.Row;

/**
 * A checked row, ready to be sent.
 *
 * @param number the line of the input where it starts
 * @param json as {@link Row#line} writes it
 */
@SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
record Line(long number, String id, boolean patch, boolean delete, byte[] json) {
  /** What the record, its id and its array take beside their contents. */
  private static final int OVERHEAD_BYTES = 100;

  static Line of(long number, Row row) {
    return new Line(number, row.id(), row.edit().patch(), row.delete(), row.line());
  }

  boolean isWholeRow() {
    return !patch && !delete;
  }

  long heapBytes() {
    return OVERHEAD_BYTES + 2L * id.length() + json.length;
  }
}
