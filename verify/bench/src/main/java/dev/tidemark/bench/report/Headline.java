package dev.tidemark.bench.report;

import dev.tidemark.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The figures that decide a run of {@code prices}, in a few lines that are printed last. */
record Headline(Report report) {
  private static final int MOST_FAILURES_NAMED = 5;
  private static final List<String> FIGURES =
      List.of(
          Report.SLOWEST_SAVE,
          Report.OLDEST_LOST_WRITE,
          Report.WRITES_BACK,
          Report.FILL_AFTER_LOADING);

  String text() {
    Workload workload = report.workload();
    var lines = new ArrayList<String>();
    lines.add(
        "== %s, seed %d: %d nodes, %d collections, skew %s, %.0f%% patches, %d + %.0f s"
            .formatted(
                workload.name(),
                report.seed(),
                (int) report.resources().peak(ClusterSample::nodes),
                workload.data().collections(),
                workload.searches().collectionSkew(),
                100 * Objects.requireNonNull(workload.prices()).patchShare(),
                workload.warmupSeconds(),
                report.seconds()));
    lines.add("ms: p50 / p99 / max (the worst collection's p99)");
    lines.add(times("freshness", report.freshness()) + "; " + times("save", report.saves()));
    lines.add(times("staleness", report.staleness()) + "; " + times("search", report.searches()));
    lines.add("offered  saved/s  fresh p50    p99  stale p99  search p99  cores  us a write");
    List<Double> rates = workload.writeRates();
    for (int step = 0; step < rates.size(); step++) {
      int from = step * workload.stepSeconds();
      lines.add(step(rates.get(step), from, from + workload.stepSeconds()));
    }
    report.figures().entrySet().stream()
        .filter(figure -> FIGURES.stream().anyMatch(figure.getKey()::endsWith))
        .forEach(figure -> lines.add(figure.getKey() + ": " + Summary.millis(figure.getValue())));
    lines.add(Summary.use(report) + costs());
    lines.add(verdict());
    return String.join("\n", lines) + "\n";
  }

  private static String times(String name, Timings timings) {
    Distribution all = timings.all();
    return "%s %s / %s / %s (%s)"
        .formatted(
            name,
            Summary.millis(all.p50Ms()),
            Summary.millis(all.p99Ms()),
            Summary.millis(all.maxMs()),
            Summary.millis(timings.worstCollectionP99Ms()));
  }

  /** The CPU is that of all servers, so it includes the searches' and the rebuilds'. */
  private String step(double rate, int from, int to) {
    Distribution freshness = report.freshness().between(from, to);
    long saved = report.saves().between(from, to).finished();
    double cpu = report.resources().between(from, to).systemCpuSeconds();
    return "%7.0f %8.0f %10s %6s %10s %11s %6.1f %11.0f"
        .formatted(
            rate,
            (double) saved / (to - from),
            Summary.millis(freshness.p50Ms()),
            Summary.millis(freshness.p99Ms()),
            Summary.millis(report.staleness().between(from, to).p99Ms()),
            Summary.millis(report.searches().between(from, to).p99Ms()),
            cpu / (to - from),
            1e6 * cpu / Math.max(1, saved));
  }

  private String costs() {
    long retries =
        report.counts().entrySet().stream()
            .filter(count -> count.getKey().startsWith("write attempts"))
            .mapToLong(Map.Entry::getValue)
            .sum();
    long saved = report.count(Report.BATCHES_SAVED);
    Long storeWrites = report.counts().get(Report.STORE_WRITES);
    return "%d of %d writes saved, %d attempts failed, sent late p99 %s; store writes for 1,000: %s"
        .formatted(
            saved,
            report.count(Report.BATCHES_OFFERED),
            retries,
            Summary.millis(report.lateness().all().p99Ms()),
            storeWrites == null ? "not seen" : "%.1f".formatted(1e3 * storeWrites / saved));
  }

  private String verdict() {
    List<String> failed =
        report.guards().stream().filter(guard -> !guard.passed()).map(Guard::name).toList();
    return "%d answers checked, %d wrong, %d searches unanswered. %s"
        .formatted(
            report.audit().checked(),
            report.audit().wrongAnswers(),
            report.searches().all().unfinished(),
            failed.isEmpty()
                ? "PASSED"
                : "FAILED %d: %s"
                    .formatted(failed.size(), failed.stream().limit(MOST_FAILURES_NAMED).toList()));
  }
}
