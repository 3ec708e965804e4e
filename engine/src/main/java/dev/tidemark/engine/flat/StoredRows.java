package dev.tidemark.engine.flat;

import dev.tidemark.api.DateValue;
import dev.tidemark.api.RowFields;
import dev.tidemark.engine.RowBounds;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.values.StoredFields;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts rows together again. Each value is stored once: in its column, its texts or its vectors. A
 * row's {@link RowFields#shape shape} says which it has, in what order, and which were arrays.
 */
final class StoredRows {
  /** A bound on all rows that is above this says too little about any one. */
  private static final int USEFUL_BOUND_BYTES = 32 << 10;

  private final RowsObject rows;
  private final List<Field> fields;
  private final ByteBuffer shapeBytes;
  private final RowsHeader header;
  private final Strings shapes;
  private final Numbers shapeOfRow;
  private final @Nullable Texts[] texts;

  /** No row has more raw bytes. It is 0 until it is first needed. */
  private volatile long mostRawBytes;

  StoredRows(RowsObject rows, List<Field> fields, ByteBuffer bytes, RowsHeader header) {
    this.rows = rows;
    this.fields = fields;
    this.header = header;
    texts = new Texts[RowsObject.keptReaders(bytes, header)];
    RowsObject.Part part = rows.partAt(header.lastPartAt(RowsHeader.SHAPES));
    shapeBytes = part.bytes();
    shapes = part.strings();
    shapeOfRow = new Numbers(shapeBytes, shapes.end(), Numbers.widthOf(shapes.size()));
  }

  boolean isDelete(int row) {
    return shapeOfRow.get(row) == 0;
  }

  /** Asks for what a row's JSON is made of. */
  void prefetch(int row, @Nullable BitSet selected, PagePrefetch page) {
    page.add(shapeOfRow, row);
    for (int place = 0, count = header.fields(); place < count; place++) {
      if (selected == null || selected.get(place)) {
        switch (fields.get(place).type()) {
          case TEXT, DATE -> page.add(texts(place), row);
          case KEYWORD, LONG, DOUBLE, BOOLEAN -> page.add(rows.column(place), row);
          case VECTOR -> {}
        }
      }
    }
  }

  byte[] shape(int row) {
    return shapes.get(shapeOfRow.get(row) - 1);
  }

  Texts texts(int place) {
    Texts found = place < texts.length ? texts[place] : null;
    if (found == null) {
      RowsObject.Part part = rows.partAt(header.storedAt(place));
      found = new Texts(part.bytes(), part.at());
      if (place < texts.length) {
        texts[place] = found;
      }
    }
    return found;
  }

  Vectors vectors(int place) {
    RowsObject.Part part = rows.partAt(header.storedAt(place));
    return new Vectors(part.bytes(), part.at(), rows.size(), fields.get(place));
  }

  private long boundOfAllRows() {
    long most = mostRawBytes;
    if (most == 0) {
      most = 1 + IntStream.range(0, header.fields()).mapToLong(this::boundOfField).sum();
      mostRawBytes = most;
    }
    return most;
  }

  /** One long row would otherwise have each job fetch all fields, to measure its patched rows. */
  private RowBounds boundsOfRows() {
    var longer = new HashMap<Integer, Long>();
    for (int row = 0; row < rows.size() && boundOfAllRows() > USEFUL_BOUND_BYTES; row++) {
      long bytes = isDelete(row) ? 0 : new Fields(row).rawBytes();
      if (bytes > USEFUL_BOUND_BYTES) {
        longer.put(row, bytes);
      }
    }
    return new RowBounds(Math.min(boundOfAllRows(), USEFUL_BOUND_BYTES), Map.copyOf(longer));
  }

  private long boundOfField(int place) {
    Field field = fields.get(place);
    if (field.type() == FieldType.VECTOR) {
      return field.vectorBytes();
    }
    if (field.type() == FieldType.TEXT) {
      Strings words = texts(place).words();
      return texts(place).rows().longest() * (words == null ? 1 : words.longest() + 1L);
    }
    Column column = rows.column(place);
    int values =
        column.isMulti() ? IntStream.range(0, rows.size()).map(column::count).max().orElse(0) : 1;
    return values * (column.values().longest() + 1L);
  }

  /** One row that is not a delete. */
  final class Fields implements StoredFields {
    final int row;

    Fields(int row) {
      this.row = row;
    }

    @Override
    public int row() {
      return row;
    }

    @Override
    public RowsObject table() {
      return rows;
    }

    @Override
    public List<Field> fields() {
      return fields;
    }

    @Override
    public byte[] shape() {
      return StoredRows.this.shape(row);
    }

    @Override
    public @Nullable Object at(int place) {
      int shape = shapeOfRow.get(row) - 1;
      for (int at = shapes.offset(shape), end = shapes.offset(shape + 1); at < end; at++) {
        byte field = shapeBytes.get(at);
        if (RowFields.placeOf(field) == place) {
          return value(place, (field & ARRAY) != 0);
        }
      }
      return null;
    }

    @Override
    public byte[] json() {
      return new RowPrinter(fields, null).print(rows, row);
    }

    @Override
    public long rawBytes() {
      long length = 0;
      for (byte each : shape()) {
        int place = RowFields.placeOf(each);
        Field field = fields.get(place);
        length +=
            switch (field.type()) {
              case TEXT -> texts(place).length(row);
              case KEYWORD -> valueBytes(rows.column(place), row);
              case VECTOR -> field.vectorBytes();
              case LONG, DOUBLE, BOOLEAN, DATE -> (long) Long.BYTES * rows.column(place).count(row);
            };
      }
      return length;
    }

    @Override
    public long mostRawBytes() {
      RowsParts parts = rows.parts();
      if (parts != null) {
        return parts.rowBounds(StoredRows.this::boundsOfRows).of(row);
      }
      return boundOfAllRows() <= USEFUL_BOUND_BYTES ? boundOfAllRows() : rawBytes();
    }

    private Object value(int place, boolean array) {
      Field field = fields.get(place);
      List<?> values =
          switch (field.type()) {
            case TEXT -> texts(place).read(row, array);
            case DATE -> dates(rows.column(place), row, texts(place).read(row, array));
            case VECTOR -> List.of(vectors(place).read(row, new float[field.dimensions()]));
            case KEYWORD, LONG, DOUBLE, BOOLEAN -> values(rows.column(place), row, field.type());
          };
      return array ? values : values.getFirst();
    }
  }

  /** The length of a row's values in a column, and a byte for each. */
  static long valueBytes(Column column, int row) {
    long length = 0;
    for (int i = column.first(row), end = i + column.count(row); i < end; i++) {
      length += 1 + column.values().length(column.ordinalAt(i) - 1);
    }
    return length;
  }

  static List<Object> values(Column column, int row, FieldType type) {
    int first = column.first(row);
    var values = new ArrayList<Object>(column.count(row));
    for (int i = 0; i < column.count(row); i++) {
      byte[] value = Objects.requireNonNull(column.value(column.ordinalAt(first + i)));
      values.add(SortableBytes.value(type, value));
    }
    return values;
  }

  static List<DateValue> dates(Column column, int row, List<String> texts) {
    var dates = new ArrayList<DateValue>(texts.size());
    for (Object micros : values(column, row, FieldType.LONG)) {
      dates.add(new DateValue((Long) micros, texts.get(dates.size())));
    }
    return dates;
  }
}
