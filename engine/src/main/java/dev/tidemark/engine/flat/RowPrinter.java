package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowJson;
import dev.tidemark.engine.Layers;
import dev.tidemark.engine.buffer.StateFields;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/**
 * Writes stored rows as {@link RowJson#of} would, for one thread. Every hit pays for this, so a
 * value whose JSON is just its stored bytes or its digits is written directly, and only the others
 * go through a generator.
 */
final class RowPrinter {
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final int NUMBER_BYTES = 24;

  /** Java writes a double of this size or more with an exponent. */
  private static final double LEAST_WITH_EXPONENT = 1e7;

  private final List<Field> fields;
  private final @Nullable BitSet selected;
  private final BytesRefBuilder out = new BytesRefBuilder();

  /** What comes before each field's value, once it has been needed. */
  private final byte[] @Nullable [] names;

  /** Writes the fields at the selected places, or all of them. */
  RowPrinter(List<Field> fields, @Nullable BitSet selected) {
    this.fields = fields;
    this.selected = selected;
    names = new byte[fields.size()][];
  }

  void prefetch(RowsObject rows, int row, PagePrefetch page) {
    StoredRows stored = rows.stored();
    if (stored != null) {
      stored.prefetch(row, selected, page);
    }
  }

  /** The JSON of a row that is not a delete. */
  byte[] print(RowsObject rows, int row) {
    RowFields buffered = rows.buffered(row);
    if (buffered != null) {
      return print(buffered, rows.beneathBuffer(), row);
    }
    StoredRows stored = rows.stored();
    Layers.Outcome patched = LayeredRow.find(rows.beneathBuffer(), row);
    if (stored == null) {
      return selected == null && patched == null
          ? rows.json(row)
          : RowJson.of(rows.fields(row), selected);
    }
    out.clear();
    RowsObject source = patched == null ? rows.withoutLayers() : rows.beneathBuffer();
    for (byte field : patched == null ? stored.shape(row) : patched.fields().shape()) {
      int place = RowFields.placeOf(field);
      if (selected == null || selected.get(place)) {
        append(nameOf(place));
        int before = out.length();
        if ((field & RowFields.ARRAY) != 0 || !appendDirectly(source, stored, row, place)) {
          out.setLength(before);
          append(RowJson.value(source.fields(row).at(place)));
        }
      }
    }
    return finish();
  }

  /** A row that a write buffer has a line of. What no line has changed is printed where it lies. */
  private byte[] print(RowFields values, RowsObject beneath, int row) {
    StoredRows stored = beneath.stored();
    out.clear();
    for (byte field : values.shape()) {
      int place = RowFields.placeOf(field);
      if (selected == null || selected.get(place)) {
        append(nameOf(place));
        int before = out.length();
        boolean printed =
            (stored != null && values instanceof StateFields state && state.isFromBase(place))
                ? ((field & RowFields.ARRAY) == 0 && appendDirectly(beneath, stored, row, place))
                : appendDirectly(values.at(place));
        if (!printed) {
          out.setLength(before);
          append(RowJson.value(values.at(place)));
        }
      }
    }
    return finish();
  }

  private boolean appendDirectly(@Nullable Object value) {
    if (value instanceof String text) {
      out.append((byte) '"');
      int from = out.length();
      append(text.getBytes(StandardCharsets.UTF_8));
      return endString(from);
    } else if (value instanceof Long number) {
      append(number.longValue());
    } else if (value instanceof Double number) {
      append(number.doubleValue());
    }
    return value instanceof Number;
  }

  private byte[] finish() {
    if (out.length() == 0) {
      out.append((byte) ',');
    }
    out.setByteAt(0, (byte) '{');
    out.append((byte) '}');
    return Arrays.copyOf(out.bytes(), out.length());
  }

  /** No field's name has a character that needs escaping. */
  private byte[] nameOf(int place) {
    byte[] name = names[place];
    if (name == null) {
      name = (",\"" + fields.get(place).name() + "\":").getBytes(StandardCharsets.UTF_8);
      names[place] = name;
    }
    return name;
  }

  private boolean appendDirectly(RowsObject rows, StoredRows stored, int row, int place) {
    FieldType type = fields.get(place).type();
    int from = out.length() + 1;
    if (type == FieldType.TEXT || (type == FieldType.DATE && rows.layers().isEmpty())) {
      out.append((byte) '"');
      stored.texts(place).append(row, out);
      return endString(from);
    }
    ColumnPart part = rows.reader(place).partOfRow(row);
    Column column = part.column();
    int value = column.ordinal(part.indexOf(row)) - 1;
    switch (type) {
      case KEYWORD -> {
        out.append((byte) '"');
        column.values().append(value, out);
        return endString(from);
      }
      case LONG -> append(column.values().getLong(value));
      case DOUBLE -> append(NumericUtils.sortableLongToDouble(column.values().getLong(value)));
      case BOOLEAN -> append(Boolean.toString(column.values().getLong(value) != 0));
      case TEXT, DATE, VECTOR -> {
        return false;
      }
    }
    return true;
  }

  /**
   * Says whether the string has no quote, backslash or control character, eight bytes at a time.
   */
  private boolean endString(int from) {
    int end = out.length();
    out.grow(end + Long.BYTES);
    BitUtil.VH_LE_LONG.set(out.bytes(), end, EACH_BYTE * ' ');
    long found = 0;
    for (int at = from; at < end; at += Long.BYTES) {
      long word = (long) BitUtil.VH_LE_LONG.get(out.bytes(), at);
      found |=
          below(word, ' ')
              | below(word ^ (EACH_BYTE * '"'), 1)
              | below(word ^ (EACH_BYTE * '\\'), 1);
    }
    out.append((byte) '"');
    return found == 0;
  }

  /** Not zero if any byte is below {@code limit}. */
  private static long below(long word, int limit) {
    return (word - EACH_BYTE * limit) & ~word & (EACH_BYTE << 7);
  }

  /** A whole number of hundredths, such as a price, has no shorter form than its own digits. */
  private void append(double value) {
    long hundredths = (long) Math.rint(value * 100);
    if (value < 0 || value >= LEAST_WITH_EXPONENT || hundredths / 100.0 != value) {
      append(Double.toString(value));
      return;
    }
    append(hundredths / 100);
    out.append((byte) '.');
    out.append((byte) ('0' + hundredths / 10 % 10));
    if (hundredths % 10 != 0) {
      out.append((byte) ('0' + hundredths % 10));
    }
  }

  private void append(long value) {
    out.grow(out.length() + NUMBER_BYTES);
    out.setLength(NumberOutput.outputLong(value, out.bytes(), out.length()));
  }

  private void append(String ascii) {
    append(ascii.getBytes(StandardCharsets.ISO_8859_1));
  }

  private void append(byte[] bytes) {
    out.append(bytes, 0, bytes.length);
  }
}
