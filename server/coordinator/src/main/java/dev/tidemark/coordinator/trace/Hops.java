package dev.tidemark.coordinator.trace;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells the way there from a round trip, without comparing clocks. The way back is taken to be half
 * of the quickest round trip so far, so whatever else delayed one counts as part of the way there.
 */
final class Hops {
  private static final int MAX_LINKS = 100_000;

  private final Map<String, Long> quickest = new HashMap<>();

  /** {@code remainder} is a round trip less the time that the other side held it. */
  long oneWay(String link, long remainder) {
    if (quickest.size() >= MAX_LINKS) {
      quickest.clear();
    }
    long both = Math.max(0, remainder);
    return both - quickest.merge(link, both, Math::min) / 2;
  }
}
