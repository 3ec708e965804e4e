package dev.tidemark.bench.run;

import dev.tidemark.bench.report.ClusterSample;
import dev.tidemark.bench.report.ProcessSample;
import dev.tidemark.bench.report.Resources;
import dev.tidemark.client.Admin;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/** Samples the processes each second, and the cluster's own account about as often. */
public final class Sampler {
  /** The list of collections is read less often as it grows, to keep its cost this low. */
  private static final int COLLECTIONS_PER_SECOND = 200;

  private final Schedule schedule;
  private final NavigableMap<Integer, Map<String, ProcessSample>> processes =
      new ConcurrentSkipListMap<>();
  private final NavigableMap<Integer, ClusterSample> cluster = new ConcurrentSkipListMap<>();
  private final NavigableMap<Integer, Double> stolen = new ConcurrentSkipListMap<>();

  public Sampler(Schedule schedule) {
    this.schedule = schedule;
  }

  public void watchProcesses(Supplier<List<Long>> pids) {
    var watch = new ProcessWatch();
    Clock.sleepUntil(schedule.origin());
    watch.sample(pids.get());
    var steal = new StealWatch();
    for (int second = 0; schedule.reachSecond(second + 1); second++) {
      processes.put(second, watch.sample(pids.get()));
      stolen.put(second, steal.sample());
    }
  }

  void watchCluster(Admin admin, int collections) {
    int step = Math.ceilDiv(collections, COLLECTIONS_PER_SECOND);
    for (int second = 0; schedule.reachSecond(second + 1); ) {
      try {
        cluster.put(second, ClusterSample.of(admin.nodes(), admin.collections()));
      } catch (TidemarkException e) {
        // The timeline has a gap where no coordinator answered.
      }
      second = Math.max(second + step, schedule.second());
    }
  }

  public Resources resources() {
    return new Resources(new TreeMap<>(processes), new TreeMap<>(cluster), new TreeMap<>(stolen));
  }
}
