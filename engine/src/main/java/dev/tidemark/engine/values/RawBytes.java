package dev.tidemark.engine.values;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.model.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the size of rows and values before they are built. */
public final class RawBytes {
  private RawBytes() {}

  /** About the bytes of a row's id and values. */
  public static long of(SealedRow row) {
    long bytes = (long) row.id().length + row.steps().length;
    RowFields fields = row.fields();
    if (fields instanceof MeasuredFields measured) {
      bytes += measured.rawBytes();
    } else if (fields != null) {
      for (byte field : fields.shape()) {
        int place = RowFields.placeOf(field);
        bytes += of(fields.fields().get(place), fields.at(place));
      }
    }
    return bytes;
  }

  /** What a value takes in a segment, which for a quantized vector is less than on the heap. */
  public static long of(Field field, @Nullable Object value) {
    return value instanceof float[] ? field.vectorBytes() : of(value);
  }

  public static long of(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case float[] vector -> (long) Float.BYTES * vector.length;
      case List<?> items -> items.stream().mapToLong(item -> 1 + of(item)).sum();
      case null, default -> Long.BYTES;
    };
  }
}
