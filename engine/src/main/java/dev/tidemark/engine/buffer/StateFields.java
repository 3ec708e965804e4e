package dev.tidemark.engine.buffer;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.buffer.RowState.Effect;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.model.Field;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of a state whose row exists, for one thread. It goes back through the row's last few
 * patches to a whole line, a {@link Summary} or the base, and parses each line at most once.
 */
public final class StateFields implements RowFields {
  /**
   * A row's shape after many patches, and where its values are.
   *
   * @param sources for each field of the shape, the state whose line has it, or null for the base
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Summary(byte[] shape, @Nullable RowState[] sources) {
    /** The most heap that it takes. */
    int bytes() {
      return 56 + (1 + Integer.BYTES) * shape.length;
    }
  }

  private final int key;
  private final BufferBase base;
  private final RowParser parser;

  /** The patches since {@link #start} and their lines, newest first. */
  private final List<RowState> patches;

  private final List<Row> lines;

  /** It has a whole line or a summary. It is null if the patches lie on the base's row. */
  private final @Nullable RowState start;

  /** The base's row is under null. */
  private final IdentityHashMap<@Nullable RowState, RowFields> bySource = new IdentityHashMap<>(2);

  private byte @Nullable [] shape;

  StateFields(RowState state, BufferBase base, RowParser parser) {
    this.base = base;
    this.parser = parser;
    key = state.key;
    patches = new ArrayList<>(state.depth);
    lines = new ArrayList<>(state.depth);
    RowState next = state;
    for (; next != null && next.summary == null && next.effect() != Effect.WRITTEN; ) {
      if (next.isPatch()) {
        patches.add(next);
        lines.add(next.parse(parser));
      }
      next = next.previous;
    }
    start = next;
  }

  @Override
  public List<Field> fields() {
    return parser.spec().fields();
  }

  @Override
  public byte[] shape() {
    if (shape == null) {
      Summary summary = start == null ? null : start.summary;
      byte[] first = summary == null ? read(start).shape() : summary.shape;
      shape = RowHistory.shapeAfter(first, lines.reversed(), fields());
    }
    return shape;
  }

  @Override
  public @Nullable Object at(int place) {
    if (indexOf(place, shape()) < 0) {
      return null;
    }
    int patch = lastPatchOf(place);
    return (patch >= 0 ? lines.get(patch).values() : read(sourceAtStart(place))).at(place);
  }

  /** Whether a field that it has is still as the base has it. */
  public boolean isFromBase(int place) {
    return sourceOf(place) == null;
  }

  Summary summary() {
    byte[] all = shape();
    @Nullable RowState[] sources = new RowState[all.length];
    for (int at = 0; at < all.length; at++) {
      sources[at] = sourceOf(RowFields.placeOf(all[at]));
    }
    return new Summary(all, sources);
  }

  private @Nullable RowState sourceOf(int place) {
    int patch = lastPatchOf(place);
    return patch >= 0 ? patches.get(patch) : sourceAtStart(place);
  }

  private int lastPatchOf(int place) {
    for (int at = 0; at < lines.size(); at++) {
      if (lines.get(at).values().at(place) != null) {
        return at;
      }
    }
    return -1;
  }

  private @Nullable RowState sourceAtStart(int place) {
    Summary summary = start == null ? null : start.summary;
    return summary == null ? start : summary.sources[indexOf(place, summary.shape)];
  }

  private RowFields read(@Nullable RowState source) {
    return bySource.computeIfAbsent(
        source, it -> it == null ? base.fieldsOf(key, parser) : it.parse(parser).values());
  }

  private static int indexOf(int place, byte[] shape) {
    int index = shape.length - 1;
    while (index >= 0 && RowFields.placeOf(shape[index]) != place) {
      index--;
    }
    return index;
  }
}
