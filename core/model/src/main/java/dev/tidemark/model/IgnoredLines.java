package dev.tidemark.model;

import java.util.HashMap;
import java.util.Map;

/**
 * How many lines a copy has ignored: for their revision, their condition, their size, or the lack
 * of a row.
 *
 * @param after it has counted those of the changes after this one
 * @param byShard leaves out the shards that have none
 */
public record IgnoredLines(long after, Map<Integer, Long> byShard) {
  public static final IgnoredLines NONE = new IgnoredLines(0, Map.of());

  public IgnoredLines plus(Map<Integer, Long> more) {
    if (more.isEmpty()) {
      return this;
    }
    var sum = new HashMap<>(byShard);
    more.forEach((shard, count) -> sum.merge(shard, count, Long::sum));
    return new IgnoredLines(after, Map.copyOf(sum));
  }
}
