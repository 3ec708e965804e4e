package dev.tidemark.engine.values;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.model.Field;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The single strings, numbers and booleans of some parsed rows, field by field, as {@link
 * SortableBytes}. A parsed row is a dozen objects. A build reads each field in another order than
 * they were made in, and would wait for memory at every one.
 */
public final class PackedRows {
  private final List<Field> fields;
  private final BytesRefBuilder[] bytes;

  /** By field and then by row: where its value starts. One that is not packed takes no bytes. */
  private final int[][] starts;

  /** Rows that follow each other mostly have the same shape, and then share it. */
  private byte[] lastShape = {};

  private int size;

  public PackedRows(List<Field> fields, int rows) {
    this.fields = fields;
    bytes = new BytesRefBuilder[fields.size()];
    Arrays.setAll(bytes, _ -> new BytesRefBuilder());
    starts = new int[fields.size()][rows + 1];
  }

  /** The same values as those of {@code row}. */
  public Fields add(RowFields row) {
    long rawBytes = 0;
    long absent = 0;
    for (int place = 0; place < bytes.length; place++) {
      Object value = row.at(place);
      if (value == null) {
        absent |= place < Long.SIZE ? 1L << place : 0;
      } else if (value instanceof String || value instanceof Number || value instanceof Boolean) {
        byte[] packed = SortableBytes.of(value);
        append(bytes[place], packed, starts[place].length - size);
        rawBytes += packed.length;
      } else {
        rawBytes += RawBytes.of(fields.get(place), value);
      }
      starts[place][size + 1] = bytes[place].length();
    }
    byte[] shape = row.shape();
    lastShape = Arrays.equals(shape, lastShape) ? lastShape : shape;
    return new Fields(row, size++, lastShape, absent, rawBytes);
  }

  private static void append(BytesRefBuilder to, byte[] value, int rowsLeft) {
    if (to.length() + value.length > to.bytes().length) {
      to.grow(to.length() + to.length() / 2 + value.length + Long.BYTES * rowsLeft);
    }
    to.append(value, 0, value.length);
  }

  /** Points {@code into} at a value's bytes, and says whether it is packed. */
  public boolean read(int row, int place, BytesRef into) {
    into.bytes = bytes[place].bytes();
    into.offset = starts[place][row];
    into.length = starts[place][row + 1] - into.offset;
    return into.length > 0;
  }

  /** One row. */
  public final class Fields implements MeasuredFields {
    private final RowFields parsed;
    public final int row;
    private final byte[] shape;

    /** A bit for each of the first 64 fields that it lacks. */
    private final long absent;

    private final long rawBytes;

    private Fields(RowFields parsed, int row, byte[] shape, long absent, long rawBytes) {
      this.parsed = parsed;
      this.row = row;
      this.shape = shape;
      this.absent = absent;
      this.rawBytes = rawBytes;
    }

    @Override
    public long rawBytes() {
      return rawBytes;
    }

    public PackedRows owner() {
      return PackedRows.this;
    }

    @Override
    public List<Field> fields() {
      return fields;
    }

    @Override
    public byte[] shape() {
      return shape;
    }

    @Override
    public @Nullable Object at(int place) {
      return place < Long.SIZE && (absent >>> place & 1) == 1 ? null : parsed.at(place);
    }
  }
}
