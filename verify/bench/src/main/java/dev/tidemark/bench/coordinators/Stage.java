package dev.tidemark.bench.coordinators;

import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.workload.Dataset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What all the stand-ins of a run share. Thread-safe. */
final class Stage {
  private static final int FAULTS_KEPT = 10;

  final Segments segments = new Segments();
  final LongAdder flushes = new LongAdder();
  final LongAdder failedJobs = new LongAdder();

  private final Map<String, Shop> shops = new ConcurrentHashMap<>();
  private final Collection<String> faults = ConcurrentHashMap.newKeySet();
  private volatile Stopwatch freshness = new Stopwatch(System.nanoTime());

  void add(Dataset dataset, long shardRows) {
    String name = dataset.name();
    var writes = new SavedWrites(name, dataset.shards(), dataset.copies());
    var fresh = new Freshness(due -> freshness.finished(name, "", due));
    shops.put(name, new Shop(name, shardRows, writes, fresh));
  }

  /** Times the freshness of the writes that are due from then on. */
  Stopwatch timeFreshnessFrom(long nanos) {
    freshness = new Stopwatch(nanos);
    return freshness;
  }

  void neverFresh(String collection, long due) {
    freshness.neverFinished(collection, "", due);
  }

  Shop shop(String name) {
    return Objects.requireNonNull(shops.get(name));
  }

  Collection<Shop> shops() {
    return shops.values();
  }

  /** Records something that makes the run fail. */
  void fault(String what) {
    if (faults.size() < FAULTS_KEPT) {
      faults.add(what);
    }
  }

  List<String> faults() {
    return List.copyOf(faults);
  }
}
