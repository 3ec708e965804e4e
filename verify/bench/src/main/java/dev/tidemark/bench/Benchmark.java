package dev.tidemark.bench;

import dev.tidemark.bench.drill.Drills;
import dev.tidemark.bench.prices.PriceTraffic;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.report.Summary;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.Preparation;
import dev.tidemark.bench.run.RecordFile;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Sampler;
import dev.tidemark.bench.run.Schedule;
import dev.tidemark.bench.run.Subject;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.bench.workload.Workload;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One benchmark from end to end: load the rows, offer the load, and report.
 *
 * @param record where to keep what was written, so that a later run need not load again
 * @param startAt when the warm-up begins, or null for as soon as the rows are loaded
 */
public record Benchmark(
    Plan plan, @Nullable Path record, @Nullable Instant startAt, Consumer<String> progress) {

  /** A drill's bad settings are refused before any process is started. */
  public Benchmark {
    var _ = Drills.of(plan.workload());
  }

  /** Starts the cluster that the workload asks for. */
  public Testbed startCluster(Path dir) {
    Workload.Cluster shape = plan.workload().cluster();
    long budget = plan.budgetBytes();
    progress.accept(
        "starting %d nodes of %s in %s".formatted(shape.nodes(), Summary.bytes(budget), dir));
    return Testbed.start(plan.workload(), budget, dir);
  }

  /** Loads whichever collections the record doesn't vouch for. */
  public List<Subject> load(Testbed testbed) {
    return load(new Preparation(testbed, plan, progress));
  }

  private List<Subject> load(Preparation preparation) {
    List<Subject> subjects = preparation.prepare(RecordFile.read(record));
    preparation
        .figures()
        .forEach((name, value) -> progress.accept("%s: %.1f".formatted(name, value)));
    saveRecord(subjects);
    return subjects;
  }

  public Report run(Testbed testbed) {
    Drill drill = Drills.of(plan.workload());
    var preparation = new Preparation(testbed, plan, progress);
    List<Subject> subjects = load(preparation);
    Instant start = startAt != null ? startAt : Instant.now().plusMillis(500);
    if (start.isBefore(Instant.now())) {
      throw new IllegalArgumentException("the start, " + start + ", passed while loading");
    }
    var run = new Run(testbed, plan, subjects, start, progress);
    preparation.figures().forEach(run.tally()::figure);
    return execute(run, drill);
  }

  /** Offers the load, from {@code start}, to collections that {@link #load} returned. */
  public Report offer(Testbed testbed, List<Subject> subjects, Instant start) {
    return execute(new Run(testbed, plan, subjects, start, progress), null);
  }

  private Report execute(Run run, @Nullable Drill drill) {
    Report report =
        plan.workload().prices() == null
            ? run.execute(drill)
            : run.execute(new PriceTraffic(run), drill);
    saveRecord(run.subjects());
    return report;
  }

  /** Only watches processes, on a machine that has no generator, for merging with the others. */
  public Report watch(List<Long> pids) {
    var schedule = new Schedule(plan.workload(), startAt != null ? startAt : Instant.now());
    var sampler = new Sampler(schedule);
    sampler.watchProcesses(() -> pids);
    return Report.ofResources(
        plan.seed(), plan.workload(), sampler.resources(), Map.of(), Map.of(), List.of());
  }

  private void saveRecord(List<Subject> subjects) {
    if (record != null) {
      RecordFile.write(record, plan.seed(), subjects);
    }
  }
}
