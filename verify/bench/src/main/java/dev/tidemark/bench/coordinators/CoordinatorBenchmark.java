package dev.tidemark.bench.coordinators;

import dev.tidemark.bench.planner.PlannerBenchmark;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.report.Timings;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.ArchiveRelay;
import dev.tidemark.wire.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One run: start the coordinators and the stand-ins, load, offer the writes, and check. */
public final class CoordinatorBenchmark {
  private static final int LOADS_AT_ONCE = 16;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration SETTLING = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * What a run has measured. Counts include the warm-up, and times and rates do not.
   *
   * @param savedRate the acknowledgements a second
   * @param freshness until a write is acknowledged and every entry has been offered it
   * @param plannerCpuUs the CPU time of the leader's planner thread for each acknowledgement
   * @param leaderCpuUs the same for all the leader's threads
   * @param standInCores how many cores the stand-ins and the writers kept busy
   * @param fill the share of the nodes' budgets that is in use at the end
   * @param refusals the attempts that were refused, by error code
   * @param faults some of what makes the run fail
   */
  public record Result(
      long seed,
      long saved,
      long unsaved,
      double savedRate,
      Timings saves,
      Timings freshness,
      double plannerCpuUs,
      double leaderCpuUs,
      double standInCores,
      long flushes,
      long failedJobs,
      double fill,
      Map<String, Long> refusals,
      List<String> faults) {}

  private record Reading(long nanos, long saved, List<CpuUsed> coordinators, CpuUsed standIns) {}

  private final Workload workload;
  private final long seed;
  private final Consumer<String> progress;
  private final List<Dataset> datasets;
  private final Stage stage = new Stage();
  private final List<StandInNode> nodes = new ArrayList<>();
  private final List<StandInWorker> workers = new ArrayList<>();

  /** {@code workload} is like {@code prices}, and sets the nodes' budget. */
  public CoordinatorBenchmark(Workload workload, long seed, Consumer<String> progress) {
    this.workload = workload;
    this.seed = seed;
    this.progress = progress;
    datasets = Dataset.allOf(workload, seed);
    Workload.Cluster shape = workload.cluster();
    long drawn = datasets.stream().mapToLong(each -> (long) each.rows() * each.copies()).sum();
    double times = shape.fill() * shape.nodes() * shape.budgetBytes() / Segments.ROW_BYTES / drawn;
    for (Dataset each : datasets) {
      stage.add(each, Math.max(1, Math.round(times * each.rows() / each.shards())));
    }
  }

  /** Runs once, with the servers' data and logs in {@code dir}. */
  public Result run(Path dir) throws IOException {
    Workload.Cluster shape = workload.cluster();
    var options = LocalCluster.in(dir).nodes(1).memory(shape.budgetBytes());
    shape.jvmFlags().forEach((role, more) -> options.jvmFlags(role, more.toArray(String[]::new)));
    var writers = new Writers(workload, seed, datasets, stage);
    try (LocalCluster cluster = options.start();
        ObjectStore store = ObjectStore.open(cluster.store(cluster.cells().getFirst()))) {
      try {
        replaceWithStandIns(cluster, store.archive()::serve);
        load();
        progress.accept("loaded to %.1f%%; warming up".formatted(100 * fill()));
        return measure(cluster, writers);
      } finally {
        Parallel.forEach(workers, LOADS_AT_ONCE, StandInWorker::close);
        Parallel.forEach(nodes, nodes.size() + 1, StandInNode::close);
      }
    }
  }

  /** The real worker has claimed the store, and stops. The real node is drained. */
  private void replaceWithStandIns(LocalCluster cluster, ArchiveRelay.Store archive) {
    Workload.Cluster shape = workload.cluster();
    cluster.processes(Role.WORKER).forEach(LocalProcess::stop);
    List<String> coordinators =
        cluster.processes(Role.COORDINATOR).stream().map(LocalProcess::address).toList();
    for (int i = 1; i <= shape.workers(); i++) {
      workers.add(new StandInWorker("sw" + i, coordinators, archive, stage));
    }
    for (int i = 1; i <= shape.nodes(); i++) {
      nodes.add(new StandInNode("sn" + i, shape.budgetBytes(), coordinators, stage));
    }
    await(
        "all nodes are up",
        () ->
            call(new Call.ListNodes()).nodes().stream().filter(NodeStatus::up).count()
                > nodes.size());
    var _ = call(new Call.Drain(cluster.nodes().getFirst().id(), true));
    progress.accept(nodes.size() + " stand-in nodes are up");
  }

  private void load() {
    List<Dataset> largestFirst =
        datasets.stream().sorted(Comparator.comparingInt(Dataset::rows).reversed()).toList();
    Parallel.forEach(largestFirst, LOADS_AT_ONCE, this::load);
  }

  private void load(Dataset dataset) {
    long shardRows = stage.shop(dataset.name()).shardRows();
    long shardBytes = shardRows * Segments.ROW_BYTES;
    var create = new Call.Create(Writers.specOf(dataset), shardBytes * dataset.shards());
    await(dataset.name() + " is created", () -> call(create).id() > 0);
    BuildRules rules = call(new Call.Describe(dataset.name()));
    Change seal =
        stage.segments.seal(rules, PlannerBenchmark.spans(dataset.shards(), shardBytes), shardRows);
    var key = new Call.Write("load", 0, nodes.getFirst().token());
    var submit = Call.Submit.of(rules.spec(), List.of(key), seal, false);
    await(dataset.name() + " is saved", () -> call(submit).change() > 0);
    await(
        dataset.name() + " is served",
        () -> call(new Call.Status(dataset.name())).current().through() > 0);
  }

  private Result measure(LocalCluster cluster, Writers writers) {
    long start = System.nanoTime();
    long timed = start + Duration.ofSeconds(workload.warmupSeconds()).toNanos();
    long end = timed + Duration.ofSeconds(workload.seconds()).toNanos();
    var saves = new Stopwatch(timed);
    Stopwatch freshness = stage.timeFreshnessFrom(timed);
    var offering =
        CompletableFuture.runAsync(
            () -> writers.offer(nodes, start, end, saves), Thread.ofPlatform().daemon()::start);
    Reading first = readAt(timed, cluster, writers);
    Reading last = readAt(end, cluster, writers);
    offering.join();
    check(writers);

    long saved = last.saved() - first.saved();
    double seconds = (last.nanos() - first.nanos()) / 1e9;
    CpuUsed leader =
        IntStream.range(0, last.coordinators().size())
            .mapToObj(i -> last.coordinators().get(i).since(first.coordinators().get(i)))
            .max(Comparator.comparingLong(CpuUsed::planner))
            .orElseThrow();
    return new Result(
        seed,
        writers.saved.sum(),
        writers.unsaved.sum(),
        saved / seconds,
        saves.timings(),
        freshness.timings(),
        (double) leader.planner() / Math.max(1, saved),
        (double) leader.process() / Math.max(1, saved),
        last.standIns().since(first.standIns()).process() / 1e6 / seconds,
        stage.flushes.sum(),
        stage.failedJobs.sum(),
        fill(),
        writers.refusals(),
        stage.faults());
  }

  private static Reading readAt(long nanos, LocalCluster cluster, Writers writers) {
    Clock.sleepUntil(nanos);
    return new Reading(
        System.nanoTime(),
        writers.saved.sum(),
        cluster.processes(Role.COORDINATOR).stream().map(it -> CpuUsed.by(it.pid())).toList(),
        CpuUsed.by(ProcessHandle.current().pid()));
  }

  private void check(Writers writers) {
    if (writers.unsaved.sum() > 0) {
      stage.fault(writers.unsaved.sum() + " writes were not saved");
    }
    var unsettled = new ArrayList<>(stage.shops());
    var _ =
        Clock.await(
            SETTLING,
            POLL,
            () -> {
              Map<String, List<SavedWrites.Held>> held = heldNow();
              unsettled.removeIf(
                  shop ->
                      shop.freshness().stale().isEmpty()
                          && shop.writes().areAllIn(held.getOrDefault(shop.name(), List.of())));
              return unsettled.isEmpty();
            });
    for (Shop shop : stage.shops()) {
      shop.writes().faults().forEach(stage::fault);
    }
    for (Shop shop : unsettled) {
      List<Long> stale = shop.freshness().stale();
      stale.forEach(due -> stage.neverFresh(shop.name(), due));
      stage.fault(
          stale.isEmpty()
              ? "the copies of " + shop.name() + " do not hold each saved write once"
              : stale.size() + " writes of " + shop.name() + " were not offered to every entry");
    }
  }

  private Map<String, List<SavedWrites.Held>> heldNow() {
    var all = new HashMap<String, List<SavedWrites.Held>>();
    for (StandInNode node : nodes) {
      node.forEachHeld((name, held) -> all.computeIfAbsent(name, _ -> new ArrayList<>()).add(held));
    }
    return all;
  }

  private double fill() {
    List<NodeStatus> all = call(new Call.ListNodes()).nodes();
    double resident = (double) all.stream().mapToLong(it -> it.memory().residentBytes()).sum();
    return resident / nodes.size() / workload.cluster().budgetBytes();
  }

  private <R> R call(Call<R> call) {
    return Failures.await(nodes.getFirst().call(call));
  }

  private void await(String what, BooleanSupplier condition) {
    if (!Clock.await(PATIENCE, POLL, condition)) {
      throw new IllegalStateException(
          "gave up waiting until " + what + "; the stand-ins' faults: " + stage.faults());
    }
  }
}
