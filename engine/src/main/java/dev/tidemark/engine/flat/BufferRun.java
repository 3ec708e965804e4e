package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.engine.buffer.RowState;
import dev.tidemark.engine.buffer.StateList;
import dev.tidemark.engine.values.FieldValues;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Some neighbours among a buffer's arrivals, with the readers of a segment. Its rows are numbered
 * as a segment's are, but one id may have several, of which at most one is live. Their values stay
 * in their lines, and each column or index is made when a search first reads it.
 */
final class BufferRun {
  private static final Comparator<RowState> ORDER =
      Comparator.comparingInt(RowState::shard).thenComparing(RowState::id, Arrays::compareUnsigned);

  private enum Reader {
    COLUMN,
    VECTORS,
    INDEX
  }

  private record Key(long run, Reader reader, int place) {}

  final BufferRuns.Span span;

  private final long id = PatchedSegment.newId();
  private final CollectionSpec spec;
  private final BufferedRows buffer;
  private final RowState[] byRow;

  /** The row of each of its arrivals. */
  private final int[] rowOf;

  private final ChangedSegment changed;
  private final Map<Key, Object> readers = new ConcurrentHashMap<>(2);

  /**
   * Whether it keeps its readers itself. Those of a row that a patch has moved here are as large as
   * the row, and what a buffer holds must follow from its lines. So they go to the {@link #cache}.
   */
  private final boolean keepsReaders;

  private final SearchCache cache;

  BufferRun(CollectionSpec spec, BufferedRows buffer, BufferRuns.Span span, SearchCache cache) {
    this.spec = spec;
    this.buffer = buffer;
    this.span = span;
    this.cache = cache;
    StateList arrivals = buffer.arrivals();
    List<Integer> inOrder =
        IntStream.range(span.from(), span.to())
            .boxed()
            .sorted(Comparator.comparing(arrivals::get, ORDER))
            .toList();
    byRow = new RowState[inOrder.size()];
    rowOf = new int[byRow.length];
    for (int row = 0; row < byRow.length; row++) {
      byRow[row] = arrivals.get(inOrder.get(row));
      rowOf[inOrder.get(row) - span.from()] = row;
    }
    keepsReaders = Arrays.stream(byRow).allMatch(RowState::isWhole);
    StateList changes = buffer.changesOfArrivals();
    int first = changes.countThrough(arrivals.get(span.from()).change() - 1);
    changed = new ChangedSegment(open(), new BitSet(0), buffer, changes, first, this::rowOfArrival);
  }

  private int rowOfArrival(int arrival) {
    return arrival >= span.from() && arrival < span.to()
        ? rowOf[arrival - span.from()]
        : ChangedSegment.ELSEWHERE;
  }

  private OpenSegment open() {
    var starts = new int[spec.shards() + 1];
    ShardSet shards = ShardSet.EMPTY;
    for (RowState state : byRow) {
      shards = starts[state.shard() + 1]++ == 0 ? shards.union(ShardSet.of(state.shard())) : shards;
    }
    for (int shard = 1; shard < starts.length; shard++) {
      starts[shard] += starts[shard - 1];
    }
    ByteBuffer ids =
        written(out -> Strings.write(out, Arrays.stream(byRow).map(RowState::id).toList()));
    // Searches know a segment by its piece, which names no more here than the ids.
    var described =
        new BuiltSegment(shards, byRow.length, 0, 0, false, List.of(), 0, null, ids, List.of());
    var segment =
        new Segment(
            id, 0, Segment.Origin.COMPACT, described.at(PatchedSegment.fileOf(spec, id), 0));
    return new OpenSegment(spec, Piece.whole(segment), new RowsObject(spec, starts, ids, this));
  }

  /** The rows that arrived after a length are dead at it. */
  ChangedSegment.AtLength at(long length) {
    ChangedSegment.AtLength all = changed.at(length);
    int arrived = buffer.arrivals().countThrough(length);
    if (arrived >= span.to()) {
      return all;
    }
    BitSet dead = changed.copy(all.dead());
    Arrays.stream(rowOf, arrived - span.from(), rowOf.length).forEach(dead::set);
    return new ChangedSegment.AtLength(all.segment(), dead);
  }

  /** A row's values as it arrived. */
  RowFields fields(int row) {
    return buffer.fieldsOf(byRow[row]);
  }

  Column column(int place) {
    return reader(
        new Key(id, Reader.COLUMN, place),
        Column.class,
        () ->
            written(
                out -> new ColumnWriter(new Origins(rows()), place, out.newSibling()).write(out)),
        bytes -> new Column(bytes.get(0), bytes, 1, byRow.length));
  }

  Vectors vectors(int place) {
    Field field = spec.fields().get(place);
    return reader(
        new Key(id, Reader.VECTORS, place),
        Vectors.class,
        () ->
            written(
                out -> {
                  out.writeInt(0); // A number is read as the four bytes that end with it.
                  Vectors.write(out, rows(), place, field);
                }),
        bytes -> new Vectors(bytes, Integer.BYTES, byRow.length, field));
  }

  /** That of a text or a vector, by the definition's settings, and without guides or a graph. */
  IndexObject index(int place) {
    return reader(
        new Key(id, Reader.INDEX, place),
        IndexObject.class,
        () -> {
          Field field = spec.fields().get(place);
          var settings = Objects.requireNonNull(spec.indexes().get(field.name()));
          var label = new IndexLabel(field, settings, 0, 0, byRow.length, false);
          return ByteBuffer.wrap(
              IndexObject.write(label, new FieldValues(place, rows()), true, IndexObject.FORMAT));
        },
        IndexObject::read);
  }

  /** That of a field by its place among the text fields. */
  TextIndex text(int number) {
    int place = -1;
    for (int left = number;
        left >= 0;
        left -= spec.fields().get(place).type() == FieldType.TEXT ? 1 : 0) {
      place++;
    }
    return (TextIndex) index(place);
  }

  private <T> T reader(
      Key key, Class<T> type, Supplier<ByteBuffer> write, Function<ByteBuffer, T> read) {
    T known = keepsReaders ? type.cast(readers.get(key)) : cache.find(key, type);
    if (known != null) {
      return known;
    }
    ByteBuffer bytes = write.get();
    T made = read.apply(bytes);
    if (keepsReaders) {
      readers.put(key, made);
    } else {
      cache.keep(key, made, bytes.capacity());
    }
    return made;
  }

  private List<SealedRow> rows() {
    return Arrays.stream(byRow).map(buffer::rowOf).toList();
  }

  private static ByteBuffer written(Consumer<SpillOutput> part) {
    SpillOutput out = Scratch.HEAP.newOutput();
    part.accept(out);
    out.writeLong(0); // The last string is read as whole words too.
    return out.finish();
  }
}
