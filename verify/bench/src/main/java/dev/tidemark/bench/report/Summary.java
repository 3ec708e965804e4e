package dev.tidemark.bench.report;

import dev.tidemark.bench.check.Audit;
import dev.tidemark.bench.workload.Write;
import dev.tidemark.local.Role;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;

/** A report as a screen of text. */
public final class Summary {
  private static final String ROW = "%-14s %9s %8s %8s %8s %8s  %s";

  private final Report report;
  private final StringBuilder text = new StringBuilder();

  private Summary(Report report) {
    this.report = report;
  }

  public static String of(Report report) {
    var summary = new Summary(report);
    summary.timings();
    summary.resources();
    summary.verdict();
    return summary.text + (report.workload().prices() == null ? "" : new Headline(report).text());
  }

  public static String millis(double millis) {
    return Double.isInfinite(millis) ? "never" : (millis < 100 ? "%.1f" : "%.0f").formatted(millis);
  }

  public static String bytes(long bytes) {
    return bytes < 10L << 30 ? (bytes >> 20) + " MiB" : (bytes >> 30) + " GiB";
  }

  private void timings() {
    line(
        "%s, seed %d, parts %s, %.0f s, %.0f searches/s answered",
        report.workload().name(),
        report.seed(),
        report.parts(),
        report.seconds(),
        report.searches().all().finished() / report.seconds());
    line(ROW, "ms", "count", "p50", "p99", "p99.9", "max", "worst p99");
    withKinds("freshness", report.freshness());
    row("staleness", report.staleness());
    row("save", report.saves());
    withKinds("search", report.searches());
    row("freeing", report.freeing());
    row("sent late", report.lateness());
    Distribution seals = report.freshness().all();
    Distribution bulk = report.freshness().byKind().get(Write.Shape.BULK.label());
    if (bulk != null) {
      line(
          "freshness p99.5: %s ms, with %.2f%% bulk seals drawn",
          millis(seals.millisAt(99.5)), 100.0 * bulk.count() / seals.count());
    }
    text.append(report.stages().text()).append(report.hotspots().text());
  }

  private void withKinds(String name, Timings timings) {
    row(name, timings);
    if (timings.byKind().size() > 1) {
      timings.byKind().forEach((kind, each) -> row("  " + kind, each, ""));
    }
  }

  private void row(String name, Timings timings) {
    timings
        .worstSecond()
        .ifPresent(
            second ->
                row(
                    name,
                    timings.all(),
                    "%s in %s, %s in second %d"
                        .formatted(
                            millis(timings.worstCollectionP99Ms()),
                            timings.worstCollection(),
                            millis(second.getValue().p99Ms()),
                            second.getKey())));
  }

  private void row(String name, Distribution times, String worst) {
    line(
        ROW,
        name,
        times.count(),
        millis(times.p50Ms()),
        millis(times.p99Ms()),
        millis(times.p999Ms()),
        millis(times.maxMs()),
        worst);
  }

  private void resources() {
    if (report.searchesPerCpuSecond() > 0) {
      line("cost: %.0f searches per CPU-second", report.searchesPerCpuSecond());
    }
    if (report.workload().prices() == null) {
      text.append(use(report));
    }
  }

  /** The lines on cores and memory. */
  static String use(Report report) {
    var summary = new Summary(report);
    summary.cores();
    summary.memory();
    return summary.text.toString();
  }

  private void cores() {
    Resources resources = report.resources();
    var cores = new StringJoiner(", ");
    resources
        .cpuSecondsByRole()
        .forEach((role, cpu) -> cores.add("%s %.2f".formatted(role, cpu / report.seconds())));
    Collection<Double> stolen = resources.stolen().values();
    line(
        "cores: %s; the host took %.1f%%, and %.0f%% in the worst second",
        cores,
        100 * stolen.stream().mapToDouble(share -> share).average().orElse(0),
        100 * stolen.stream().reduce(0.0, Math::max));
  }

  private void memory() {
    Resources resources = report.resources();
    if (!resources.cluster().isEmpty()) {
      String node = Role.NODE.command();
      line(
          "memory: %.0f%% of %s a node; at most %.0f%% resident, %s mapped, %s RSS"
              + " (coordinator %s, worker %s); %.0f segments",
          100 * resources.meanInQuarter(4, ClusterSample::fill),
          bytes((long) resources.peak(ClusterSample::largestBudgetBytes)),
          100 * resources.peak(ClusterSample::fullestNode),
          bytes(resources.peakOfRole(node, ProcessSample::mostMappedBytes)),
          mostResident(Role.NODE),
          mostResident(Role.COORDINATOR),
          mostResident(Role.WORKER),
          resources.meanInQuarter(4, ClusterSample::segments));
    }
  }

  private String mostResident(Role role) {
    return bytes(report.resources().peakOfRole(role.command(), ProcessSample::mostResidentBytes));
  }

  private void verdict() {
    Audit audit = report.audit();
    line(
        "checked: %d answers, %d against every row (%d more skipped), %d wrong, recall %.3f of %d",
        audit.checked(),
        audit.scanned(),
        audit.scansSkipped(),
        audit.wrongAnswers(),
        audit.recall(),
        audit.recalls());
    audit.examples().forEach(example -> line("  %s", example));
    line("counts: %s", report.counts());
    report.figures().forEach((name, value) -> line("%s: %.2f", name, value));
    List<Guard> guards = report.guards();
    guards.stream()
        .filter(guard -> !guard.passed())
        .forEach(guard -> line("FAILED: %s (%s)", guard.name(), guard.seen()));
    line("%d of %d guards passed", guards.stream().filter(Guard::passed).count(), guards.size());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a further library.
  private void line(String format, Object... arguments) {
    text.append(format.formatted(arguments).stripTrailing()).append('\n');
  }
}
