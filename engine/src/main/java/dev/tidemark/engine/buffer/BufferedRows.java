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
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** Stands for a row that exists, before a line that reads none of its values. */
  private static final RowFields UNREAD = Row.deleteOf("").values();

  /** After each so many patches of a row, it gets a summary if they have paid for one. */
  private static final int PATCHES_PER_SUMMARY = 12;

  private final RowParser parser;
  private final ShardSet shards;
  private final BufferBase base;
  private final long baseLength;
  private final LatestStates latest = new LatestStates();
  private final Tally tally;

  private final StateList arrivals = new StateList();
  private final StateList changesOfArrivals = new StateList();
  private final List<StateList> changesOfSegments;

  private volatile long length;

  /** The last entry that the writer began. It is above {@link #length} if that one failed. */
  private long begun;

  /** What the lines so far have paid for readers. Only the writer changes it. */
  private volatile long paidBytes;

  public BufferedRows(CollectionSpec spec, ShardSet shards, BufferBase base) {
    this.shards = shards;
    this.base = base;
    parser = new RowParser(spec);
    tally = new Tally(spec.shards());
    baseLength = base.newestSeal();
    length = baseLength;
    begun = baseLength;
    changesOfSegments = Stream.generate(StateList::new).limit(base.size()).toList();
    paidBytes = BufferCharge.ofFirstReaders(spec);
  }

  public CollectionSpec spec() {
    return parser.spec();
  }

  /** The number of the base's newest write. */
  public long baseLength() {
    return baseLength;
  }

  public long length() {
    return length;
  }

  /** How much heap the {@link BufferCharge} leaves for readers. It only rises. */
  public long readersBytes() {
    return paidBytes;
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

  public byte[] idOf(RowState state) {
    return state.id(parser).getBytes(StandardCharsets.UTF_8);
  }

  /** The values of a state whose row exists. */
  public RowFields fieldsOf(RowState state) {
    return state.effect() == Effect.WRITTEN
        ? state.parse(parser).values()
        : new StateFields(state, base, parser);
  }

  /** One of them. */
  public @Nullable Object valueOf(RowState state, int place) {
    if (state.effect() != Effect.WRITTEN) {
      return fieldsOf(state).at(place);
    }
    return state.mayName(place) ? state.value(place, parser) : null;
  }

  /** The values of a row that is live in the base at a length, or null if it is unchanged. */
  public @Nullable RowFields fieldsOfStored(int number, long at) {
    RowState last = latest.find(number, _ -> true);
    RowState state = last == null ? null : last.at(at);
    return state == null ? null : fieldsOf(state);
  }

  /** The values of an arrival that is live at a length. */
  public RowFields fieldsOfArrival(int index, long at) {
    RowState last = latest.find(arrivals.get(index).key, it -> isIn(it.at(at), index));
    return fieldsOf(Objects.requireNonNull(Objects.requireNonNull(last).at(at)));
  }

  private static boolean isIn(@Nullable RowState state, int arrival) {
    return state != null && state.arrival == arrival;
  }

  /** The values that a patch gives a field, or null if it does not name that. */
  public @Nullable List<?> patchOf(RowState patch, int place) {
    Object value = patch.value(place, parser);
    String name = parser.spec().fields().get(place).name();
    boolean removed = value == null && patch.parse(parser).edit().removed().contains(name);
    return value != null || removed ? RowFields.itemsOf(value) : null;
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

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes it.
  private void append(TailEntry entry, ShardLines lines) {
    // An id's lines share one history, which reads and sorts each value of a large row only once.
    var reading = new HashMap<String, RowHistory>(0);
    parser.storedLines(
        lines.bytes(),
        (row, start, _) -> {
          var step =
              new WriteStep(entry.change(), RowMark.of(row, entry.age()), row, SealedRow.NOTHING);
          carryOut(
              step.limitedUnless(lines.unlimitedRows()),
              new RowState.Line(entry.change(), lines.shard(), lines.bytes(), start, row),
              reading);
          paidBytes += BufferCharge.ofReaders(row);
        });
  }

  private void carryOut(WriteStep step, RowState.Line line, Map<String, RowHistory> reading) {
    Row row = line.parsed();
    byte[] id = row.id().getBytes(StandardCharsets.UTF_8);
    int stored = base.find(line.shard(), id);
    int key = stored == BufferBase.ABSENT ? LatestStates.keyOfNew(id) : stored;
    RowState last = latest.find(key, it -> key >= 0 || it.id(parser).equals(row.id()));
    boolean existed = last == null ? key >= 0 : last.exists();

    RowHistory history = reading.get(row.id());
    if (history == null) {
      boolean readsValues = !row.edit().condition().isEmpty() || step.bound().limits();
      RowFields values =
          !existed
              ? null
              : !readsValues ? UNREAD : last == null ? base.fieldsOf(key, parser) : fieldsOf(last);
      boolean readsMark =
          readsValues || !row.edit().needsRow() || row.edit().revision() != Edit.NO_REVISION;
      history =
          RowHistory.from(readsMark ? markOf(last, line.shard(), id) : UNREVISED, values, parser);
      if (readsValues) {
        reading.put(row.id(), history);
      }
    }
    RowMark before = history.settled(0);
    Effect effect = history.add(step, row) ? effectOf(row, existed, key, last) : Effect.IGNORED;
    RowMark after = history.settled(0);

    if (effect == Effect.IGNORED) {
      tally.add(line.change(), line.shard(), Tally.Event.IGNORED);
    } else if (existed != history.exists()) {
      tally.add(line.change(), line.shard(), existed ? Tally.Event.DIED : Tally.Event.BORN);
    }
    if (effect != Effect.IGNORED || !after.equals(before)) {
      RowMark mark = !after.equals(before) ? after : last == null ? null : last.mark;
      long named = namedBy(row);
      list(new RowState(key, last, line, effect, mark, named, arrivals.size()), named, existed);
    }
  }

  private RowMark markOf(@Nullable RowState last, int shard, byte[] id) {
    return last == null || last.mark == null ? base.markOf(shard, id, parser) : last.mark;
  }

  private Effect effectOf(Row line, boolean existed, int key, @Nullable RowState last) {
    if (line.delete()) {
      return Effect.DELETED;
    }
    if (!line.edit().patch() || !existed) {
      return Effect.WRITTEN;
    }
    boolean inBase = last == null || last.arrival == RowState.NO_ARRIVAL;
    boolean stays =
        LayerSizes.namesOnlyColumns(line)
            || (!LayerSizes.namesVector(line) && (!inBase || base.takesTextLayers(key)));
    return stays ? Effect.PATCHED : Effect.MOVED;
  }

  /** As {@link StateList#add} takes them. */
  private long namedBy(Row line) {
    long named = 0;
    for (byte each : line.values().shape()) {
      named |= 1L << RowFields.placeOf(each);
    }
    List<Field> fields = parser.spec().fields();
    for (int place = 0; !line.edit().removed().isEmpty() && place < fields.size(); place++) {
      named |= line.edit().removed().contains(fields.get(place).name()) ? 1L << place : 0;
    }
    return named;
  }

  private void list(RowState state, long named, boolean existed) {
    if (state.isPatch() && state.depth % PATCHES_PER_SUMMARY == 0) {
      StateFields.Summary summary = new StateFields(state, base, parser).summary();
      state.summary = summary.bytes() <= BufferCharge.SUMMARY_BYTES * state.depth ? summary : null;
    }
    if (existed && state.effect() != Effect.IGNORED) {
      (state.wasInBase() ? changesOf(base.segmentOf(state.key)) : changesOfArrivals)
          .add(state, named);
    }
    if (state.arrives()) {
      arrivals.add(state, named);
    }
    latest.put(state);
  }
}
