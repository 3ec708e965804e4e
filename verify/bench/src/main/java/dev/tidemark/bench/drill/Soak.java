package dev.tidemark.bench.drill;

import dev.tidemark.bench.report.ClusterSample;
import dev.tidemark.bench.report.ProcessSample;
import dev.tidemark.bench.report.Summary;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.Heaps;
import dev.tidemark.bench.run.ProcessWatch;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Tally;
import dev.tidemark.bench.run.Trends;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Plain load for a long time, with everything that could creep sampled every {@code sampleSeconds}.
 * Its {@link Trends} may rise to {@code growth} times their size.
 *
 * <p>A heap is measured by collecting it, which would hide garbage that piles up. So every third
 * process of each role is left alone. Such a coordinator's or worker's heap must stay flat with its
 * garbage, and all nodes must keep to their allowance in every sample.
 */
record Soak(int sampleSeconds, double growth) implements Drill {
  /** What the manual says that a node needs beside its budget. */
  private static final long ALLOWANCE_BYTES = 300L << 20;

  /** Collecting pauses searches, so nodes' heaps are measured less often than the rest. */
  private static final int SAMPLES_PER_COLLECTION = 3;

  private static final double MIB = 0x1p20;

  @Override
  public void perform(Run run) {
    LocalCluster cluster = run.testbed().local();
    var trends = new Trends();
    long mostBeside = 0;
    long step = TimeUnit.SECONDS.toNanos(sampleSeconds);
    for (int turn = 0; run.schedule().reach(run.schedule().origin() + turn * step); turn++) {
      List<ProcessSample> nodes = cluster.nodes().stream().map(Soak::sample).toList();
      for (NodeStatus node : run.testbed().admin().nodes()) {
        mostBeside = Math.max(mostBeside, besideBudget(cluster, node));
      }
      trends.add("mappings", (double) sum(nodes, ProcessSample::mappings));
      sampleData(run, trends);
      sampleProcesses(cluster, trends);
      sampleHeaps(Role.COORDINATOR, cluster, trends);
      sampleHeaps(Role.WORKER, cluster, trends);
      if (turn % SAMPLES_PER_COLLECTION == 0) {
        sampleHeaps(Role.NODE, cluster, trends);
      }
    }
    Tally tally = run.tally();
    trends.conclude(tally, growth);
    tally.figure("most that a node used beside its budget, MiB", mostBeside / MIB);
    tally.require(
        "nodes keep to their allowance", mostBeside <= ALLOWANCE_BYTES, Summary.bytes(mostBeside));
  }

  private static void sampleData(Run run, Trends trends) {
    LocalCluster cluster = run.testbed().local();
    List<CollectionSummary> collections = run.testbed().admin().collections();
    trends.add("segments", (double) ClusterSample.of(List.of(), collections).segments());
    trends.add(
        "catalog, MiB",
        ProcessWatch.bytesIn(cluster.processes(Role.COORDINATOR).getFirst().dir()) / MIB);
    trends.add("store, MiB", ProcessWatch.bytesIn(cluster.dir().resolve("store")) / MIB);
    trends.add(
        "disk caches, MiB",
        sum(cluster.nodes(), node -> ProcessWatch.bytesIn(node.dir().resolve("cache"))) / MIB);
  }

  private static void sampleProcesses(LocalCluster cluster, Trends trends) {
    trends.add(
        "threads", (double) sum(cluster.processes(), each -> ProcessWatch.threads(each.pid())));
    trends.add(
        "open files",
        (double) sum(cluster.processes(), each -> ProcessWatch.openFiles(each.pid())));
  }

  /** Anonymous memory right after a collection shows what leaks outside the heap as well. */
  private static void sampleHeaps(Role role, LocalCluster cluster, Trends trends) {
    List<LocalProcess> all = cluster.processes(role);
    Map<Boolean, List<LocalProcess>> leftAlone =
        all.stream().collect(Collectors.partitioningBy(each -> all.indexOf(each) % 3 == 1));
    List<LocalProcess> collected = leftAlone.getOrDefault(false, List.of());
    trends.add(
        role.command() + " live heaps, MiB",
        sum(collected, each -> Heaps.liveBytes(each.pid())) / MIB);
    trends.add(
        role.command() + " anonymous memory, MiB",
        sum(collected, each -> sample(each).anonymousBytes()) / MIB);
    if (role != Role.NODE) {
      trends.add(
          role.command() + " heaps left alone, MiB",
          sum(leftAlone.getOrDefault(true, List.of()), each -> Heaps.usedBytes(each.pid())) / MIB);
    }
  }

  private static ProcessSample sample(LocalProcess process) {
    return new ProcessWatch().sample(ProcessHandle.of(process.pid()).orElseThrow());
  }

  /** The budget pays for the data, and for each object's share of the heap. */
  private static long besideBudget(LocalCluster cluster, NodeStatus node) {
    ProcessSample used = sample(cluster.process(node.id()));
    return used.anonymousBytes() - Math.max(0, node.memory().residentBytes() - used.mappedBytes());
  }

  private static <T> long sum(List<T> items, ToLongFunction<T> figure) {
    return items.stream().mapToLong(figure).sum();
  }
}
