package dev.tidemark.coordinator.trace;

import dev.tidemark.model.status.RecentFreshness;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * How long each of the last minute's writes took. There may be millions, so they are kept in arrays
 * by second and collection, which the collector need not look into.
 */
final class RecentTotals {
  private static final long KEPT_MICROS = TimeUnit.MINUTES.toMicros(1);
  private static final long SECOND_MICROS = TimeUnit.SECONDS.toMicros(1);

  private record Second(long beganAt, Map<String, Totals> collections) {}

  private static final class Totals {
    double[] ms = new double[1];
    int size;

    void add(double total) {
      if (size == ms.length) {
        ms = Arrays.copyOf(ms, 2 * size);
      }
      ms[size++] = total;
    }
  }

  private final Deque<Second> seconds = new ArrayDeque<>();

  void add(String collection, double ms, long now) {
    if (seconds.isEmpty() || now - seconds.getLast().beganAt() >= SECOND_MICROS) {
      seconds.add(new Second(now, new HashMap<>()));
    }
    seconds.getLast().collections().computeIfAbsent(collection, _ -> new Totals()).add(ms);
  }

  void expire(long now) {
    while (!seconds.isEmpty() && now - seconds.getFirst().beganAt() > KEPT_MICROS) {
      seconds.removeFirst();
    }
  }

  RecentFreshness of(String collection) {
    return freshness(
        seconds.stream().flatMap(its -> Stream.ofNullable(its.collections().get(collection))));
  }

  LastMinute ofAll() {
    var each = new HashMap<String, RecentFreshness>();
    for (Second second : seconds) {
      second.collections().keySet().forEach(name -> each.computeIfAbsent(name, this::of));
    }
    return new LastMinute(
        freshness(seconds.stream().flatMap(its -> its.collections().values().stream())), each);
  }

  private static RecentFreshness freshness(Stream<Totals> totals) {
    double[] ms = totals.flatMapToDouble(its -> Arrays.stream(its.ms, 0, its.size)).toArray();
    Arrays.sort(ms);
    return ms.length == 0
        ? RecentFreshness.NONE
        : new RecentFreshness(
            ms.length,
            ms[Math.ceilDiv(ms.length, 2) - 1],
            ms[(int) Math.ceilDiv(99L * ms.length, 100) - 1],
            ms[ms.length - 1]);
  }
}
