package dev.tidemark.coordinator.trace;

import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.RecentFreshness;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The finished traces: the latest, the slowest of the last hour, and the last minute's totals. */
final class Archive {
  /** Of each kind. A trace takes about 700 bytes. */
  static final int MAX_KEPT = 16_384;

  private static final long SLOW_KEPT_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final long RECENT_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** Sorting a total takes a hundredth of this, so pollers cost a hundredth of a core. */
  private static final long MICROS_CACHED_PER_TOTAL = 20;

  private record Key(String collection, long change) {
    static Key of(Traced traced) {
      return new Key(traced.trace().collection(), traced.trace().change());
    }
  }

  private record Total(String collection, long at, double ms) {}

  private final SequencedMap<Key, Traced> latest = new LinkedHashMap<>();

  /** The same traces, by age and by their total. */
  private final SequencedMap<Key, Traced> slow = new LinkedHashMap<>();

  private final NavigableSet<Traced> slowestFirst =
      new TreeSet<>(
          Comparator.comparing(Traced::trace, ChangeTrace.SLOWEST_FIRST)
              .thenComparingLong(traced -> traced.trace().change())
              .thenComparing(traced -> traced.trace().collection()));

  private final Deque<Total> totals = new ArrayDeque<>();
  private final Map<String, Deque<Total>> totalsByCollection = new HashMap<>();
  private LastMinute lastMinute = new LastMinute(RecentFreshness.NONE, Map.of());
  private long lastMinuteUntil = Long.MIN_VALUE;

  void add(Traced traced, long now) {
    Key key = Key.of(traced);
    latest.put(key, traced);
    if (latest.size() > MAX_KEPT) {
      latest.pollFirstEntry();
    }
    Optional.ofNullable(slow.put(key, traced)).ifPresent(slowestFirst::remove);
    slowestFirst.add(traced);
    if (slow.size() > MAX_KEPT) {
      slow.remove(Key.of(slowestFirst.removeLast()));
    }
    var total = new Total(key.collection(), now, traced.trace().totalMs());
    totals.add(total);
    totalsByCollection.computeIfAbsent(key.collection(), _ -> new ArrayDeque<>()).add(total);
  }

  void expire(long now) {
    while (!slow.isEmpty() && now - slow.firstEntry().getValue().endedAt() > SLOW_KEPT_MICROS) {
      slowestFirst.remove(slow.pollFirstEntry().getValue());
    }
    while (!totals.isEmpty() && now - totals.getFirst().at() > RECENT_MICROS) {
      totalsByCollection.computeIfPresent(
          totals.removeFirst().collection(),
          (_, its) -> {
            its.removeFirst();
            return its.isEmpty() ? null : its;
          });
    }
  }

  Optional<Traced> find(String collection, long change) {
    var key = new Key(collection, change);
    return Optional.ofNullable(latest.getOrDefault(key, slow.get(key)));
  }

  Stream<Traced> slowestFirst() {
    return slowestFirst.stream();
  }

  RecentFreshness freshnessOf(String collection) {
    Deque<Total> its = totalsByCollection.get(collection);
    return its == null ? RecentFreshness.NONE : freshness(its);
  }

  LastMinute lastMinute(long now) {
    if (now >= lastMinuteUntil) {
      var each = new HashMap<String, RecentFreshness>();
      totalsByCollection.forEach((collection, its) -> each.put(collection, freshness(its)));
      lastMinute =
          new LastMinute(totals.isEmpty() ? RecentFreshness.NONE : freshness(totals), each);
      lastMinuteUntil = now + MICROS_CACHED_PER_TOTAL * totals.size();
    }
    return lastMinute;
  }

  private static RecentFreshness freshness(Collection<Total> totals) {
    double[] ms = totals.stream().mapToDouble(Total::ms).sorted().toArray();
    return new RecentFreshness(
        ms.length,
        ms[Math.ceilDiv(ms.length, 2) - 1],
        ms[Math.ceilDiv(99 * ms.length, 100) - 1],
        ms[ms.length - 1]);
  }
}
