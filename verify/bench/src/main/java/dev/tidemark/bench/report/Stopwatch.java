package dev.tidemark.bench.report;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.HdrHistogram.Histogram;

/** Collects {@link Timings}, each from when it was due. Thread-safe. */
public final class Stopwatch {
  private record Lap(String collection, String kind, int second, long micros) {}

  private final long originNanos;
  private final Queue<Lap> uncounted = new ConcurrentLinkedQueue<>();

  /** Guards the histograms. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Histogram all = Distribution.newHistogram();
  private final Map<String, Histogram> byCollection = new HashMap<>();
  private final Map<String, Histogram> byKind = new HashMap<>();
  private final Map<Integer, Histogram> bySecond = new HashMap<>();

  /** Ignores whatever was due before {@code originNanos}, which ends the warm-up. */
  public Stopwatch(long originNanos) {
    this.originNanos = originNanos;
  }

  /** Records something that has just finished. */
  public void finished(String collection, String kind, long dueNanos) {
    took(collection, kind, dueNanos, System.nanoTime() - dueNanos);
  }

  /** Records a time that was taken in another way. One below zero counts as zero. */
  public void took(String collection, String kind, long dueNanos, long nanos) {
    record(collection, kind, dueNanos, Math.max(0, nanos) / 1_000);
  }

  public void neverFinished(String collection, String kind, long dueNanos) {
    record(collection, kind, dueNanos, Distribution.NEVER_MICROS);
  }

  /** No caller waits for another, which on a busy machine may have lost its core with the lock. */
  private void record(String collection, String kind, long dueNanos, long micros) {
    if (dueNanos - originNanos < 0) {
      return;
    }
    int second = (int) TimeUnit.NANOSECONDS.toSeconds(dueNanos - originNanos);
    uncounted.add(new Lap(collection, kind, second, micros));
    if (lock.tryLock()) {
      try {
        count();
      } finally {
        lock.unlock();
      }
    }
  }

  private void count() {
    for (Lap lap; (lap = uncounted.poll()) != null; ) {
      all.recordValue(lap.micros);
      in(byCollection, lap.collection).recordValue(lap.micros);
      in(byKind, lap.kind).recordValue(lap.micros);
      in(bySecond, lap.second).recordValue(lap.micros);
    }
  }

  public Timings timings() {
    lock.lock();
    try {
      count();
      return counted();
    } finally {
      lock.unlock();
    }
  }

  private Timings counted() {
    String worst = "";
    double worstP99 = 0;
    for (Map.Entry<String, Histogram> collection : byCollection.entrySet()) {
      double p99 = Distribution.millisAt(collection.getValue(), 99);
      if (p99 >= worstP99) {
        worst = collection.getKey();
        worstP99 = p99;
      }
    }
    return new Timings(Distribution.of(all), worst, worstP99, frozen(byKind), frozen(bySecond));
  }

  private static <K> Histogram in(Map<K, Histogram> histograms, K key) {
    return histograms.computeIfAbsent(key, _ -> Distribution.newHistogram());
  }

  private static <K> NavigableMap<K, Distribution> frozen(Map<K, Histogram> histograms) {
    var frozen = new TreeMap<K, Distribution>();
    histograms.forEach((key, histogram) -> frozen.put(key, Distribution.of(histogram)));
    return frozen;
  }
}
