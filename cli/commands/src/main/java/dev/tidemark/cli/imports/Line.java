package dev.tidemark.cli.imports;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import java.util.Set;

/**
 * A checked row, ready to be sent.
 *
 * @param number the line of the input where it starts
 * @param revision which may make it void, or {@link Edit#NO_REVISION}
 * @param named the fields that it fills or erases
 * @param json as {@link Row#line} writes it
 */
@SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
record Line(
    long number,
    String id,
    boolean patch,
    boolean upsert,
    boolean delete,
    long revision,
    Set<String> named,
    byte[] json) {
  /** What the record, its id and its array take beside their contents. */
  private static final int OVERHEAD_BYTES = 100;

  static Line of(long number, Row row, Set<String> named) {
    return new Line(
        number,
        row.id(),
        row.edit().patch(),
        row.edit().upsert(),
        row.delete(),
        row.edit().revision(),
        named,
        row.line());
  }

  boolean isRevised() {
    return revision != Edit.NO_REVISION;
  }

  boolean isWholeRow() {
    return !patch && !delete;
  }

  /** Whether it is all of its row, if that does not exist yet. */
  boolean makesRow() {
    return isWholeRow() || upsert;
  }

  long heapBytes() {
    return OVERHEAD_BYTES + 2L * id.length() + 8L * named.size() + json.length;
  }
}
