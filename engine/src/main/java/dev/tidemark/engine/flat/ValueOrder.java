package dev.tidemark.engine.flat;

import org.jspecify.annotations.Nullable;

/**
 * The values of one {@link Column}, rising or falling. Each has a <em>rank</em>: a number that is
 * lower for a value that comes earlier. A value that the column lacks has the odd one between its
 * neighbours'.
 *
 * @param sign 1 if they rise, and otherwise -1
 */
record ValueOrder(Column column, int sign) {
  /** The rank of no value. */
  static final int MISSING = Integer.MAX_VALUE - 1;

  int rankOf(byte @Nullable [] value) {
    return value == null ? MISSING : sign * column.place(value);
  }

  int ofOrdinal(int ordinal) {
    return ordinal == Column.MISSING ? MISSING : sign * 2 * ordinal;
  }

  /**
   * The ordinal that comes at {@code step} of this order, counted from 0. The last is the missing.
   */
  int ordinalAt(int step) {
    int distinct = column.distinct();
    return step == distinct ? Column.MISSING : sign > 0 ? step + 1 : distinct - step;
  }

  /** The first step whose rank is at least {@code rank}. */
  int firstStep(int rank) {
    int distinct = column.distinct();
    long ordinal = Math.ceilDiv((long) rank, 2);
    return Math.clamp(sign > 0 ? ordinal - 1 : ordinal + distinct, 0, distinct);
  }

  /** How many rows are listed with a value whose rank is from {@code floor} to below another. */
  int rowsBetween(int floor, int ceiling) {
    return Math.abs(placeOfStep(firstStep(ceiling)) - placeOfStep(firstStep(floor)));
  }

  private int placeOfStep(int step) {
    return column.start(sign > 0 ? step + 1 : column.distinct() + 1 - step);
  }
}
