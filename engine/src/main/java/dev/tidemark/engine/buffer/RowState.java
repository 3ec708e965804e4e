package dev.tidemark.engine.buffer;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one id had come to after one line. It never changes once it is listed. It holds neither a
 * value nor the id, which stay in the line, so every state has the same size.
 *
 * <p>A row's <em>home</em> is where searches find it: a segment of the base, or a place among the
 * {@link BufferedRows#arrivals}.
 */
public final class RowState {
  /** The {@link #arrival} of a row whose home is in the base, and of one that does not exist. */
  static final int NO_ARRIVAL = -1;

  /** What a line did. */
  enum Effect {
    /** It changed only how long the row's revision counts. */
    IGNORED,
    DELETED,

    /** The line is all of the row. */
    WRITTEN,

    /** It changed some fields, and left the row in its home. */
    PATCHED,

    /** It changed a vector, or a text that its home could not take, so the row has a new home. */
    MOVED
  }

  private static final List<Effect> EFFECTS = List.of(Effect.values());

  /** A line, among the bytes that it came in. */
  @SuppressWarnings("ArrayRecordComponent")
  record Line(long change, int shard, byte[] among, int start, Row parsed) {}

  /** The {@link BufferBase#find number} of the id's live row in the base, or a negative hash. */
  final int key;

  final long change;
  final @Nullable RowState previous;

  /** A settled one, or null while the id has the mark that it has in the base. */
  final @Nullable RowMark mark;

  /** Its home's index among the arrivals. */
  final int arrival;

  /** How many patches a reader must go through, back to a whole row or a summary. */
  final short depth;

  /** Spares readers the patches before it. The writer sets it before anyone else sees the state. */
  StateFields.@Nullable Summary summary;

  /** A bit for each field that its line names. Those that are eight places apart share one. */
  private final byte named;

  private final byte effect;
  private final byte[] lines;
  private final int start;

  /** {@code arrivals} is how many there have been. */
  RowState(
      int key,
      @Nullable RowState previous,
      Line line,
      Effect effect,
      @Nullable RowMark mark,
      long named,
      int arrivals) {
    this.key = key;
    this.previous = previous;
    this.effect = (byte) EFFECTS.indexOf(effect);
    this.mark = mark;
    long halved = named | named >>> Integer.SIZE;
    halved |= halved >>> Short.SIZE;
    this.named = (byte) (halved | halved >>> Byte.SIZE);
    change = line.change;
    lines = line.among;
    start = line.start;
    arrival =
        switch (effect) {
          case WRITTEN, MOVED -> arrivals;
          case IGNORED, PATCHED -> previous == null ? NO_ARRIVAL : previous.arrival;
          case DELETED -> NO_ARRIVAL;
        };
    int earlier = previous == null || previous.summary != null ? 0 : previous.depth;
    depth = (short) (isPatch() ? earlier + 1 : effect == Effect.IGNORED ? earlier : 0);
  }

  Effect effect() {
    return EFFECTS.get(effect);
  }

  /** The number of its write. */
  public long change() {
    return change;
  }

  /** False if its line surely neither sets nor removes a field. */
  public boolean mayName(int place) {
    return (named >>> (place % Byte.SIZE) & 1) != 0;
  }

  /** Whether the row left the home that it had before this line. */
  public boolean leavesHome() {
    return effect() != Effect.IGNORED && effect() != Effect.PATCHED;
  }

  /** That home: the number of a row in the base, or else an index among the arrivals. */
  public int formerHome() {
    return previous == null || previous.arrival == NO_ARRIVAL ? key : previous.arrival;
  }

  boolean wasInBase() {
    return previous == null || previous.arrival == NO_ARRIVAL;
  }

  boolean isPatch() {
    return effect() == Effect.PATCHED || effect() == Effect.MOVED;
  }

  boolean arrives() {
    return effect() == Effect.WRITTEN || effect() == Effect.MOVED;
  }

  boolean exists() {
    if (effect() != Effect.IGNORED) {
      return effect() != Effect.DELETED;
    }
    return previous == null ? key >= 0 : previous.exists();
  }

  /** It or the last before it that a length includes, if any is. */
  @Nullable RowState at(long length) {
    RowState state = this;
    while (state != null && state.change > length) {
      state = state.previous;
    }
    return state;
  }

  Row parse(RowParser parser) {
    return parser.storedLineAt(lines, start);
  }

  String id(RowParser parser) {
    return parser.storedId(lines, start);
  }

  /** What its own line gives a field. */
  @Nullable Object value(int place, RowParser parser) {
    return parser.storedValue(lines, start, place);
  }

  public int lineLength() {
    return RowParser.endOfLine(lines, start) - start;
  }
}
