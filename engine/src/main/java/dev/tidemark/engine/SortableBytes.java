package dev.tidemark.engine;

import dev.tidemark.api.DateValue;
import dev.tidemark.model.FieldType;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.NumericUtils;

/** Field values as bytes whose unsigned order is the values' own. Keywords sort by code point. */
public final class SortableBytes {
  private SortableBytes() {}

  /** The bytes of a String, Long, Double, Boolean or DateValue. */
  public static byte[] of(Object value) {
    return switch (value) {
      case String text -> text.getBytes(StandardCharsets.UTF_8);
      case Long number -> ofLong(number);
      case Double number -> ofLong(NumericUtils.doubleToSortableLong(number));
      case Boolean flag -> ofLong(flag ? 1 : 0);
      case DateValue date -> ofLong(date.micros());
      default -> throw new IllegalArgumentException("no column holds a " + value.getClass());
    };
  }

  /** The value as an answer shows it, where a date is its text in UTC. */
  public static Object value(FieldType type, byte[] bytes) {
    return switch (type) {
      case KEYWORD -> new String(bytes, StandardCharsets.UTF_8);
      case LONG -> toLong(bytes);
      case DOUBLE -> NumericUtils.sortableLongToDouble(toLong(bytes));
      case BOOLEAN -> toLong(bytes) != 0;
      case DATE -> DateValue.ofMicros(toLong(bytes)).text();
      case TEXT, VECTOR -> throw new IllegalArgumentException(type + " fields have no column");
    };
  }

  static byte[] ofLong(long value) {
    var bytes = new byte[Long.BYTES];
    NumericUtils.longToSortableBytes(value, bytes, 0);
    return bytes;
  }

  private static long toLong(byte[] bytes) {
    return NumericUtils.sortableBytesToLong(bytes, 0);
  }
}
