package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.planner.memory.Ledger;

/**
 * How short of memory a collection's fullest node is, and so what a rewrite must yield. The less
 * room is left, the more bytes are worth spending to gain one.
 *
 * @param bytesPerByteFreed a segment is due once this many times its waste is its length
 */
record Pressure(int bytesPerByteFreed) {
  static final Pressure NONE = new Pressure(5);
  private static final int AT_THE_LINE = 32;

  static final Pressure TIGHT = new Pressure(AT_THE_LINE);

  /**
   * Beside cramped tails the price rises this much earlier, to just short of tight. Waste would
   * otherwise settle where they have no room, and are flushed every few writes.
   */
  private static final int STEPS_FOR_TAILS = 2;

  /** Writes are being refused, so any waste but a trace is worth it. */
  static final Pressure DEMAND = new Pressure(Integer.MAX_VALUE - 1);

  /**
   * Deletes are too. Those of small rows fill their room before they have hidden more than a trace
   * of any segment, so even that is worth it ({@code MemoryTest}).
   */
  static final Pressure LAST_RESORT = new Pressure(Integer.MAX_VALUE);

  /** The price halves with each step of room, so waste settles well short of the line. */
  static Pressure of(Ledger ledger) {
    if (ledger.refusesDeletes()) {
      return LAST_RESORT;
    }
    long room = ledger.room(Ledger.Line.ROWS, 0);
    int steps = (int) Math.min(room / Math.max(1, ledger.step()), Integer.SIZE - 1);
    if (room <= 0 || ledger.isInDemand()) {
      return DEMAND;
    }
    int price = AT_THE_LINE >> steps;
    if (steps > 0 && ledger.hasCrampedTails()) {
      price = (AT_THE_LINE - 1) >> Math.max(0, steps - STEPS_FOR_TAILS);
    }
    return new Pressure(Math.max(NONE.bytesPerByteFreed, price));
  }

  Pressure or(Pressure other) {
    return other.bytesPerByteFreed > bytesPerByteFreed ? other : this;
  }

  /** Whether the node is within a step of its line. */
  boolean isTight() {
    return bytesPerByteFreed >= AT_THE_LINE;
  }

  boolean isDemand() {
    return bytesPerByteFreed >= DEMAND.bytesPerByteFreed;
  }

  boolean isLastResort() {
    return equals(LAST_RESORT);
  }

  boolean isWorth(long bytesFreed, long bytesRead) {
    return bytesFreed > 0 && bytesFreed >= bytesRead / bytesPerByteFreed;
  }
}
