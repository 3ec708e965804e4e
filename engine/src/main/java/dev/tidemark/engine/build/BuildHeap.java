package dev.tidemark.engine.build;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.values.DerivedRow;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.FieldType;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Adds up the heap that it takes to build some rows into one segment. Neither their stored length
 * nor their sent length says that: a keyword that rows share is kept once, and text whose words all
 * differ takes some fifty times its length while it is indexed.
 *
 * <p>The builds that are weighed here take turns in a quarter of the process's heap.
 */
public final class BuildHeap {
  public static final long SHARE =
      Math.min(Runtime.getRuntime().maxMemory() / 4, Integer.MAX_VALUE);

  /** A lighter build takes no turn, so that a small patch never waits for a large one. */
  private static final long LIGHT = SHARE / 32;

  private static final Semaphore FREE = new Semaphore((int) SHARE, true);

  private static final int PER_ROW = 256;

  /** For each value of a column: one that a row before has had, and any other. */
  private static final int PER_KNOWN_VALUE = 32;

  private static final int PER_NEW_VALUE = 128;

  /** For each byte of a new keyword, a vector or a step, which is copied and not analysed. */
  private static final int PER_COPIED_BYTE = 5;

  /** For each character of a text. */
  private static final int PER_KNOWN_WORD_CHAR = 10;

  private static final int PER_NEW_WORD_CHAR = 60;

  /** Parsed values wait on the heap before their turn, on several threads at once. */
  private static final int PER_HELD_BYTE = 8;

  private static final int HELD_BYTES_PER_VALUE = 48;

  private final long allowance;

  /** The place and hash of each keyword and word so far. */
  private final Set<Long> known = new HashSet<>();

  private long bytes;

  public BuildHeap(long allowance) {
    this.allowance = allowance;
  }

  public long bytes() {
    return bytes;
  }

  /**
   * Counts a row, unless that would pass the allowance. The caller then builds the rows before it,
   * and {@link #clear}s. A first row is always counted.
   */
  public boolean tryAdd(SealedRow row) {
    long more = PER_ROW + PER_COPIED_BYTE * ((long) row.id().length + row.steps().length);
    RowFields fields = row.fields();
    if (fields != null) {
      byte[] shape = fields.shape();
      for (int at = 0; at < shape.length; at++) {
        int place = RowFields.placeOf(shape[at]);
        Object value = Objects.requireNonNull(fields.at(place));
        List<?> items = value instanceof List<?> list ? list : List.of(value);
        for (Object item : items) {
          more += weigh(place, fields.fields().get(place).type(), item);
        }
        if (fields instanceof DerivedRow derived && derived.holds(at)) {
          long held = RawBytes.of(value) + (long) HELD_BYTES_PER_VALUE * items.size();
          more += PER_HELD_BYTE * held;
        }
      }
    }
    boolean fits = bytes == 0 || bytes + more <= allowance;
    bytes += fits ? more : 0;
    return fits;
  }

  public void clear() {
    known.clear();
    bytes = 0;
  }

  /** Waits for room to build the rows that were counted. One that needs more runs alone. */
  public <T> T inTurn(Supplier<T> build) {
    if (bytes <= LIGHT) {
      return build.get();
    }
    int turn = (int) Math.min(bytes, SHARE);
    FREE.acquireUninterruptibly(turn);
    try {
      return build.get();
    } finally {
      FREE.release(turn);
    }
  }

  private long weigh(int place, FieldType type, Object value) {
    return switch (type) {
      case TEXT -> weighText(place, (String) value);
      case KEYWORD ->
          isNew(place, value.hashCode())
              ? PER_NEW_VALUE + PER_COPIED_BYTE * RawBytes.of(value)
              : PER_KNOWN_VALUE;
      case LONG, DOUBLE, BOOLEAN ->
          isNew(place, value.hashCode()) ? PER_NEW_VALUE : PER_KNOWN_VALUE;
      case DATE -> 2 * PER_NEW_VALUE;
      case VECTOR -> PER_NEW_VALUE + PER_COPIED_BYTE * RawBytes.of(value);
    };
  }

  private long weighText(int place, String text) {
    long weight = 0;
    for (int from = 0, to; from <= text.length(); from = to + 1) {
      int space = text.indexOf(' ', from);
      to = space < 0 ? text.length() : space;
      boolean isNew = isNew(place, text.substring(from, to).hashCode());
      weight += (to - from + 1L) * (isNew ? PER_NEW_WORD_CHAR : PER_KNOWN_WORD_CHAR);
    }
    return weight;
  }

  private boolean isNew(int place, int hash) {
    return known.add((long) place << Integer.SIZE | Integer.toUnsignedLong(hash));
  }
}
