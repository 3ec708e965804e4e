package dev.tidemark.bench.run;

import dev.tidemark.bench.check.Audit;
import dev.tidemark.bench.check.Auditor;
import dev.tidemark.bench.report.ClusterSample;
import dev.tidemark.bench.report.Hotspots;
import dev.tidemark.bench.report.ProcessSample;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.local.Role;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a workload's load against collections that have been prepared for it. */
public final class Run {
  /** Two minutes to reach the newest version, and one more to free what is superseded. */
  private static final Duration SETTLE_LIMIT = Duration.ofMinutes(3);

  private static final Duration PROGRESS = Duration.ofSeconds(10);

  private final Testbed testbed;
  private final Plan plan;
  private final List<Subject> subjects;
  private final Schedule schedule;
  private final Consumer<String> progress;
  private final Meters meters;
  private final StageSampler stages;
  private final Sampler sampler;
  private final Searcher searcher;
  private final Writer writer;
  private final Rebuilder rebuilder;
  private final List<Consumer<Report>> conclusions = new CopyOnWriteArrayList<>();
  private @Nullable OfferedTraffic traffic;

  /**
   * A run that has yet to be executed.
   *
   * @param subjects the plan's own collections, in order
   * @param start when the warm-up begins
   */
  public Run(
      Testbed testbed,
      Plan plan,
      List<Subject> subjects,
      Instant start,
      Consumer<String> progress) {
    this.testbed = testbed;
    this.plan = plan;
    this.subjects = subjects;
    this.schedule = new Schedule(plan.workload(), start);
    this.progress = progress;
    this.meters = Meters.of(schedule, progress);
    this.stages = new StageSampler(this);
    this.sampler = new Sampler(schedule);
    this.searcher = new Searcher(this);
    this.writer = new Writer(this);
    this.rebuilder = new Rebuilder(this);
  }

  public Testbed testbed() {
    return testbed;
  }

  public Plan plan() {
    return plan;
  }

  public List<Subject> subjects() {
    return subjects;
  }

  public Schedule schedule() {
    return schedule;
  }

  public Meters meters() {
    return meters;
  }

  public StageSampler stages() {
    return stages;
  }

  public Tally tally() {
    return meters.tally();
  }

  public Auditor auditor() {
    return meters.auditor();
  }

  /** What is being executed. */
  public OfferedTraffic traffic() {
    return Objects.requireNonNull(traffic);
  }

  public Writer writer() {
    return writer;
  }

  public Rebuilder rebuilder() {
    return rebuilder;
  }

  /** Draws, makes, times and checks one search, beside those of the workload. */
  public void search(Subject subject, long due, RandomGenerator random) {
    searcher.search(subject, due, random);
  }

  /** Keeps work for when the timings are complete, to add figures and findings to the tally(). */
  public void afterwards(Consumer<Report> conclusion) {
    conclusions.add(conclusion);
  }

  /** Executes the usual traffic. */
  public Report execute(@Nullable Drill drill) {
    return execute(new ClientTraffic(this, searcher), drill);
  }

  /** Offers the load, lets the cluster settle, and checks every collection's rows once more. */
  public Report execute(OfferedTraffic traffic, @Nullable Drill drill) {
    this.traffic = traffic;
    String store = plan.workload().cluster().store();
    if (!store.isEmpty()) {
      testbed.setFaults(Testbed.storeFaults(store), testbed.local().processes());
    }
    try (Auditor _ = auditor();
        var storeWatch = new StoreWatch(testbed.dir())) {
      inParallel(tasks(traffic, drill));
      long ended = System.nanoTime();
      Optional<String> unsettled =
          Preparation.settle(testbed.admin(), plan.ownDatasets(), SETTLE_LIMIT);
      tally()
          .require("everything settles afterwards", unsettled.isEmpty(), unsettled.orElse("yes"));
      progress.accept(
          "waited %.0f s for the cluster to settle".formatted(Clock.secondsSince(ended)));
      storeWatch.counts().forEach(tally()::count);
      traffic.checkContent();
      if (unsettled.isEmpty() && plan.part().equals(Part.WHOLE)) {
        checkFrees();
      }
    }
    boolean healthy = drill == null || drill.isHealthy();
    conclusions.forEach(conclusion -> conclusion.accept(report(healthy)));
    return report(healthy);
  }

  private List<Runnable> tasks(OfferedTraffic traffic, @Nullable Drill drill) {
    var tasks = new ArrayList<>(traffic.tasks());
    tasks.add(this::showProgress);
    tasks.add(() -> sampler.watchProcesses(testbed::pids));
    var growth = new GrowthWatch(plan.workload(), schedule, testbed::pids, testbed.dir());
    tasks.add(() -> growth.watch(tally()));
    if (plan.part().index() == 1) {
      tasks.add(() -> sampler.watchCluster(testbed.admin(), plan.workload().data().collections()));
    }
    if (drill != null) {
      tasks.add(
          () -> {
            Clock.sleepUntil(schedule.origin());
            drill.perform(this);
            schedule.endNow();
          });
    }
    return tasks;
  }

  /** Runs each on a thread of its own. One that fails ends the load and fails the run. */
  private void inParallel(List<Runnable> tasks) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      tasks.forEach(task -> threads.execute(tally().guarded(task)));
    }
  }

  private void showProgress() {
    for (long at = schedule.start() + PROGRESS.toNanos();
        schedule.reach(at);
        at += PROGRESS.toNanos()) {
      Audit audit = auditor().audit();
      progress.accept(
          "%4d s: %,d answers checked, %d wrong; %s"
              .formatted(
                  schedule.second(), audit.checked(), audit.wrongAnswers(), tally().counts()));
    }
  }

  /** Makes a collection's last searches, and fails the run if one is not answered. */
  public void requireAnswers(String collection, Runnable searches) {
    String guard = "every collection answers afterwards";
    try {
      searches.run();
      tally().require(guard, true, "yes");
    } catch (TidemarkException e) {
      tally().require(guard, false, collection + ": " + e.getMessage());
    }
  }

  /**
   * What is mapped and what is on the heap add up to what the nodes report, to the byte. A node
   * that a drill has only just brought back is given a moment to report.
   */
  private void checkFrees() {
    Clock.await(Duration.ofSeconds(5), Duration.ofMillis(200), () -> unreportedBytes() <= 0);
    long bytes = unreportedBytes();
    tally().require("nothing is mapped that was reported freed", bytes <= 0, bytes + " bytes more");
  }

  private long unreportedBytes() {
    ProcessSample nodes = new ProcessWatch().sample(testbed.pids()).get(Role.NODE.command());
    return nodes == null
        ? 0
        : nodes.mappedBytes()
            + Math.max(nodes.mappings() * StoredObject.HEAP_BYTES, testbed.residentHeapBytes())
            - ClusterSample.of(testbed.admin().nodes(), List.of()).residentBytes();
  }

  /** The report of what has finished so far, for a drill that steers by it. */
  public Report reportSoFar() {
    return report(false);
  }

  private Report report(boolean healthy) {
    return new Report(
        Report.FORMAT,
        plan.seed(),
        plan.workload(),
        List.of(plan.part()),
        schedule.timedSeconds(),
        healthy,
        meters.searches().timings(),
        meters.freshness().timings(),
        meters.staleness().timings(),
        meters.saves().timings(),
        meters.freeing().timings(),
        meters.lateness().timings(),
        auditor().audit(),
        sampler.resources(),
        tally().counts(),
        tally().figures(),
        tally().findings(),
        stages.stages(),
        new Hotspots(writer.entries.values(), searcher.underWayWhenShed.values()));
  }
}
