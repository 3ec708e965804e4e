package dev.tidemark.bench.report;

import dev.tidemark.bench.check.Audit;
import dev.tidemark.local.Role;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The conditions that every run must meet. */
final class Guards {
  private static final double MIN_ANSWERED = 0.9999;
  private static final int MAX_P99_MS = 50;
  private static final int MAX_FRESHNESS_MS = 100;
  private static final double MIN_RECALL = 0.9;

  /** Compaction keeps up if segments grow by no more than this, and a few for each collection. */
  private static final double SEGMENT_GROWTH = 1.2;

  private static final int SPARE_SEGMENTS = 4;

  private Guards() {}

  static List<Guard> of(Report report) {
    var guards =
        new ArrayList<>(
            List.of(
                answers(report.audit()),
                recall(report.audit()),
                batches(report),
                budget(report.resources())));
    // Churn keeps seals waiting, and only what is served can be compacted. More shards are more
    // segments.
    JsonNode drill = report.workload().drill();
    if (drill == null || !List.of("churn", "reshard").contains(drill.path("name").asString())) {
      guards.add(compaction(report));
    }
    if (report.healthy()) {
      Distribution searches = report.searches().all();
      guards.add(
          new Guard(
              "99.99% of searches answered",
              searches.finished() >= MIN_ANSWERED * searches.count(),
              searches.unfinished() + " unanswered"));
      guards.add(p99Within("search", report.searches(), MAX_P99_MS));
    }
    if (report.workload().prices() != null) {
      guards.add(fill(report));
      if (report.healthy()) {
        guards.add(p99Within("freshness", report.freshness(), MAX_FRESHNESS_MS));
        guards.add(p99Within("staleness", report.staleness(), MAX_FRESHNESS_MS));
      }
    }
    return guards;
  }

  private static Guard p99Within(String name, Timings timings, int limitMs) {
    double p99 = timings.all().p99Ms();
    return new Guard(
        "%s p99 within %d ms".formatted(name, limitMs),
        p99 <= limitMs,
        Summary.millis(p99) + " ms");
  }

  /** Nodes with room to spare could put compaction off until the run is over. */
  private static Guard fill(Report report) {
    double least = report.workload().cluster().fill();
    double fill = report.resources().meanInQuarter(4, ClusterSample::fill);
    return new Guard(
        "nodes at least %.0f%% full".formatted(100 * least),
        fill >= least || report.resources().cluster().isEmpty(),
        "%.1f%%".formatted(100 * fill));
  }

  private static Guard answers(Audit audit) {
    return new Guard(
        "no wrong answer and no version going backwards",
        audit.wrongAnswers() == 0 && audit.unjudged() == 0,
        "wrong " + audit.wrong() + ", unjudged " + audit.unjudged());
  }

  private static Guard recall(Audit audit) {
    return new Guard(
        "vector recall of 0.9", audit.recall() >= MIN_RECALL, "%.3f".formatted(audit.recall()));
  }

  private static Guard batches(Report report) {
    long offered = report.count(Report.BATCHES_OFFERED);
    long saved = report.count(Report.BATCHES_SAVED);
    long served = report.count(Report.BATCHES_SERVED);
    return new Guard(
        "every batch saved and served",
        served == offered,
        "%d offered, %d saved, %d served".formatted(offered, saved, served));
  }

  private static Guard budget(Resources resources) {
    double fullest = resources.peak(ClusterSample::fullestNode);
    double budget = resources.peak(ClusterSample::largestBudgetBytes);
    long mapped = resources.peakOfRole(Role.NODE.command(), ProcessSample::mostMappedBytes);
    return new Guard(
        "no node over its budget",
        fullest <= 1 && (resources.cluster().isEmpty() || mapped <= budget),
        "%.1f%% by its own count, %s mapped of %s"
            .formatted(100 * fullest, Summary.bytes(mapped), Summary.bytes((long) budget)));
  }

  private static Guard compaction(Report report) {
    double early = report.resources().meanInQuarter(2, ClusterSample::segments);
    double late = report.resources().meanInQuarter(4, ClusterSample::segments);
    return new Guard(
        "compaction keeps up",
        late <= SEGMENT_GROWTH * early + SPARE_SEGMENTS * report.workload().data().collections(),
        "%.0f segments in the second quarter, %.0f in the last".formatted(early, late));
  }
}
