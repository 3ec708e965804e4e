package dev.tidemark.engine.history;

import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowJson;
import dev.tidemark.api.RowValues;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.history.WriteStep.Bound;
import dev.tidemark.engine.values.DerivedRow;
import dev.tidemark.engine.values.MeasuredFields;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One row while its lines are carried out. Each value is read, sorted and measured at most once, so
 * a line costs what it names, however large the row is.
 */
final class OpenRow {
  /** No value's JSON is longer than this for each byte that it takes in a segment. */
  private static final int MOST_JSON_PER_BYTE = 16;

  /** One field's value, which is read when it is first needed. */
  private static final class Cell {
    final RowFields row;
    final byte shape;
    private @Nullable Object value;
    private @Nullable List<byte[]> sorted;
    private long printedLength;
    private long shortestLength;

    Cell(RowFields row, byte shape) {
      this.row = row;
      this.shape = shape;
    }

    int place() {
      return RowFields.placeOf(shape);
    }

    String name() {
      return row.fields().get(place()).name();
    }

    Object value() {
      if (value == null) {
        value = Objects.requireNonNull(row.at(place()));
      }
      return value;
    }

    List<byte[]> sorted() {
      if (sorted == null) {
        List<?> items = RowFields.itemsOf(value());
        sorted = items.stream().map(SortableBytes::of).sorted(Arrays::compareUnsigned).toList();
      }
      return sorted;
    }

    /** With its name in quotes, a colon and a comma. No name needs escaping. */
    long length(Bound bound) {
      if (bound == Bound.PRINTED) {
        printedLength = printedLength == 0 ? measure(value(), bound) : printedLength;
      } else {
        shortestLength = shortestLength == 0 ? measure(value(), bound) : shortestLength;
      }
      return name().length() + 4 + (bound == Bound.PRINTED ? printedLength : shortestLength);
    }
  }

  private final @Nullable RowFields stored;

  private final RowFields original;
  private List<Field> fields;
  private byte[] shape;

  /** In the order of the shape. A value of the original row gets its cell when it is needed. */
  private @Nullable Cell[] cells;

  /** At least the raw bytes of all values that it has had, once it has been patched. */
  private long mostBytes = -1;

  private OpenRow(RowFields row, @Nullable RowFields stored) {
    this.stored = stored;
    this.fields = row.fields();
    original = row;
    shape = row.shape().clone();
    cells = new Cell[shape.length];
  }

  static OpenRow ofStored(RowFields row) {
    return new OpenRow(row, row);
  }

  static OpenRow ofLine(RowValues row) {
    return new OpenRow(row, null);
  }

  /** A field's values as {@link SortableBytes}, in order. */
  List<byte[]> sortedValues(String field) {
    int index = indexOf(field);
    return index < 0 ? List.of() : cell(index).sorted();
  }

  /** Returns false, and changes nothing, if the row would be too long for an earlier release. */
  boolean patch(Row line, Bound bound) {
    List<Cell> given = cellsOf(line.values());
    if (mayPassLimit(given) && bound.limits() && growsPastLimit(line, given, bound)) {
      return false;
    }
    apply(line, given);
    return true;
  }

  /** As {@link RowHistory#shapeAfter}. */
  static byte[] shapeAfter(byte[] shape, List<Row> patches, List<Field> fields) {
    OpenRow row = ofStored(new DerivedRow(fields, shape, new Object[0], null));
    patches.forEach(line -> row.apply(line, cellsOf(line.values())));
    return row.shape;
  }

  private void apply(Row line, List<Cell> given) {
    fields = line.values().fields();
    given.forEach(this::put);
    line.edit().removed().forEach(this::remove);
  }

  private void put(Cell cell) {
    int index = indexOf(cell.place());
    if (index < 0) {
      index = shape.length;
      shape = Arrays.copyOf(shape, index + 1);
      cells = Arrays.copyOf(cells, index + 1);
    }
    shape[index] = cell.shape;
    cells[index] = cell;
  }

  private void remove(String field) {
    int index = indexOf(field);
    if (index >= 0) {
      int left = shape.length - 1;
      System.arraycopy(shape, index + 1, shape, index, left - index);
      System.arraycopy(cells, index + 1, cells, index, left - index);
      shape = Arrays.copyOf(shape, left);
      cells = Arrays.copyOf(cells, left);
    }
  }

  /** A field's index in the shape, or -1 if the row lacks it. */
  private int indexOf(int place) {
    int index = shape.length - 1;
    while (index >= 0 && RowFields.placeOf(shape[index]) != place) {
      index--;
    }
    return index;
  }

  private int indexOf(String field) {
    int index = shape.length - 1;
    while (index >= 0 && !fields.get(RowFields.placeOf(shape[index])).name().equals(field)) {
      index--;
    }
    return index;
  }

  private Cell cell(int index) {
    Cell cell = cells[index];
    if (cell == null) {
      cell = new Cell(original, shape[index]);
      cells[index] = cell;
    }
    return cell;
  }

  /** The row as it is now. */
  @SuppressWarnings("ReferenceEquality") // A cell names the row that it came with.
  DerivedRow outcome() {
    var values = new Object[shape.length];
    for (int at = 0; at < shape.length; at++) {
      Cell cell = cells[at];
      values[at] =
          (cell == null ? original : cell.row) == stored
              ? DerivedRow.Unchanged.at(RowFields.placeOf(shape[at]))
              : cell(at).value();
    }
    return new DerivedRow(fields, shape.clone(), values, stored);
  }

  /** A row that 0.3.0 let pass the limit can still be patched, if that makes it no longer. */
  private boolean growsPastLimit(Row line, List<Cell> given, Bound bound) {
    long growth = 0;
    for (Cell cell : given) {
      growth += cell.length(bound) - lengthOf(cell.name(), bound);
    }
    growth -= line.edit().removed().stream().mapToLong(field -> lengthOf(field, bound)).sum();
    return growth > 0 && length(line.id(), bound) + growth > Limits.MAX_ROW_BYTES;
  }

  /** It reads no stored value, since to measure one vector costs a hundred patches. */
  private boolean mayPassLimit(List<Cell> given) {
    if (!(stored instanceof MeasuredFields measured)) {
      return true;
    }
    mostBytes = mostBytes < 0 ? measured.mostRawBytes() : mostBytes;
    for (Cell cell : given) {
      mostBytes += RawBytes.of(cell.value());
    }
    long names = 2L * Limits.MAX_NAME_CHARS * Limits.MAX_FIELDS;
    return names + MOST_JSON_PER_BYTE * (Limits.MAX_ID_BYTES + mostBytes) > Limits.MAX_ROW_BYTES;
  }

  private long length(String id, Bound bound) {
    return "{\"id\":}".length()
        + measure(id, bound)
        + IntStream.range(0, shape.length).mapToLong(at -> cell(at).length(bound)).sum();
  }

  private long lengthOf(String field, Bound bound) {
    int index = indexOf(field);
    return index < 0 ? 0 : cell(index).length(bound);
  }

  private static long measure(Object value, Bound bound) {
    return bound == Bound.PRINTED ? RowJson.value(value).length : leastLength(value);
  }

  private static List<Cell> cellsOf(RowValues row) {
    var cells = new ArrayList<Cell>(row.size());
    for (byte shape : row.shape()) {
      cells.add(new Cell(row, shape));
    }
    return cells;
  }

  /**
   * The shortest JSON that a value can have been sent as. As it is printed, with 1.0 for 1, a row
   * of 600 KB was past the limit, and its patches were ignored ({@code PatchWorkTest}).
   */
  private static long leastLength(Object value) {
    return switch (value) {
      case Number number -> {
        BigDecimal exact = new BigDecimal(number.toString()).stripTrailingZeros();
        String withExponent = exact.unscaledValue() + "e" + -exact.scale();
        yield Math.min(exact.toPlainString().length(), withExponent.length());
      }
      case float[] vector -> {
        long length = 1;
        for (float x : vector) {
          length += leastLength(x) + 1;
        }
        yield length;
      }
      case List<?> items ->
          Math.max(2, 1 + items.stream().mapToLong(item -> leastLength(item) + 1).sum());
      default -> RowJson.value(value).length;
    };
  }
}
