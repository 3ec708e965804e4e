package dev.tidemark.bench.drill;

import dev.tidemark.bench.report.ClusterSample;
import dev.tidemark.bench.report.ProcessSample;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.ProcessWatch;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Tally;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.status.CollectionSummary;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Plain load for a long time, with everything that could creep sampled every {@code sampleSeconds}.
 * Logs, heaps and stores all grow and shrink in cycles, so each is judged by its lowest sample in a
 * quarter of the run: the last quarter's may be {@code growth} times the second's.
 */
record Soak(int sampleSeconds, double growth) implements Drill {
  private static final Pattern HEAP_USED =
      Pattern.compile("(?:total|committed) \\d+K, used (\\d+)K");

  @Override
  public void perform(Run run) {
    var series = new LinkedHashMap<String, List<Double>>();
    long step = TimeUnit.SECONDS.toNanos(sampleSeconds);
    for (long at = run.schedule().origin(); run.schedule().reach(at); at += step) {
      sample(run)
          .forEach(
              (name, value) -> series.computeIfAbsent(name, _ -> new ArrayList<>()).add(value));
    }
    series.forEach((name, samples) -> conclude(run.tally(), name, samples));
  }

  private static Map<String, Double> sample(Run run) {
    LocalCluster cluster = run.testbed().local();
    var sample = new LinkedHashMap<String, Double>();
    for (Role role : Role.values()) {
      double heap = cluster.processes(role).stream().mapToLong(Soak::heapBytes).sum();
      sample.put(role.command() + " heaps, MiB", heap / 0x1p20);
    }
    List<Long> nodes = cluster.nodes().stream().map(LocalProcess::pid).toList();
    ProcessSample mapped = new ProcessWatch().sample(nodes).get(Role.NODE.command());
    sample.put("mappings", mapped == null ? 0 : (double) mapped.mappings());
    sample.put(
        "catalog, MiB", bytesIn(cluster.processes(Role.COORDINATOR).getFirst().dir()) / 0x1p20);
    sample.put("store, MiB", bytesIn(cluster.dir().resolve("store")) / 0x1p20);
    List<CollectionSummary> collections = run.testbed().admin().collections();
    sample.put("segments", (double) ClusterSample.of(List.of(), collections).segments());
    return sample;
  }

  private void conclude(Tally tally, String name, List<Double> samples) {
    var lows = new double[4];
    for (int quarter = 0; quarter < lows.length; quarter++) {
      int from = quarter * samples.size() / 4;
      int to = Math.ceilDiv((quarter + 1) * samples.size(), 4);
      lows[quarter] = Collections.min(samples.subList(from, to));
      tally.figure("%s, lowest in quarter %d".formatted(name, quarter + 1), lows[quarter]);
    }
    tally.require(name + " stay flat", lows[3] <= growth * lows[1], Arrays.toString(lows));
  }

  private static long heapBytes(LocalProcess process) {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    try {
      Process asked =
          new ProcessBuilder(jcmd.toString(), "" + process.pid(), "GC.heap_info").start();
      String reply = new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return HEAP_USED
          .matcher(reply)
          .results()
          .mapToLong(m -> Long.parseLong(m.group(1)) << 10)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Unlike a walk with {@link Files}, this passes over what is deleted meanwhile. */
  private static long bytesIn(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Stream.of(children).mapToLong(child -> bytesIn(child.toPath())).sum();
  }
}
