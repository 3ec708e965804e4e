package dev.tidemark.bench.report;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What the system used, by second from the end of the warm-up.
 *
 * @param processes by role. The load generator has the role {@link #GENERATOR}.
 * @param stolen the share of CPU time that the host took away, on the machine that lost most
 */
public record Resources(
    NavigableMap<Integer, Map<String, ProcessSample>> processes,
    NavigableMap<Integer, ClusterSample> cluster,
    NavigableMap<Integer, Double> stolen) {
  public static final String GENERATOR = "generator";

  public Resources {
    stolen = Objects.requireNonNullElseGet(stolen, TreeMap::new);
  }

  /** From second {@code from} up to, but without, {@code to}. */
  public Resources between(int from, int to) {
    return new Resources(
        processes.subMap(from, true, to, false),
        cluster.subMap(from, true, to, false),
        stolen.subMap(from, true, to, false));
  }

  public Map<String, Double> cpuSecondsByRole() {
    var byRole = new TreeMap<String, Double>();
    for (Map<String, ProcessSample> second : processes.values()) {
      second.forEach((role, sample) -> byRole.merge(role, sample.cpuSeconds(), Double::sum));
    }
    return byRole;
  }

  /** Of every process but the generators, or 0 if none was watched. */
  public double systemCpuSeconds() {
    return cpuSecondsByRole().entrySet().stream()
        .filter(role -> !role.getKey().equals(GENERATOR))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  public long peakOfRole(String role, ToLongFunction<ProcessSample> figure) {
    return processes.values().stream()
        .flatMap(second -> Stream.ofNullable(second.get(role)))
        .mapToLong(figure)
        .max()
        .orElse(0);
  }

  public double peak(ToDoubleFunction<ClusterSample> figure) {
    return cluster.values().stream().mapToDouble(figure).max().orElse(0);
  }

  /** The mean over one quarter of the run, numbered from 1. */
  public double meanInQuarter(int quarter, ToDoubleFunction<ClusterSample> figure) {
    List<ClusterSample> all = List.copyOf(cluster.values());
    int from = (quarter - 1) * all.size() / 4;
    int to = Math.ceilDiv(quarter * all.size(), 4);
    return all.subList(from, to).stream().mapToDouble(figure).average().orElse(0);
  }

  Resources plus(Resources other) {
    return new Resources(
        Merge.maps(processes, other.processes, (a, b) -> Merge.maps(a, b, ProcessSample::plus)),
        Merge.maps(cluster, other.cluster, (first, _) -> first),
        Merge.maps(stolen, other.stolen, Math::max));
  }
}
