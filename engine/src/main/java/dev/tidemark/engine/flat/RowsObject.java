package dev.tidemark.engine.flat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.InvalidObjectException.OtherDefinition;
import dev.tidemark.engine.Layers;
import dev.tidemark.engine.ObjectParts;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowTable;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.RowLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A segment's rows, read in place. {@link RowsWriter} writes them. A slice that has patched them
 * searches them {@link #under} its layers.
 */
final class RowsObject implements RowTable {
  /** In the place of the seal numbers' width, from format 7 on. */
  static final byte SEALS_AS_OFFSETS = -2;

  private static final int BYTES_PER_KEPT_READER = 2 << 10;
  private static final int MOST_KEPT_READERS = 24;

  private final CollectionSpec spec;

  /** All of the object, unless it is read in {@link #parts}. */
  private final ByteBuffer bytes;

  private final @Nullable RowsParts parts;
  private final RowsHeader header;
  private final int size;
  private final int[] starts;
  private final Offsets seals;
  private final Strings ids;

  /** Format 2 has each row's JSON, and no more. */
  private final @Nullable Strings json;

  private final @Nullable StoredRows stored;
  private final @Nullable StoredMarks marks;
  private final Part idFilter;

  private final @Nullable Column[] columns;

  /** Null unless it has layers. */
  private final @Nullable LayeredColumns layered;

  /** Has the values, if these are buffered rows. The object then has only their ids. */
  private final @Nullable BufferRun run;

  /** Rows of {@code spec}, which may have gained fields since they were written. */
  RowsObject(CollectionSpec spec, ByteBuffer object) {
    this(spec, object, null);
  }

  /** It fetches ids and marks at once, and each field when that is first read. */
  static RowsObject inParts(CollectionSpec spec, ObjectParts object) {
    return new RowsObject(spec, object.read(0, RowsParts.HEAD_BYTES), object);
  }

  private RowsObject(CollectionSpec spec, ByteBuffer object, @Nullable ObjectParts rest) {
    this.spec = spec;
    layered = null;
    run = null;
    header = RowsHeader.read(object);
    bytes = object.slice().order(ByteOrder.LITTLE_ENDIAN);
    parts = rest == null ? null : new RowsParts(rest, header);
    try {
      if (!new RowLayout(header.fields(), header.layout()).suits(spec)) {
        throw new OtherDefinition(
            "a rows object was built for other fields or another number of shards");
      }
      starts = header.starts();
      size = starts[starts.length - 1];
      Part first = partAt(header.length());
      seals =
          first.bytes().get(first.at()) == SEALS_AS_OFFSETS
              ? Offsets.read(first.bytes(), first.at() + 1)
              : new Offsets(0, Numbers.readWithWidth(first.bytes(), first.at()), null);
      ids = new Strings(first.bytes(), seals.end(size));
      boolean old = header.format() == RowsHeader.FORMAT_2;
      json = old ? partAt(header.lastPartAt(0)).strings() : null;
      stored = old ? null : new StoredRows(this, spec.fields(), bytes, header);
      columns = new Column[keptReaders(bytes, header)];
      int marksAt = header.lastPartAt(RowsHeader.MARKS);
      int filterAt = header.lastPartAt(RowsHeader.ID_FILTER);
      idFilter = partAt(filterAt);
      byte[] firstId = header.format() >= RowsHeader.FORMAT_4 ? ids.get(0) : null;
      Part marked = partAt(marksAt);
      boolean listed = header.format() == RowsHeader.FORMAT_7;
      marks =
          marksAt == filterAt
              ? null
              : new StoredMarks(marked.bytes(), marked.at(), size, firstId, listed);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new InvalidObjectException("a rows object is malformed", e);
    }
  }

  /** The rows of a run, given the first of each shard, and their ids as {@link Strings}. */
  RowsObject(CollectionSpec spec, int[] starts, ByteBuffer ids, BufferRun run) {
    this.spec = spec;
    this.starts = starts;
    this.ids = new Strings(ids, 0);
    this.run = run;
    bytes = ids;
    header = new RowsHeader(RowsHeader.FORMAT, 0, 0, starts, new int[RowsHeader.LAST_PARTS]);
    size = this.ids.size();
    seals = new Offsets(0, new Numbers(ids, Integer.BYTES, 0), null);
    idFilter = new Part(ids, 0);
    columns = new Column[0];
    parts = null;
    json = null;
    stored = null;
    marks = null;
    layered = null;
  }

  private RowsObject(
      RowsObject rows, List<Layer> layers, ChangedSegment.@Nullable Changes buffered) {
    layered = new LayeredColumns(rows, layers, buffered);
    run = rows.run;
    spec = rows.spec;
    bytes = rows.bytes;
    parts = rows.parts;
    header = rows.header;
    size = rows.size;
    starts = rows.starts;
    seals = rows.seals;
    ids = rows.ids;
    json = rows.json;
    stored = rows.stored;
    marks = rows.marks;
    idFilter = rows.idFilter;
    columns = rows.columns;
  }

  /** The same rows under some layers, oldest first. */
  RowsObject under(List<Layer> layers) {
    return layers.isEmpty() ? withoutLayers() : new RowsObject(withoutLayers(), layers, null);
  }

  /** The same rows with the patches of a write buffer above their layers. */
  RowsObject under(ChangedSegment.Changes buffered) {
    return new RowsObject(withoutLayers(), layers(), buffered);
  }

  @Nullable BufferRun run() {
    return run;
  }

  /** The values of a live row, or null if no write buffer has a line of it. */
  @Nullable RowFields buffered(int row) {
    return layered == null || layered.buffered == null ? null : layered.buffered.fieldsOf(row);
  }

  /** The same rows without a write buffer's patches. */
  RowsObject beneathBuffer() {
    return layered == null || layered.buffered == null ? this : layered.buffered.beneath();
  }

  RowsObject withoutLayers() {
    return layered == null ? this : layered.stored;
  }

  List<Layer> layers() {
    return layered == null ? List.of() : layered.layers;
  }

  CollectionSpec spec() {
    return spec;
  }

  /** One part of the object, and where it starts in the buffer that has it. */
  record Part(ByteBuffer bytes, int at) {
    Strings strings() {
      return new Strings(bytes, at);
    }
  }

  /** {@code start} is a place that the header gives. */
  Part partAt(int start) {
    return parts == null
        ? new Part(bytes, start)
        : new Part(parts.startingAt(start), RowsParts.MARGIN);
  }

  /**
   * How many of the first fields keep their readers: as many as the object's charge has heap for.
   */
  static int keptReaders(ByteBuffer bytes, RowsHeader header) {
    return Math.min(
        header.fields(), Math.min(MOST_KEPT_READERS, bytes.limit() / BYTES_PER_KEPT_READER));
  }

  /** Null if all of the object is at hand. */
  @Nullable RowsParts parts() {
    return parts;
  }

  /** Null for format 2. */
  @Nullable StoredRows stored() {
    return stored;
  }

  /** How many of the collection's fields it was written with. Its rows lack any later one. */
  int fieldCount() {
    return header.fields();
  }

  /** The bytes of its ids and fields. */
  int valuesLength() {
    return header.lastPartAt(RowsHeader.SHAPES);
  }

  void checkAgainst(Content content) {
    boolean same = size() == content.rowCount();
    for (int shard = 0; shard < starts.length - 1; shard++) {
      same &= content.shards().contains(shard) == (starts[shard] < starts[shard + 1]);
    }
    if (!same) {
      throw new InvalidObjectException(
          content.rows().id() + " has other rows than its segment says");
    }
  }

  /** A field's place among the collection's fields. */
  static int placeOf(CollectionSpec spec, String field) {
    int place = 0;
    while (!spec.fields().get(place).name().equals(field)) {
      place++;
    }
    return place;
  }

  /** The field with that {@link #placeOf place}, as a search must read it. */
  ColumnReader reader(int field) {
    return layered == null ? new ColumnReader(column(field), List.of()) : layered.reader(field);
  }

  /** Its column as it is stored, whatever patches have changed. */
  Column column(int field) {
    if (field >= header.fields()) {
      return run == null ? new Column(Column.EMPTY, bytes, 0, size) : run.column(field);
    }
    if (field >= columns.length) {
      return readColumn(field);
    }
    // A column's fields are all final, so threads may race here.
    Column column = columns[field];
    if (column == null) {
      column = readColumn(field);
      columns[field] = column;
    }
    return column;
  }

  private Column readColumn(int field) {
    Part part = partAt(header.columnAt(field));
    return stored == null
        ? new Column(Column.SINGLE, part.bytes(), part.at(), size)
        : new Column(part.bytes().get(part.at()), part.bytes(), part.at() + 1, size);
  }

  /** A field's vectors, or null if it was written in format 2 or before the field was added. */
  @Nullable Vectors vectors(int field) {
    if (run != null) {
      return run.vectors(field).vectors();
    }
    return stored == null || field >= header.fields() ? null : stored.vectors(field);
  }

  /** The values of a row that is not a delete. */
  RowFields fields(int row) {
    RowFields buffered = buffered(row);
    if (buffered != null) {
      return buffered;
    }
    Layers.Outcome patched = LayeredRow.find(beneathBuffer(), row);
    return patched == null ? storedFields(row) : patched.fields();
  }

  RowFields storedFields(int row) {
    return stored == null ? new RowParser(spec).stored(json(row)) : stored.new Fields(row);
  }

  Strings ids() {
    return ids;
  }

  int compareId(int row, byte[] id) {
    return ids.compare(row, id);
  }

  /** The shard of a row. */
  int shard(int row) {
    int low = 0;
    for (int high = starts.length - 1; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (starts[middle] <= row) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The first row of {@code shard} whose id is greater than {@code id}, or else its end. */
  int firstAfter(int shard, byte[] id) {
    int end = start(shard + 1);
    int found = ids.find(start(shard), end, id);
    while (run != null && found >= 0 && found + 1 < end && ids.compare(found + 1, id) == 0) {
      found++;
    }
    return found >= 0 ? found + 1 : -1 - found;
  }

  /**
   * The row of {@code shard} with this id that is not dead, or else a negative number. A search
   * must look ids up here, since a {@link BufferRun} may have dead rows of the same id.
   */
  int findLive(int shard, byte[] id, BitSet dead) {
    int row = run == null ? find(shard, id) : dead.previousClearBit(firstAfter(shard, id) - 1);
    boolean found =
        run == null ? row >= 0 && !dead.get(row) : row >= start(shard) && ids.compare(row, id) == 0;
    return found ? row : -1;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int start(int shard) {
    return starts[Math.min(shard, starts.length - 1)];
  }

  @Override
  public byte[] id(int row) {
    return ids.get(row);
  }

  @Override
  public int find(int shard, byte[] id) {
    return ids.find(start(shard), start(shard + 1), id);
  }

  @Override
  public int[] findEach(int shard, byte[][] wanted) {
    return ids.findEach(start(shard), start(shard + 1), wanted);
  }

  /** Gallops: doubles its step until it is past the id. */
  @Override
  public int findAfter(int shard, byte[] id, int after) {
    int end = start(shard + 1);
    int below = after;
    int step = 1;
    for (; step < end - below; step *= 2) {
      int order = ids.compare(below + step, id);
      if (order >= 0) {
        return order == 0 ? below + step : ids.find(below + 1, below + step, id);
      }
      below += step;
    }
    return ids.find(below + 1, end, id);
  }

  @Override
  public long seal(int row) {
    return seals.get(row);
  }

  /** Whether it has the room that {@link RowsWriter} keeps for rows with revisions. */
  boolean isRoomy() {
    return seals.above().isRoomy() && marks != null && marks.hasRoomyEpochs();
  }

  /** The bytes that most rows take for their seal numbers. */
  int sealWidth() {
    return seals.above().width();
  }

  @Override
  public long newestSeal() {
    return header.newestSeal();
  }

  @Override
  public int mayHold(int shard, long[] idHashes, int[] maybe) {
    return stored == null
        ? RowTable.super.mayHold(shard, idHashes, maybe)
        : new IdFilter(idFilter.bytes(), idFilter.at(), start(shard), start(shard + 1))
            .ask(idHashes, maybe);
  }

  @Override
  public FixedBitSet mayPass(List<Filter> filters) {
    return new RowFilter.All(filters.stream().map(it -> RowFilter.of(it, spec)).toList())
        .mask(this);
  }

  @Override
  public boolean isDelete(int row) {
    return stored == null ? Objects.requireNonNull(json).length(row) == 0 : stored.isDelete(row);
  }

  @Override
  public byte[] json(int row) {
    if (json != null) {
      return json.get(row);
    }
    return isDelete(row) ? new byte[0] : fields(row).json();
  }

  @Override
  public RowFields fields(int row, RowParser parser) {
    return stored == null ? parser.stored(json(row)) : fields(row);
  }

  @Override
  public boolean hasMarks() {
    return marks != null;
  }

  @Override
  public RowMark mark(int row) {
    return marks == null ? RowMark.PLAIN : marks.mark(row);
  }

  @Override
  public byte[] steps(int row) {
    return marks == null ? RowTable.super.steps(row) : marks.steps(row, this::id);
  }

  @Override
  public ByteBuffer stepsInPlace(int row) {
    return marks == null ? RowTable.super.stepsInPlace(row) : marks.stepsInPlace(row, this::id);
  }

  @Override
  public long newestEditEpoch() {
    return marks == null ? 0 : marks.newestEditEpoch;
  }
}
