package dev.tidemark.core.catalog.collection;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far the sources had come that a rollback or a publish has moved back. A reader would
 * otherwise take a record that was removed with its field for a bad one, and skip it for good
 * ({@code SourceHistoryTest}).
 *
 * @param known false once positions may have gone back without being noted here
 */
public record FurthestPositions(boolean known, Map<String, Long> positions) {
  public static final FurthestPositions UNKNOWN = new FurthestPositions(false, Map.of());

  /** Below feature level 2 a switch notes nothing. */
  public static FurthestPositions of(CollectionState state) {
    return state.furthest() != null
        ? state.furthest()
        : new FurthestPositions(state.newestSpec().edition() == 0, Map.of());
  }

  public FurthestPositions afterSwitch(Map<String, Long> from, Map<String, Long> to) {
    var ahead = new TreeMap<>(Sources.advance(positions, Sources.positions(from)));
    ahead.entrySet().removeIf(each -> each.getValue() <= to.getOrDefault(each.getKey(), 0L));
    return known && ahead.size() <= Sources.MAX
        ? new FurthestPositions(true, Collections.unmodifiableMap(ahead))
        : UNKNOWN;
  }
}
