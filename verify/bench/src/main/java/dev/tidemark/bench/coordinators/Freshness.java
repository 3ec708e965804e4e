package dev.tidemark.bench.coordinators;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongConsumer;

/** Tells when each saved write of a collection has been offered to all its entries. Thread-safe. */
final class Freshness {
  private record Waiting(long change, long due) {}

  private final LongConsumer fresh;
  private final Map<String, Long> throughByEntry = new HashMap<>();
  private final Queue<Waiting> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::change));

  /** {@code fresh} is given the time at which such a write was due. */
  Freshness(LongConsumer fresh) {
    this.fresh = fresh;
  }

  synchronized void saved(long change, long due) {
    waiting.add(new Waiting(change, due));
    drain();
  }

  synchronized void offered(String entry, long through) {
    throughByEntry.merge(entry, through, Math::max);
    drain();
  }

  synchronized void withdrawn(String entry) {
    throughByEntry.remove(entry);
    drain();
  }

  /** When each write was due that some entry still lacks. */
  synchronized List<Long> stale() {
    return waiting.stream().map(Waiting::due).toList();
  }

  private void drain() {
    long floor = throughByEntry.isEmpty() ? 0 : Collections.min(throughByEntry.values());
    while (!waiting.isEmpty() && waiting.element().change() <= floor) {
      fresh.accept(waiting.remove().due());
    }
  }
}
