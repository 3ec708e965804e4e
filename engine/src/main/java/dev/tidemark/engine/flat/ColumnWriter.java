package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.FieldType;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Collects one field's values of each row, and writes them as a {@link Column}. */
final class ColumnWriter {
  private final ColumnValues values;
  private final int rows;

  /** Where each row's values start in {@link #numbers}, and where the last ends. */
  private final int[] firsts;

  /** The numbers of all values, row by row. They may take four times their segment. */
  private final SpillOutput numbers;

  // Once the values are written: the same to read, and the ordinal of each number.
  private IntBuffer numberAt = IntBuffer.allocate(0);
  private int[] ordinalOf = {};

  private int size;
  private boolean multi;

  ColumnWriter(Origins all, int place, SpillOutput temporary) {
    numbers = temporary;
    rows = all.size();
    firsts = new int[rows + 1];
    var packed = new BytesRef();
    var columns = new Column[all.sources.size()];
    Arrays.setAll(columns, source -> all.sources.get(source).column(place));
    values = new ColumnValues(columns, new Distinct());

    for (int row = 0; row < rows; row++) {
      int source = all.sourceOf[row];
      if (source != Origins.NONE) {
        copy(columns[source], source, all.rowOf[row]);
      } else if (all.packed(row, place, packed)) {
        append(values.numberOf(packed));
      } else {
        add(all.rows.get(row).value(place));
      }
      firsts[row + 1] = size;
      multi |= size - firsts[row] > 1;
    }
  }

  /** For values that have been numbered already. It takes over {@code firsts}. */
  ColumnWriter(Distinct arrivals, int[] firsts, int[] all) {
    this.firsts = firsts;
    values = new ColumnValues(new Column[0], arrivals);
    numbers = Scratch.HEAP.newOutput();
    rows = firsts.length - 1;
    for (int row = 0; row < rows; row++) {
      multi |= firsts[row + 1] - firsts[row] > 1;
    }
    while (size < firsts[rows]) {
      append(all[size]);
    }
  }

  int[] arrivalsInOrder() {
    return values.freshInOrder().clone();
  }

  /** Whether a row has a field, without reading it. */
  static boolean has(SealedRow row, int place) {
    RowFields fields = row.fields();
    for (byte field : fields == null ? new byte[0] : fields.shape()) {
      if (RowFields.placeOf(field) == place) {
        return true;
      }
    }
    return false;
  }

  void write(SpillOutput out) {
    out.writeByte(size == 0 ? Column.EMPTY : multi ? Column.MULTI : Column.SINGLE);
    if (multi) {
      writeMulti(out);
    } else if (size > 0) {
      writeSingle(out);
    }
    numbers.discard();
  }

  /** A column with at most one value a row, as formats 2 and 3 both have it. */
  void writeSingle(SpillOutput out) {
    InvalidObjectException.require(!multi, "a column of format 2 has one value a row");
    writeValues(out);
    writeLists(out, new BitSet(), rows);
  }

  private void writeValues(SpillOutput out) {
    ordinalOf = values.write(out);
    numberAt = numbers.read().asIntBuffer();
  }

  private int ordinalAt(int index) {
    return ordinalOf[numberAt.get(index)];
  }

  private void writeMulti(SpillOutput out) {
    SpillOutput strings = out.newSibling();
    writeValues(strings);
    var repeats = new BitSet();
    var lastRowOf = new int[values.count() + 1];
    int listed = 0;
    for (int row = 0; row < rows; row++) {
      listed += firsts[row] == firsts[row + 1] ? 1 : 0;
      for (int i = firsts[row]; i < firsts[row + 1]; i++) {
        if (lastRowOf[ordinalAt(i)] == row + 1) {
          repeats.set(i);
        } else {
          listed++;
        }
        lastRowOf[ordinalAt(i)] = row + 1;
      }
    }
    out.writeInt(listed);
    out.take(strings);
    writeLists(out, repeats, listed);
    Numbers.writeWithWidth(out, firsts);
    int width = Numbers.widthOf(2L * values.count());
    out.writeByte((byte) width);
    for (int i = 0; i < size; i++) {
      out.writeLowBytes(2L * ordinalAt(i) + (repeats.get(i) ? 1 : 0), width);
    }
  }

  /** Each row's lowest ordinal, and the rows of each ordinal: {@code listed} in all. */
  private void writeLists(SpillOutput out, BitSet repeats, int listed) {
    var lowest = new int[rows];
    var starts = new int[values.count() + 2];
    for (int row = 0; row < rows; row++) {
      starts[1] += firsts[row] == firsts[row + 1] ? 1 : 0;
      for (int i = firsts[row]; i < firsts[row + 1]; i++) {
        lowest[row] = i == firsts[row] ? ordinalAt(i) : Math.min(lowest[row], ordinalAt(i));
        starts[ordinalAt(i) + 1] += repeats.get(i) ? 0 : 1;
      }
    }
    for (int ordinal = 1; ordinal < starts.length; ordinal++) {
      starts[ordinal] += starts[ordinal - 1];
    }
    Numbers.write(out, lowest, Numbers.widthOf(values.count()));
    Numbers.write(out, starts, Numbers.widthOf(listed));
    Numbers.write(out, rowsByOrdinal(starts, repeats, listed), Numbers.widthOf(rows));
  }

  /** {@code next} has where each ordinal's rows start, and is used up. */
  private int[] rowsByOrdinal(int[] next, BitSet repeats, int listed) {
    var byOrdinal = new int[listed];
    for (int row = 0; row < rows; row++) {
      if (firsts[row] == firsts[row + 1]) {
        byOrdinal[next[Column.MISSING]++] = row;
      }
      for (int i = firsts[row]; i < firsts[row + 1]; i++) {
        if (!repeats.get(i)) {
          byOrdinal[next[ordinalAt(i)]++] = row;
        }
      }
    }
    return byOrdinal;
  }

  private void copy(Column column, int source, int row) {
    for (int i = column.first(row), end = i + column.count(row); i < end; i++) {
      append(values.numberOf(source, column.ordinalAt(i)));
    }
  }

  /** A {@link FieldType#VECTOR} field's column only tells which rows have one. */
  private void add(@Nullable Object given) {
    if (given instanceof List<?> items) {
      items.forEach(this::add);
    } else if (given != null) {
      byte[] bytes = SortableBytes.of(given instanceof float[] ? true : given);
      append(values.numberOf(new BytesRef(bytes)));
    }
  }

  private void append(int number) {
    numbers.writeInt(number);
    size++;
  }
}
