package dev.tidemark.core.planner.state;

import dev.tidemark.model.IgnoredLines;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Makes one count of a collection's ignored lines from those of its copies. Copies of a shard
 * ignore the same lines, but begin to count at different changes. So each count is added to what
 * had been counted before it began, and the highest sum stands.
 */
public final class IgnoredLineCount {
  /** A beginning that is forgotten is worked out again from its next report. */
  private static final int MAX_BEGINNINGS = 128;

  private final Map<Integer, Long> byShard = new HashMap<>();

  /** For each change at which a copy began to count, what each shard had by then. */
  private final SequencedMap<Long, Map<Integer, Long>> before = new LinkedHashMap<>();

  public void reported(IgnoredLines ofCopy) {
    Map<Integer, Long> counted = ofCopy.byShard();
    if (byShard.isEmpty() && counted.isEmpty()) {
      return;
    }
    Map<Integer, Long> earlier = before.computeIfAbsent(ofCopy.after(), _ -> less(counted));
    counted.forEach(
        (shard, count) -> byShard.merge(shard, earlier.getOrDefault(shard, 0L) + count, Math::max));
    if (before.size() > MAX_BEGINNINGS) {
      before.pollFirstEntry();
    }
  }

  private Map<Integer, Long> less(Map<Integer, Long> counted) {
    var rest = new HashMap<>(byShard);
    rest.replaceAll((shard, all) -> Math.max(0, all - counted.getOrDefault(shard, 0L)));
    return rest;
  }

  /** To be called before any report. */
  public void continueFrom(IgnoredLineCount earlier) {
    byShard.putAll(earlier.byShard);
    before.putAll(earlier.before);
  }

  public long total() {
    return byShard.values().stream().mapToLong(Long::longValue).sum();
  }
}
