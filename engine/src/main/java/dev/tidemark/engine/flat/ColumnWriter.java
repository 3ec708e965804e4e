package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.model.FieldType;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Collects one field's values of each row, and writes them as a {@link Column}. */
final class ColumnWriter {
  /** Numbers each distinct value in the order that they arrive. */
  private final Distinct arrivals;

  private final BytesRefBuilder value = new BytesRefBuilder();
  private final int rows;

  /** Where each row's values start in {@link #ordinals}, and where the last ends. */
  private final int[] firsts;

  /** All values, row by row: as arrivals, and once those are sorted, as ordinals. */
  private int[] ordinals;

  private int size;
  private boolean multi;

  /** The arrivals, in the order of their values. */
  private final int[] sorted;

  ColumnWriter(Origins all, int place) {
    arrivals = new Distinct();
    rows = all.size();
    firsts = new int[rows + 1];
    ordinals = new int[rows];
    var packed = new BytesRef();
    var columns = new Column[all.sources.size()];
    Arrays.setAll(columns, source -> all.sources.get(source).column(place));
    var arrivalsOf = new int[columns.length][];
    Arrays.setAll(arrivalsOf, source -> new int[columns[source].distinct() + 1]);
    for (int row = 0; row < rows; row++) {
      int source = all.sourceOf[row];
      if (source != Origins.NONE) {
        copy(columns[source], all.rowOf[row], arrivalsOf[source]);
      } else if (all.packed(row, place, packed)) {
        append(arrivals.numberOf(packed));
      } else {
        add(all.rows.get(row).value(place));
      }
      firsts[row + 1] = size;
      multi |= size - firsts[row] > 1;
    }
    sorted = arrivals.sorted();
    renumber();
  }

  /** For values that have been numbered already. It takes over the arrays. */
  ColumnWriter(Distinct arrivals, int[] firsts, int[] all) {
    this.arrivals = arrivals;
    this.firsts = firsts;
    rows = firsts.length - 1;
    ordinals = all;
    size = firsts[rows];
    for (int row = 0; row < rows; row++) {
      multi |= firsts[row + 1] - firsts[row] > 1;
    }
    sorted = arrivals.sorted();
    renumber();
  }

  int[] arrivalsInOrder() {
    return sorted.clone();
  }

  private void renumber() {
    var ordinalOf = new int[sorted.length];
    for (int i = 0; i < sorted.length; i++) {
      ordinalOf[sorted[i]] = i + 1;
    }
    for (int i = 0; i < size; i++) {
      ordinals[i] = ordinalOf[ordinals[i]];
    }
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

  void write(ByteBuffersDataOutput out) {
    out.writeByte(size == 0 ? Column.EMPTY : multi ? Column.MULTI : Column.SINGLE);
    if (multi) {
      writeMulti(out);
    } else if (size > 0) {
      writeSingle(out);
    }
  }

  /** A column with at most one value a row, as formats 2 and 3 both have it. */
  void writeSingle(ByteBuffersDataOutput out) {
    InvalidObjectException.require(!multi, "a column of format 2 has one value a row");
    writeLists(out, new boolean[size], rows);
  }

  private void writeMulti(ByteBuffersDataOutput out) {
    var repeats = new boolean[size];
    var flagged = new long[size];
    var lastRowOf = new int[sorted.length + 1];
    int listed = 0;
    for (int row = 0; row < rows; row++) {
      listed += firsts[row] == firsts[row + 1] ? 1 : 0;
      for (int i = firsts[row]; i < firsts[row + 1]; i++) {
        repeats[i] = lastRowOf[ordinals[i]] == row + 1;
        lastRowOf[ordinals[i]] = row + 1;
        flagged[i] = 2L * ordinals[i] + (repeats[i] ? 1 : 0);
        listed += repeats[i] ? 0 : 1;
      }
    }
    out.writeInt(listed);
    writeLists(out, repeats, listed);
    Numbers.writeWithWidth(out, Arrays.stream(firsts).asLongStream().toArray());
    Numbers.writeWithWidth(out, flagged);
  }

  /** The values, each row's lowest ordinal, and the rows of each ordinal: {@code listed} in all. */
  private void writeLists(ByteBuffersDataOutput out, boolean[] repeats, int listed) {
    var lowest = new int[rows];
    var starts = new int[sorted.length + 2];
    for (int row = 0; row < rows; row++) {
      starts[1] += firsts[row] == firsts[row + 1] ? 1 : 0;
      for (int i = firsts[row]; i < firsts[row + 1]; i++) {
        lowest[row] = i == firsts[row] ? ordinals[i] : Math.min(lowest[row], ordinals[i]);
        starts[ordinals[i] + 1] += repeats[i] ? 0 : 1;
      }
    }
    for (int ordinal = 1; ordinal < starts.length; ordinal++) {
      starts[ordinal] += starts[ordinal - 1];
    }
    var byOrdinal = new int[listed];
    int[] next = starts.clone();
    for (int row = 0; row < rows; row++) {
      if (firsts[row] == firsts[row + 1]) {
        byOrdinal[next[Column.MISSING]++] = row;
      }
      for (int i = firsts[row]; i < firsts[row + 1]; i++) {
        if (!repeats[i]) {
          byOrdinal[next[ordinals[i]]++] = row;
        }
      }
    }
    Strings.write(out, arrivals, sorted);
    Numbers.write(out, lowest, Numbers.widthOf(sorted.length));
    Numbers.write(out, starts, Numbers.widthOf(listed));
    Numbers.write(out, byOrdinal, Numbers.widthOf(rows));
  }

  /**
   * A stored row's values go from ordinal to ordinal, and each distinct one is read once.
   *
   * @param arrivalOf by ordinal, its arrival plus one if it has been met
   */
  private void copy(Column column, int row, int[] arrivalOf) {
    for (int i = column.first(row), end = i + column.count(row); i < end; i++) {
      int ordinal = column.ordinalAt(i);
      if (arrivalOf[ordinal] == 0) {
        value.clear();
        column.values().append(ordinal - 1, value);
        arrivalOf[ordinal] = arrivals.numberOf(value.get()) + 1;
      }
      append(arrivalOf[ordinal] - 1);
    }
  }

  /** A {@link FieldType#VECTOR} field's column only tells which rows have one. */
  private void add(@Nullable Object given) {
    if (given instanceof List<?> items) {
      items.forEach(this::add);
    } else if (given != null) {
      byte[] bytes = SortableBytes.of(given instanceof float[] ? true : given);
      append(arrivals.numberOf(bytes, 0, bytes.length));
    }
  }

  private void append(int arrival) {
    ordinals = size < ordinals.length ? ordinals : ArrayUtil.grow(ordinals, size + size / 2 + 1);
    ordinals[size++] = arrival;
  }
}
