package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.FieldType;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Collects one field's values of each row, and writes them as a {@link Column}. */
final class ColumnWriter {
  private final Column[] sources;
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
    this(columnsOf(all, place), all.size(), temporary);
    var packed = new BytesRef();
    for (int row = 0; row < rows; row++) {
      int source = all.sourceOf[row];
      if (source != Origins.NONE) {
        copy(source, all.rowOf[row]);
      } else if (all.packed(row, place, packed)) {
        append(values.numberOf(packed));
      } else {
        add(all.rows.get(row).value(place));
      }
      endRow(row);
    }
  }

  /** Each row is to be given in turn, by {@link #copy} or {@link #add}, and then ended. */
  ColumnWriter(Column[] sources, int rows, SpillOutput temporary) {
    this.sources = sources;
    this.rows = rows;
    numbers = temporary;
    firsts = new int[rows + 1];
    values = new ColumnValues(sources, new Distinct());
  }

  private static Column[] columnsOf(Origins all, int place) {
    return all.sources.stream().map(source -> source.column(place)).toArray(Column[]::new);
  }

  /** How many values it has been given. */
  int size() {
    return size;
  }

  /** How many of them differ, once it is written. */
  int distinct() {
    return values.count();
  }

  void endRow(int row) {
    firsts[row + 1] = size;
    multi |= size - firsts[row] > 1;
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
    var ordinals = new int[rows];
    var starts = new int[values.count() + 2];
    for (int row = 0; row < rows; row++) {
      ordinals[row] = firsts[row] == firsts[row + 1] ? Column.MISSING : ordinalAt(firsts[row]);
      starts[ordinals[row] + 1]++;
    }
    writeStarts(out, ordinals, starts, rows);
    var byOrdinal = new int[rows];
    for (int row = 0; row < rows; row++) {
      byOrdinal[starts[ordinals[row]]++] = row;
    }
    Numbers.write(out, byOrdinal, Numbers.widthOf(rows));
  }

  private void writeValues(SpillOutput out) {
    ordinalOf = values.write(out);
    numberAt = numbers.read().asIntBuffer();
  }

  /**
   * Once it is written, the ordinal of a value, by the order in which all were given. It must be on
   * the heap.
   */
  int ordinalAt(int index) {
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
    writeStarts(out, lowest, starts, listed);
    Numbers.write(out, rowsByOrdinal(starts, repeats, listed), Numbers.widthOf(rows));
  }

  /** {@code starts} has each ordinal's count of rows one place further on, and is summed up. */
  private void writeStarts(SpillOutput out, int[] lowest, int[] starts, int listed) {
    for (int ordinal = 1; ordinal < starts.length; ordinal++) {
      starts[ordinal] += starts[ordinal - 1];
    }
    Numbers.write(out, lowest, Numbers.widthOf(values.count()));
    Numbers.write(out, starts, Numbers.widthOf(listed));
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

  /** Takes the values of a row of one of the sources. */
  void copy(int source, int row) {
    Column column = sources[source];
    for (int i = column.first(row), end = i + column.count(row); i < end; i++) {
      append(values.numberOf(source, column.ordinalAt(i)));
    }
  }

  /** A {@link FieldType#VECTOR} field's column only tells which rows have one. */
  void add(@Nullable Object given) {
    if (given instanceof List<?> items) {
      items.forEach(this::add);
    } else if (given != null) {
      addSortable(SortableBytes.of(given instanceof float[] ? true : given));
    }
  }

  void addSortable(byte[] value) {
    append(values.numberOf(new BytesRef(value)));
  }

  private void append(int number) {
    numbers.writeInt(number);
    size++;
  }
}
