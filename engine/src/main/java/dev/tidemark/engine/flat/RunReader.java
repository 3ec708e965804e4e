package dev.tidemark.engine.flat;

import dev.tidemark.engine.buffer.BufferedRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives each run of a write buffer one kind of reader of one field. It keeps them as
 * <em>pieces</em>, by the arrivals that they cover. A run that replaces others finds their pieces
 * and merges them, so a line is read only once for a field, and only if a search reads that field.
 */
abstract sealed class RunReader<T> permits RunColumn, RunTerms, RunVectors {
  /** A piece of so many bytes takes about a tenth of a millisecond to merge. */
  private static final int LARGE_BYTES = 256 << 10;

  /** A step's heap for each byte of the pieces and lines that it reads. */
  private static final int HEAP_PER_BYTE = 4;

  /** A row that a patch has moved is longer than its line, by an amount that is not known. */
  private static final int LEAST_LINE_BYTES = 512;

  /** {@code bytes} is the most heap that its reader takes. */
  record Piece<T>(RunOrder order, T reader, long bytes) {}

  /**
   * Each piece is kept by itself, so that only those that the lines cannot pay for go to the cache.
   */
  private record Listed(RunOrder order, BufferReaders.Key key) {}

  /** In order. No two meet. */
  private record Pieces(List<Listed> all) {}

  final BufferedRows buffer;
  final int place;
  private final BufferReaders readers;
  private final BufferReaders.Key key;

  RunReader(BufferedRows buffer, BufferReaders readers, BufferReaders.Key key) {
    this.buffer = buffer;
    this.readers = readers;
    this.key = key;
    place = key.place();
  }

  /** {@code known} are in order, and each has some of the arrivals. The others are read anew. */
  abstract Piece<T> make(RunOrder order, List<Piece<T>> known);

  /** The field's value as a row arrived with it. */
  final @Nullable Object read(int arrival) {
    return buffer.valueOf(buffer.arrivals().get(arrival), place);
  }

  /** The index of the piece that has an arrival, or -1. */
  static <T> int indexOf(int arrival, List<Piece<T>> pieces) {
    int index = pieces.size() - 1;
    while (index >= 0 && pieces.get(index).order.from > arrival) {
      index--;
    }
    return index >= 0 && arrival < pieces.get(index).order.to ? index : -1;
  }

  final T of(RunOrder order) {
    Piece<T> made = madeFor(order);
    if (made != null) {
      return made.reader;
    }
    List<Piece<T>> known = meeting(order);
    long lineBytes = readLongGaps(order, known);
    long bytes = lineBytes + known.stream().mapToLong(Piece::bytes).sum();
    if (bytes < LARGE_BYTES) {
      return step(order, known, bytes).reader;
    }
    BufferWork.needs(HEAP_PER_BYTE * bytes);
    return readers.inTurn(
        () ->
            Objects.requireNonNullElseGet(madeFor(order), () -> step(order, known, bytes)).reader);
  }

  /** Adds pieces until the lines that are in none are few. Returns the length of those. */
  private long readLongGaps(RunOrder order, List<Piece<T>> known) {
    long left = 0;
    long inGap = 0;
    for (int arrival = order.from, gap = arrival; arrival < order.to; ) {
      int index = indexOf(arrival, known);
      if (index >= 0) {
        arrival = known.get(index).order.to;
        gap = arrival;
        left += inGap;
        inGap = 0;
        continue;
      }
      inGap += Math.max(LEAST_LINE_BYTES, buffer.arrivals().get(arrival++).lineLength());
      if (inGap > BufferWork.STEP_BYTES) {
        int first = gap;
        known.add(step(new RunOrder(first, arrival, row -> first + row), List.of(), inGap));
        known.sort(Comparator.comparingInt(piece -> piece.order.from));
        gap = arrival;
        inGap = 0;
      }
    }
    return left + inGap;
  }

  private Piece<T> step(RunOrder order, List<Piece<T>> known, long bytes) {
    BufferWork.beginStep();
    BufferWork.needs(HEAP_PER_BYTE * bytes);
    Piece<T> piece = make(order, known);
    if (known.stream().allMatch(each -> order.contains(each.order))) {
      keep(piece);
    }
    return piece;
  }

  /** The piece of a run that has since been replaced is not kept beside the longer one. */
  private void keep(Piece<T> piece) {
    synchronized (readers) {
      var all = new ArrayList<Listed>();
      var replaced = new ArrayList<Listed>();
      for (Listed each : all()) {
        boolean meets = each.order.meets(piece.order);
        if (meets && !piece.order.contains(each.order) && find(each) != null) {
          return;
        }
        (meets ? replaced : all).add(each);
      }
      replaced.forEach(each -> readers.remove(each.key));
      var own = new BufferReaders.Key(new BufferReaders.Owner(), key.kind(), place);
      all.add(new Listed(piece.order, own));
      all.sort(Comparator.comparingInt(each -> each.order.from));
      long bytes = 64;
      for (Listed each : all) {
        bytes += 64 + each.order.bytes();
      }
      readers.keep(key, new Pieces(List.copyOf(all)), bytes);
      readers.keep(own, piece, 32 + piece.bytes);
    }
  }

  /** It has the lock so as not to miss the pieces that are just being replaced. */
  private List<Piece<T>> meeting(RunOrder order) {
    var found = new ArrayList<Piece<T>>(4);
    synchronized (readers) {
      for (Listed each : all()) {
        Piece<T> piece = each.order.meets(order) ? find(each) : null;
        if (piece != null) {
          found.add(piece);
        }
      }
    }
    return found;
  }

  @SuppressWarnings("ReferenceEquality") // A run has one order.
  private @Nullable Piece<T> madeFor(RunOrder order) {
    for (Listed each : all()) {
      if (each.order == order) {
        return find(each);
      }
    }
    return null;
  }

  @SuppressWarnings("unchecked") // A key's kind says what its readers are.
  private @Nullable Piece<T> find(Listed listed) {
    return readers.find(listed.key, Piece.class);
  }

  private List<Listed> all() {
    Pieces pieces = readers.find(key, Pieces.class);
    return pieces == null ? List.of() : pieces.all;
  }
}
