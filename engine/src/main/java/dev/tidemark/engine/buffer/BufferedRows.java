package dev.tidemark.engine.buffer;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.buffer.RowState.Effect;
import dev.tidemark.engine.history.LayerSizes;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns each line of a tail into a {@link RowState}, by the rules of {@link RowHistory}, and lists
 * the states by the rows that they concern.
 *
 * <p>Nothing is changed in place but an id's latest state, which leads to its earlier ones. Every
 * state has its write's number, and {@link #length} rises only once a whole entry is in. So a
 * reader that keeps to a length needs no lock, and never sees part of a write ({@code
 * WriteBufferTest}).
 */
public final class BufferedRows {
  private static final RowMark UNREVISED = new RowMark(RowMark.Kind.SETTLED, Edit.NO_REVISION, 0);

  private final RowParser parser;
  private final ShardSet shards;
  private final BufferBase base;
  private final long baseLength;
  private final Map<BufferedId, BufferedId> ids = new ConcurrentHashMap<>();

  private final StateList arrivals = new StateList();
  private final StateList changesOfArrivals = new StateList();
  private final List<StateList> changesOfSegments;

  private final Tally tally = new Tally();

  private volatile long length;

  /** The last entry that the writer began. It is above {@link #length} if that one failed. */
  private long begun;

  /** Most states have the shape of the one before, and then share it. */
  private byte[] lastShape = {};

  public BufferedRows(CollectionSpec spec, ShardSet shards, BufferBase base) {
    this.shards = shards;
    this.base = base;
    parser = new RowParser(spec);
    baseLength = base.newestSeal();
    length = baseLength;
    begun = baseLength;
    changesOfSegments = Stream.generate(StateList::new).limit(base.size()).toList();
  }

  /** The number of the base's newest write. */
  public long baseLength() {
    return baseLength;
  }

  public long length() {
    return length;
  }

  public Tally tally() {
    return tally;
  }

  /** The states with which a row got a home in the buffer. */
  public StateList arrivals() {
    return arrivals;
  }

  /** The later states of those rows, up to the one with which each left that home. */
  public StateList changesOfArrivals() {
    return changesOfArrivals;
  }

  /** The same for the rows of one of the base's segments. */
  public StateList changesOf(int segment) {
    return changesOfSegments.get(segment);
  }

  /** The values of a state whose row exists. */
  public RowFields fieldsOf(RowState state) {
    return new StateFields(state, base, parser);
  }

  /** A state whose row exists, as a segment would be written from. */
  public SealedRow rowOf(RowState state) {
    return new SealedRow(
        state.id.shard,
        state.id.bytes,
        state.change,
        fieldsOf(state),
        state.mark,
        SealedRow.NOTHING);
  }

  /** About the length of its values. */
  public long bytesOf(RowState state) {
    return state.isWhole() ? state.lineLength() : RawBytes.of(rowOf(state));
  }

  /** An id's values at a length, or null unless it exists there and has had a line. */
  public @Nullable RowFields fieldsAt(byte[] id, long at) {
    BufferedId known = ids.get(BufferedId.keyOf(id));
    RowState state = known == null ? null : known.at(at);
    return state == null || state.shape == null ? null : fieldsOf(state);
  }

  /** What a change that leaves its row at home makes a field's values, or null if it keeps them. */
  public @Nullable List<?> patchOf(RowState change, int place) {
    if (change.has(place)) {
      return change.sets(place) ? RowFields.itemsOf(change.parse(parser).values().at(place)) : null;
    }
    boolean had =
        change.previous == null
            ? base.fieldsOf(change.id, parser).at(place) != null
            : change.previous.has(place);
    return had ? List.of() : null;
  }

  /** As {@link dev.tidemark.engine.WriteBuffer#append}. */
  public void append(TailEntry entry) {
    if (begun != length) {
      throw new IllegalStateException("the buffer has only part of write " + begun);
    }
    if (entry.change() <= length) {
      throw new IllegalArgumentException(
          "write %d is not after %d".formatted(entry.change(), length));
    }
    begun = entry.change();
    for (ShardLines lines : entry.lines()) {
      if (shards.contains(lines.shard())) {
        append(entry, lines);
      }
    }
    length = entry.change();
  }

  private void append(TailEntry entry, ShardLines lines) {
    // An id's lines share one history, which reads and sorts each value of a large row only once.
    var open = new HashMap<String, BufferBase.Found>(2);
    parser.storedLines(
        lines.bytes(),
        (row, start, end) -> {
          var step =
              new WriteStep(entry.change(), RowMark.of(row, entry.age()), row, SealedRow.NOTHING);
          carryOut(
              open.computeIfAbsent(row.id(), id -> find(lines.shard(), id)),
              step.limitedUnless(lines.unlimitedRows()),
              new RowState.Line(entry.change(), lines.bytes(), start, end, row));
        });
  }

  private BufferBase.Found find(int shard, String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    BufferedId known = ids.get(BufferedId.keyOf(bytes));
    RowState last = known == null ? null : known.latest;
    if (last == null) {
      BufferBase.Found found = base.find(shard, bytes, parser);
      ids.put(found.id(), found.id());
      return found;
    }
    RowFields fields = last.shape == null ? null : fieldsOf(last);
    return new BufferBase.Found(last.id, RowHistory.from(last.mark, fields, parser));
  }

  private void carryOut(BufferBase.Found found, WriteStep step, RowState.Line line) {
    BufferedId id = found.id();
    RowHistory history = found.history();
    boolean existed = history.exists();
    Effect effect =
        history.add(step, line.parsed()) ? effectOf(line.parsed(), existed) : Effect.IGNORED;
    var state = new RowState(id, line, effect, markOf(history), shapeOf(history), arrivals.size());
    if (existed && effect != Effect.IGNORED) {
      boolean wasInBase = state.previous == null || state.previous.arrival == RowState.NO_ARRIVAL;
      (wasInBase ? changesOf(id.segment) : changesOfArrivals).add(state);
    }
    if (state.arrives()) {
      arrivals.add(state);
    }
    if (effect == Effect.IGNORED) {
      tally.add(line.change(), id.shard, Tally.Event.IGNORED);
    } else if (existed != history.exists()) {
      tally.add(line.change(), id.shard, existed ? Tally.Event.DIED : Tally.Event.BORN);
    }
    id.latest = state;
  }

  private static Effect effectOf(Row line, boolean existed) {
    if (line.delete()) {
      return Effect.DELETED;
    }
    if (!line.edit().patch() || !existed) {
      return Effect.WRITTEN;
    }
    return LayerSizes.namesOnlyColumns(line) ? Effect.PATCHED : Effect.MOVED;
  }

  private static RowMark markOf(RowHistory history) {
    RowMark mark = history.settled(0);
    return mark.equals(UNREVISED) ? UNREVISED : mark;
  }

  private byte @Nullable [] shapeOf(RowHistory history) {
    RowFields fields = history.fields();
    if (fields == null) {
      return null;
    }
    byte[] shape = fields.shape();
    lastShape = Arrays.equals(shape, lastShape) ? lastShape : shape;
    return lastShape;
  }
}
