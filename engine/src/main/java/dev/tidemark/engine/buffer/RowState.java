package dev.tidemark.engine.buffer;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one id had come to after one line. It never changes. It holds no value, but says which line
 * has each, so its size does not depend on the row's.
 *
 * <p>A row's <em>home</em> is where its texts and vectors are indexed: a segment of the base, or a
 * place among the {@link BufferedRows#arrivals}. A column patch leaves a row in its home.
 */
public final class RowState {
  /** The {@link #arrival} of a row whose home is in the base, and of one that does not exist. */
  static final int NO_ARRIVAL = -1;

  /** What a line did. */
  enum Effect {
    IGNORED,
    DELETED,

    /** The line is all of the row. */
    WRITTEN,

    /** It changed only columns. */
    PATCHED,

    /** It changed a text or a vector, so the row has a new home. */
    MOVED
  }

  /** A line, among the bytes that it came in. */
  @SuppressWarnings("ArrayRecordComponent")
  record Line(long change, byte[] among, int start, int end, Row parsed) {}

  final BufferedId id;
  final long change;
  final @Nullable RowState previous;

  /** A settled one. */
  final RowMark mark;

  /** Null if the row does not exist. */
  final byte @Nullable [] shape;

  /** Its home's index among the arrivals. */
  final int arrival;

  private final Effect effect;
  private final byte[] lines;
  private final int start;
  private final int end;

  /**
   * For each field of the shape, the state whose line has its value, or null for the base's row.
   * There is no array if its own line has them all.
   */
  private final @Nullable RowState @Nullable [] sources;

  /** {@code arrivals} is how many there have been. */
  RowState(
      BufferedId id,
      Line line,
      Effect effect,
      RowMark mark,
      byte @Nullable [] shape,
      int arrivals) {
    this.id = id;
    this.effect = effect;
    this.mark = mark;
    this.shape = shape;
    change = line.change;
    lines = line.among;
    start = line.start;
    end = line.end;
    previous = id.latest;
    arrival =
        switch (effect) {
          case WRITTEN, MOVED -> arrivals;
          case IGNORED, PATCHED -> previous == null ? NO_ARRIVAL : previous.arrival;
          case DELETED -> NO_ARRIVAL;
        };
    sources = shape == null || effect == Effect.WRITTEN ? null : new RowState[shape.length];
    for (int at = 0; shape != null && sources != null && at < shape.length; at++) {
      int place = RowFields.placeOf(shape[at]);
      boolean named = effect != Effect.IGNORED && line.parsed.values().at(place) != null;
      sources[at] = named ? this : previous == null ? null : previous.sourceOf(place);
    }
  }

  /** In UTF-8. Nobody may change it. */
  public byte[] id() {
    return id.bytes;
  }

  public int shard() {
    return id.shard;
  }

  /** The number of its write. */
  public long change() {
    return change;
  }

  /** Whether the row left the home that it had before this line. */
  public boolean leavesHome() {
    return effect != Effect.IGNORED && effect != Effect.PATCHED;
  }

  /** That home: a row of the base's segment, or else an index among the arrivals. */
  public int formerHome() {
    return previous == null || previous.arrival == NO_ARRIVAL ? id.row : previous.arrival;
  }

  /** Whether its line is all of the row. */
  public boolean isWhole() {
    return effect == Effect.WRITTEN;
  }

  boolean arrives() {
    return effect == Effect.WRITTEN || effect == Effect.MOVED;
  }

  boolean has(int place) {
    return indexOf(place) >= 0;
  }

  /** Whether its own line gave the value of a field. */
  @SuppressWarnings("ReferenceEquality")
  boolean sets(int place) {
    return has(place) && sourceOf(place) == this;
  }

  /** Of a field that it {@link #has}. */
  @Nullable RowState sourceOf(int place) {
    return sources == null ? this : sources[indexOf(place)];
  }

  private int indexOf(int place) {
    int index = shape == null ? -1 : shape.length - 1;
    while (index >= 0 && RowFields.placeOf(Objects.requireNonNull(shape)[index]) != place) {
      index--;
    }
    return index;
  }

  Row parse(RowParser parser) {
    return parser.storedLine(lines, start, lineLength());
  }

  int lineLength() {
    return end - start;
  }
}
