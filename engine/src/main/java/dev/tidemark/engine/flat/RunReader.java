package dev.tidemark.engine.flat;

import dev.tidemark.engine.buffer.BufferedRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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

  /** In order. No two meet. */
  private record Pieces<T>(List<Piece<T>> all) {}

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

  @SuppressWarnings("ReferenceEquality") // A run has one order.
  final T of(RunOrder order) {
    List<Piece<T>> known = meeting(order);
    if (known.size() == 1 && known.getFirst().order == order) {
      return known.getFirst().reader;
    }
    long lineBytes = readLongGaps(order, known);
    long bytes = lineBytes + known.stream().mapToLong(Piece::bytes).sum();
    if (bytes < LARGE_BYTES) {
      return step(order, known, bytes).reader;
    }
    BufferWork.needs(HEAP_PER_BYTE * bytes);
    return readers.inTurn(
        () -> {
          List<Piece<T>> now = meeting(order);
          boolean made = now.size() == 1 && now.getFirst().order == order;
          return (made ? now.getFirst() : step(order, known, bytes)).reader;
        });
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
      var all = new ArrayList<Piece<T>>();
      long bytes = 64;
      for (Piece<T> each : all()) {
        if (!each.order.meets(piece.order)) {
          all.add(each);
        } else if (!piece.order.contains(each.order)) {
          return;
        }
      }
      all.add(piece);
      all.sort(Comparator.comparingInt(each -> each.order.from));
      for (Piece<T> each : all) {
        bytes += 32 + each.bytes + each.order.bytes();
      }
      readers.keep(key, new Pieces<>(List.copyOf(all)), bytes);
    }
  }

  private List<Piece<T>> meeting(RunOrder order) {
    var found = new ArrayList<Piece<T>>(4);
    for (Piece<T> each : all()) {
      if (each.order.meets(order)) {
        found.add(each);
      }
    }
    return found;
  }

  @SuppressWarnings("unchecked") // A key's kind says what its readers are.
  private List<Piece<T>> all() {
    Pieces<T> pieces = readers.find(key, Pieces.class);
    return pieces == null ? List.of() : pieces.all;
  }
}
