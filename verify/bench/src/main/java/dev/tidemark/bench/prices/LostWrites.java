package dev.tidemark.bench.prices;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The writes of one collection that a restore from the archive has lost. They are those between the
 * last change that it kept and its <i>base</i>, above which versions and changes resume. A {@link
 * RestoreCheck} sets both, while the collection's lane reads them.
 */
final class LostWrites {
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** By change number, for the writes that may be lost. */
  private final NavigableMap<Long, Long> acknowledgedAt = new ConcurrentSkipListMap<>();

  private volatile long base = UNKNOWN;
  private volatile long lastKept = UNKNOWN;

  /** A restore is coming, and only its numbers will reach {@code base}. */
  void expect(long base) {
    this.base = base;
  }

  void keptThrough(long change) {
    lastKept = change;
  }

  void acknowledged(long change) {
    if (isBeforeRestore(change)) {
      acknowledgedAt.put(change, System.nanoTime());
    }
  }

  /** Whether a restore may go back behind this version or change. */
  boolean isBeforeRestore(long number) {
    return base != UNKNOWN && number < base;
  }

  boolean isAfterRestore(long number) {
    return number >= base;
  }

  /** Whether it is known which writes this version lacks. */
  boolean areKnownAt(long version) {
    return !isAfterRestore(version) || lastKept != UNKNOWN;
  }

  boolean include(long change) {
    return lastKept < change && change < base;
  }

  /** The change itself, or the last one before it that was not lost. */
  long lastKeptUpTo(long change) {
    return include(change) ? lastKept : change;
  }

  /** When each was acknowledged, on {@link System#nanoTime}. */
  Collection<Long> times() {
    return acknowledgedAt.tailMap(lastKept, false).values();
  }
}
