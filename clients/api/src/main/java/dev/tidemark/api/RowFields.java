package dev.tidemark.api;

import dev.tidemark.model.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one row, parsed or stored. A field's <em>place</em> is its index among the
 * collection's fields.
 */
public interface RowFields {
  /** In a {@link #shape}, marks a field that was given as an array. */
  int ARRAY = 0x80;

  /** The collection's fields. */
  List<Field> fields();

  /**
   * One byte for each field that the row has, in the order that they were given: its place, plus
   * {@link #ARRAY} if it is a list. Nobody may change it.
   */
  byte[] shape();

  /** A value as {@link Values#inRow} gives it, or null for none. */
  @Nullable Object at(int place);

  /** The row as one compact JSON object, without its id: what a hit returns. */
  default byte[] json() {
    return RowJson.of(this, null);
  }

  /** The place that one byte of a {@link #shape} names. */
  static int placeOf(byte ofShape) {
    return ofShape & (ARRAY - 1);
  }

  /** What {@link #at} gave, as a list of no values, one or several. */
  static List<?> itemsOf(@Nullable Object value) {
    return value instanceof List<?> items ? items : value == null ? List.of() : List.of(value);
  }
}
