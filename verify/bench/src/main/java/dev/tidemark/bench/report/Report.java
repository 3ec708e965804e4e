package dev.tidemark.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.api.Json;
import dev.tidemark.bench.check.Audit;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Workload;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * All that one generator, or several together, measured.
 *
 * @param seconds how long the load was timed
 * @param healthy false if faults were injected, which waives the guards on search latency
 * @param freshness from when a batch was due until every entry answered with it
 * @param staleness for each search, how long the first write that its answer lacked had been due
 * @param saves from when a batch was due until it was acknowledged
 * @param freeing from a promotion until what it superseded was freed
 * @param lateness from when a search was due until the generator sent it
 * @param counts of events, by name, over the warm-up as well
 * @param figures what a drill measured, by name
 * @param findings the guards that cannot be worked out from the rest
 */
public record Report(
    int format,
    long seed,
    Workload workload,
    List<Part> parts,
    double seconds,
    boolean healthy,
    Timings searches,
    Timings freshness,
    Timings staleness,
    Timings saves,
    Timings freeing,
    Timings lateness,
    Audit audit,
    Resources resources,
    Map<String, Long> counts,
    Map<String, Double> figures,
    List<Guard> findings,
    Stages stages,
    Hotspots hotspots) {
  public static final int FORMAT = 1;
  public static final String BATCHES_OFFERED = "batches offered";
  public static final String BATCHES_SAVED = "batches saved";
  public static final String BATCHES_SERVED = "batches served";
  public static final String FILL_AFTER_LOADING = "memory in use after loading, %";
  public static final String STORE_WRITES = "store writes";

  /** How the name of that figure of a fault ends. */
  public static final String SLOWEST_SAVE = ": slowest save, ms";

  public static final String OLDEST_LOST_WRITE = ": age of the oldest lost write, ms";
  public static final String WRITES_BACK = ": from the command to the first save, s";

  public Report {
    staleness = Objects.requireNonNullElseGet(staleness, () -> new Stopwatch(0).timings());
    stages = Objects.requireNonNullElse(stages, Stages.NONE);
    hotspots = Objects.requireNonNullElse(hotspots, Hotspots.NONE);
  }

  /** The report of a machine that only watched its processes. */
  public static Report ofResources(
      long seed,
      Workload workload,
      Resources resources,
      Map<String, Long> counts,
      Map<String, Double> figures,
      List<Guard> findings) {
    Timings none = new Stopwatch(0).timings();
    return new Report(
        FORMAT,
        seed,
        workload,
        List.of(),
        workload.seconds(),
        true,
        none,
        none,
        none,
        none,
        none,
        none,
        Audit.NONE,
        resources,
        counts,
        figures,
        findings,
        Stages.NONE,
        Hotspots.NONE);
  }

  /** The same, with other resources. */
  public Report using(Resources other) {
    return new Report(
        format, seed, workload, parts, seconds, healthy, searches, freshness, staleness, saves,
        freeing, lateness, audit, other, counts, figures, findings, stages, hotspots);
  }

  public static Report read(Path file) {
    Report report = Json.REPLIES.readValue(file, Report.class);
    if (report.format != FORMAT) {
      throw new IllegalArgumentException(file + " is not a report of format " + FORMAT);
    }
    return report;
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public List<Guard> guards() {
    return Merge.lists(Guards.of(this), findings);
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public boolean passed() {
    return guards().stream().allMatch(Guard::passed);
  }

  /** The cost: right answers for each CPU-second of the system, or 0 if its CPU wasn't watched. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public double searchesPerCpuSecond() {
    double cpu = resources.systemCpuSeconds();
    return cpu == 0 ? 0 : Math.max(0, searches.all().finished() - audit.wrongAnswers()) / cpu;
  }

  public long count(String name) {
    return counts.getOrDefault(name, 0L);
  }

  /** This together with another generator's report of the same run. */
  public Report plus(Report other) {
    if (seed != other.seed || !workload.equals(other.workload)) {
      throw new IllegalArgumentException("the reports are of different seeds or workloads");
    }
    if (!Collections.disjoint(parts, other.parts)) {
      throw new IllegalArgumentException("a part is there twice: " + other.parts);
    }
    return new Report(
        FORMAT,
        seed,
        workload,
        Merge.lists(parts, other.parts),
        Math.max(seconds, other.seconds),
        healthy && other.healthy,
        searches.plus(other.searches),
        freshness.plus(other.freshness),
        staleness.plus(other.staleness),
        saves.plus(other.saves),
        freeing.plus(other.freeing),
        lateness.plus(other.lateness),
        audit.plus(other.audit),
        resources.plus(other.resources),
        Merge.maps(counts, other.counts, Long::sum),
        Merge.maps(figures, other.figures, Math::max),
        Merge.maps(byName(findings), byName(other.findings), (a, b) -> a.passed() ? b : a)
            .values()
            .stream()
            .toList(),
        stages.plus(other.stages),
        hotspots.plus(other.hotspots));
  }

  private static Map<String, Guard> byName(List<Guard> guards) {
    return guards.stream().collect(Collectors.toMap(Guard::name, guard -> guard));
  }
}
