package dev.tidemark.coordinator.trace;

import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.RecentFreshness;
import java.util.Comparator;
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

  /** Sorting a total takes a hundredth of this, so pollers cost a hundredth of a core. */
  private static final long MICROS_CACHED_PER_TOTAL = 20;

  private record Key(String collection, long change) {
    static Key of(Traced traced) {
      return new Key(traced.trace().collection(), traced.trace().change());
    }
  }

  private final SequencedMap<Key, Traced> latest = new LinkedHashMap<>();

  /** The same traces, by age and by their total. */
  private final SequencedMap<Key, Traced> slow = new LinkedHashMap<>();

  private final NavigableSet<Traced> slowestFirst =
      new TreeSet<>(
          Comparator.comparing(Traced::trace, ChangeTrace.SLOWEST_FIRST)
              .thenComparingLong(traced -> traced.trace().change())
              .thenComparing(traced -> traced.trace().collection()));

  private final RecentTotals totals = new RecentTotals();
  private LastMinute lastMinute = new LastMinute(RecentFreshness.NONE, Map.of());
  private long lastMinuteUntil = Long.MIN_VALUE;

  void add(Traced traced, long now) {
    Key key = Key.of(traced);
    latest.put(key, traced);
    if (latest.size() > MAX_KEPT) {
      latest.pollFirstEntry();
    }
    Optional.ofNullable(slow.remove(key)).ifPresent(slowestFirst::remove);
    if (slow.size() < MAX_KEPT
        || ChangeTrace.SLOWEST_FIRST.compare(traced.trace(), slowestFirst.last().trace()) < 0) {
      slow.put(key, traced);
      slowestFirst.add(traced);
    }
    if (slow.size() > MAX_KEPT) {
      slow.remove(Key.of(slowestFirst.removeLast()));
    }
    totals.add(key.collection(), traced.trace().totalMs(), now);
  }

  void expire(long now) {
    while (!slow.isEmpty() && now - slow.firstEntry().getValue().endedAt() > SLOW_KEPT_MICROS) {
      slowestFirst.remove(slow.pollFirstEntry().getValue());
    }
    totals.expire(now);
  }

  Optional<Traced> find(String collection, long change) {
    var key = new Key(collection, change);
    return Optional.ofNullable(latest.getOrDefault(key, slow.get(key)));
  }

  Stream<Traced> slowestFirst() {
    return slowestFirst.stream();
  }

  RecentFreshness freshnessOf(String collection) {
    return totals.of(collection);
  }

  LastMinute lastMinute(long now) {
    if (now >= lastMinuteUntil) {
      lastMinute = totals.ofAll();
      lastMinuteUntil = now + MICROS_CACHED_PER_TOTAL * lastMinute.all().seals();
    }
    return lastMinute;
  }
}
