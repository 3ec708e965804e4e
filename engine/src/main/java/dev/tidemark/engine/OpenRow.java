package dev.tidemark.engine;

import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowJson;
import dev.tidemark.api.RowValues;
import dev.tidemark.engine.Step.Bound;
import dev.tidemark.model.Field;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final Map<String, Cell> cells;
  private List<Field> fields;

  /** At least the raw bytes of all values that it has had, once it has been patched. */
  private long mostBytes = -1;

  private OpenRow(RowFields row, @Nullable RowFields stored) {
    this.stored = stored;
    this.fields = row.fields();
    this.cells = cellsOf(row);
  }

  static OpenRow ofStored(RowFields row) {
    return new OpenRow(row, row);
  }

  static OpenRow ofLine(RowValues row) {
    return new OpenRow(row, null);
  }

  /** A field's values as {@link SortableBytes}, in order. */
  List<byte[]> sortedValues(String field) {
    Cell cell = cells.get(field);
    return cell == null ? List.of() : cell.sorted();
  }

  /** Returns false, and changes nothing, if the row would be too long. */
  boolean patch(Row line, Bound bound) {
    Map<String, Cell> given = cellsOf(line.values());
    if (mayPassLimit(given) && bound != Bound.NONE && growsPastLimit(line, given, bound)) {
      return false;
    }
    fields = line.values().fields();
    cells.putAll(given);
    line.edit().removed().forEach(cells::remove);
    return true;
  }

  /** The row as it is now. */
  @SuppressWarnings("ReferenceEquality") // A cell names the row that it came with.
  DerivedRow outcome() {
    var shape = new byte[cells.size()];
    var values = new Object[cells.size()];
    int at = 0;
    for (Cell cell : cells.values()) {
      shape[at] = cell.shape;
      values[at++] = cell.row == stored ? new DerivedRow.Unchanged(cell.place()) : cell.value();
    }
    return new DerivedRow(fields, shape, values, stored);
  }

  /** A row that 0.3.0 let pass the limit can still be patched, if that makes it no longer. */
  private boolean growsPastLimit(Row line, Map<String, Cell> given, Bound bound) {
    long growth = 0;
    for (Cell cell : given.values()) {
      growth += cell.length(bound) - lengthOf(cell.name(), bound);
    }
    growth -= line.edit().removed().stream().mapToLong(field -> lengthOf(field, bound)).sum();
    return growth > 0 && length(line.id(), bound) + growth > Limits.MAX_ROW_BYTES;
  }

  /** It reads no stored value, since to measure one vector costs a hundred patches. */
  private boolean mayPassLimit(Map<String, Cell> given) {
    if (!(stored instanceof MeasuredFields measured)) {
      return true;
    }
    mostBytes = mostBytes < 0 ? measured.mostRawBytes() : mostBytes;
    for (Cell cell : given.values()) {
      mostBytes += SegmentBuilder.rawBytes(cell.value());
    }
    long names = 2L * Limits.MAX_NAME_CHARS * Limits.MAX_FIELDS;
    return names + MOST_JSON_PER_BYTE * (Limits.MAX_ID_BYTES + mostBytes) > Limits.MAX_ROW_BYTES;
  }

  private long length(String id, Bound bound) {
    return "{\"id\":}".length()
        + measure(id, bound)
        + cells.values().stream().mapToLong(cell -> cell.length(bound)).sum();
  }

  private long lengthOf(String field, Bound bound) {
    Cell cell = cells.get(field);
    return cell == null ? 0 : cell.length(bound);
  }

  private static long measure(Object value, Bound bound) {
    return bound == Bound.PRINTED ? RowJson.value(value).length : leastLength(value);
  }

  private static Map<String, Cell> cellsOf(RowFields row) {
    var cells = new LinkedHashMap<String, Cell>();
    for (byte shape : row.shape()) {
      var cell = new Cell(row, shape);
      cells.put(cell.name(), cell);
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
