package dev.tidemark.engine.flat;

import java.util.function.IntUnaryOperator;

/** Numbers the arrivals of a write buffer from one to below another, as the rows of a run. */
final class RunOrder {
  /** What {@link #rowOf} gives for an arrival that is not among them. */
  static final int ELSEWHERE = -1;

  static final int MOST_ROWS = Short.MAX_VALUE;

  final int from;
  final int to;

  /** Both count arrivals from the first. */
  private final short[] rows;

  private final short[] arrivals;

  RunOrder(int from, int to, IntUnaryOperator arrivalOfRow) {
    this.from = from;
    this.to = to;
    rows = new short[to - from];
    arrivals = new short[to - from];
    for (short row = 0; row < rows.length; row++) {
      arrivals[row] = (short) (arrivalOfRow.applyAsInt(row) - from);
      rows[arrivals[row]] = row;
    }
  }

  int size() {
    return rows.length;
  }

  int rowOf(int arrival) {
    return arrival >= from && arrival < to ? rows[arrival - from] : ELSEWHERE;
  }

  int arrivalOf(int row) {
    return from + arrivals[row];
  }

  boolean meets(RunOrder other) {
    return from < other.to && other.from < to;
  }

  boolean contains(RunOrder other) {
    return from <= other.from && other.to <= to;
  }

  long bytes() {
    return 64 + 2L * Short.BYTES * size();
  }
}
