package dev.tidemark.engine.tail;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.engine.buffer.BufferCharge;
import dev.tidemark.model.FieldType;

/**
 * What a copy is charged for a line: what its buffer holds for it, or what a compacted segment
 * will, if that is more. So no flush leaves a node fuller for good, and a full node can always
 * flush ({@code TailChargesTest}). It depends on no analyzer, and on no other row.
 */
final class LineCharge {
  /** A row is stored, and its values are in a column or its words in an index. */
  private static final int STORED_PER_BYTE = 2;

  /** A row has a place in each column, with a value or without. */
  private static final int STORED_PER_FIELD = 5;

  /** A number may be joined with its neighbours, into terms that no other row has. */
  private static final int STORED_PER_NUMBER = 64;

  /** So may each character of a script without spaces. */
  private static final int STORED_PER_WIDE_CHARACTER = 30;

  private LineCharge() {}

  /**
   * @param lineBytes with its line end
   */
  static long of(Row line, int lineBytes) {
    long buffered = BufferCharge.of(line, lineBytes);
    return line.delete() ? buffered : Math.max(buffered, stored(line, lineBytes));
  }

  private static long stored(Row line, int lineBytes) {
    RowFields values = line.values();
    boolean makesRow = !line.edit().patch() || line.edit().upsert();
    long bytes =
        (long) STORED_PER_BYTE * lineBytes
            + (makesRow ? (long) STORED_PER_FIELD * values.fields().size() : 0);
    for (byte each : values.shape()) {
      int place = RowFields.placeOf(each);
      if (values.fields().get(place).type() == FieldType.TEXT) {
        for (Object item : RowFields.itemsOf(values.at(place))) {
          bytes += item instanceof String text ? ofRareTerms(text) : 0;
        }
      }
    }
    return bytes;
  }

  private static long ofRareTerms(String text) {
    long bytes = 0;
    boolean inNumber = false;
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      boolean digit = c >= '0' && c <= '9';
      bytes += digit && !inNumber ? STORED_PER_NUMBER : c >= 0x800 ? STORED_PER_WIDE_CHARACTER : 0;
      inNumber = digit;
    }
    return bytes;
  }
}
