package dev.tidemark.core.planner.barrier;

/** Gives out route ids: a serial number under the low bits of the term. */
public final class RouteIds {
  private static final int SERIAL_BITS = 41;

  private long last;

  public RouteIds(long term) {
    last = term << SERIAL_BITS >>> 1;
  }

  long next() {
    return ++last;
  }
}
