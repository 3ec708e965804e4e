package dev.tidemark.bench.drill;

import dev.tidemark.bench.Benchmark;
import dev.tidemark.bench.check.Audit;
import dev.tidemark.bench.report.Guard;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Subject;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Workloads;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.model.status.CollectionStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A short tour for a newcomer: a small cluster is searched while seals, compactions, an index swap
 * and a crash go through. It is light enough for every answer to be checked against every row.
 */
public record Demo(long seed, Consumer<String> narrator) {
  private static final String SEARCH_FAILED = "search failed: ";
  private static final Duration CALM = Duration.ofSeconds(3);
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("name", "demo"),
          Map.entry("warmup_seconds", "0"),
          Map.entry("seconds", "900"),
          Map.entry("cluster.nodes", "3"),
          Map.entry("cluster.budget_bytes", Long.toString(64L << 20)),
          Map.entry("data.collections", "3"),
          Map.entry("data.max_shards", "32"),
          Map.entry("data.min_rows_per_shard", "200"),
          Map.entry("data.max_rows_per_shard", "300"),
          Map.entry("data.vectors_every", "0"),
          Map.entry("searches.rate", "100"),
          Map.entry("searches.scanned_share", "1"),
          Map.entry("searches.pin_every", "0"),
          Map.entry("seals.rate", "8"),
          Map.entry("seals.bulk_share", "0"),
          Map.entry("rebuilds.at_once", "0"));

  /**
   * What came of it.
   *
   * @param refusals how many of the {@code refused} searches had each cause
   * @param failures the guards that did not hold
   */
  public record Result(
      boolean passed,
      long seed,
      long refused,
      Map<String, Long> refusals,
      long seals,
      Audit audit,
      List<Guard> failures) {
    public String describe() {
      var text = new StringJoiner("\n", "\n", "");
      text.add("%,d seals were saved and served.".formatted(seals));
      text.add("%,d searches were refused.".formatted(refused));
      refusals.forEach((why, count) -> text.add("  %,d: %s".formatted(count, why)));
      text.add(
          "%,d answers were checked against the record of writes, and %d were wrong."
              .formatted(audit.checked(), audit.wrongAnswers()));
      audit.examples().forEach(example -> text.add("  " + example));
      failures.forEach(guard -> text.add("Not met: %s (%s)".formatted(guard.name(), guard.seen())));
      return text.add(passed ? "The demo passed." : "The demo FAILED, with seed " + seed + ".")
          .toString();
    }
  }

  /** Runs it on a cluster of its own in {@code dir}, and stops that. */
  public Result run(Path dir) {
    var plan = new Plan(Workloads.of("tidewell", null, SETTINGS), seed, Part.WHOLE);
    var benchmark = new Benchmark(plan, null, null, _ -> {});
    narrator.accept("Starting 3 coordinators, a worker and 3 query nodes, each its own process.");
    try (Testbed testbed = benchmark.startCluster(dir)) {
      narrator.accept(
          "Loading %,d products into 3 collections, with 2 copies of each shard (seed %d)."
              .formatted(plan.allDatasets().stream().mapToLong(Dataset::rows).sum(), seed));
      List<Subject> subjects = benchmark.load(testbed);
      Report report =
          new Run(testbed, plan, subjects, Instant.now(), this::tellIfRefusal).execute(new Tour());
      // Segment counts need minutes to show a trend.
      List<Guard> failures =
          report.guards().stream()
              .filter(guard -> !guard.passed() && !guard.name().equals("compaction keeps up"))
              .toList();

      return new Result(
          failures.isEmpty(),
          seed,
          report.searches().all().unfinished(),
          refusals(report.searches().all().unfinished(), report.counts()),
          report.count(Report.BATCHES_SERVED),
          report.audit(),
          failures);
    }
  }

  /** The run shows a few of its refusals, each with its message, as they happen. */
  private void tellIfRefusal(String progress) {
    if (progress.contains(SEARCH_FAILED)) {
      narrator.accept("  One " + progress);
    }
  }

  /** A search that has no error's code among the run's counts was never sent. */
  static Map<String, Long> refusals(long refused, Map<String, Long> counts) {
    var causes = new TreeMap<String, Long>();
    counts.forEach(
        (name, count) -> {
          int at = name.indexOf(SEARCH_FAILED);
          if (at >= 0) {
            causes.merge(name.substring(at + SEARCH_FAILED.length()), count, Long::sum);
          }
        });
    long unsent = refused - causes.values().stream().mapToLong(Long::longValue).sum();
    if (unsent > 0) {
      causes.put("not sent, since too many of the demo's searches were still waiting", unsent);
    }
    return causes;
  }

  private final class Tour implements Drill {
    @Override
    public boolean isHealthy() {
      return false;
    }

    @Override
    public void perform(Run run) {
      act(run, "Searching, while rows are added, changed and deleted", () -> Clock.sleep(CALM));
      act(run, "Compacting every shard", () -> compact(run));
      act(run, "Swapping a text index for one that stems English", () -> swap(run));
      LocalProcess node =
          run.testbed()
              .local()
              .process(Steps.status(run, first(run)).placement().getFirst().node());
      act(
          run,
          "Killing query node " + node.id() + " with SIGKILL",
          node::kill,
          () -> Clock.sleep(CALM));
      act(run, "Starting it again", node::restart, () -> awaitInSync(run));
    }

    private void act(Run run, String what, Runnable... steps) {
      narrator.accept(what + ".");
      List.of(steps).forEach(Runnable::run);
      CollectionStatus status = Steps.status(run, first(run));
      Audit audit = run.auditor().audit();
      narrator.accept(
          "  %s is at version %d, through change %d. %,d answers checked, %d wrong."
              .formatted(
                  status.name(),
                  status.current().version(),
                  status.current().through(),
                  audit.checked(),
                  audit.wrongAnswers()));
    }

    private static void compact(Run run) {
      List<Rewrite> rewrites =
          run.subjects().stream()
              .map(each -> new Rewrite(run.testbed().admin(), each.name()))
              .toList();
      await(
          run,
          "the compaction is served and freed",
          () -> rewrites.stream().allMatch(Rewrite::isFreed));
    }

    private static void swap(Run run) {
      Subject subject = first(run);
      CollectionStatus asked = run.rebuilder().begin(subject);
      await(
          run,
          "the new index is served",
          () -> run.rebuilder().isServed(subject, asked, Steps.status(run, subject)));
    }

    private static void awaitInSync(Run run) {
      await(
          run,
          "every copy is in sync again",
          () ->
              run.subjects().stream()
                  .flatMap(each -> Steps.status(run, each).placement().stream())
                  .allMatch(copy -> copy.state() == CollectionStatus.CopyState.IN_SYNC));
    }

    private static void await(Run run, String what, BooleanSupplier done) {
      Steps.time(run, what, System.nanoTime(), Steps.CONVERGE.plus(Steps.FREE), done);
    }

    private static Subject first(Run run) {
      return run.subjects().getFirst();
    }
  }
}
