package dev.tidemark.cli.imports;

import dev.tidemark.api.Row;
import java.util.Set;

/**
 * A checked row, ready to be sent.
 *
 * @param number the line of the input where it starts
 * @param named the fields for which it has a value, a null or an empty cell
 * @param json as {@link Row#line} writes it
 */
@SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
record Line(
    long number,
    String id,
    boolean patch,
    boolean upsert,
    boolean delete,
    Set<String> named,
    byte[] json) {
  /** What the record, its id and its array take beside their contents. */
  private static final int OVERHEAD_BYTES = 100;

  static Line of(long number, Row row, Set<String> named) {
    return new Line(
        number, row.id(), row.edit().patch(), row.edit().upsert(), row.delete(), named, row.line());
  }

  boolean isWholeRow() {
    return !patch && !delete;
  }

  /** Whether it erases the field without naming it. */
  boolean leavesOut(String field) {
    return isWholeRow() && !named.contains(field);
  }

  long heapBytes() {
    return OVERHEAD_BYTES + 2L * id.length() + 8L * named.size() + json.length;
  }
}
