package dev.tidemark.bench.run;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.bench.check.WriteRecord.Snapshot;
import dev.tidemark.bench.report.ClusterSample;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.report.Resources;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Sizing;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.client.Admin;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Brings a cluster to where a run can start: every collection loaded, served and compacted. */
public final class Preparation {
  private static final int CALLS_AT_ONCE = 16;
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration PROGRESS = Duration.ofSeconds(10);
  private static final Duration SETTLE_LIMIT = Duration.ofMinutes(10);
  private static final int IDLE_A_NODE = 3;
  private static final int IDLE_SAMPLE_ROWS = 10_000;

  private final Testbed testbed;
  private final Plan plan;
  private final Consumer<String> progress;
  private final Map<String, Double> figures = new LinkedHashMap<>();

  public Preparation(Testbed testbed, Plan plan, Consumer<String> progress) {
    this.testbed = testbed;
    this.plan = plan;
    this.progress = progress;
  }

  /** The plan's own collections. One is loaded unless {@code earlier} has it just as it is now. */
  public List<Subject> prepare(Optional<RecordFile> earlier) {
    List<Dataset> datasets = plan.ownDatasets();
    Map<Dataset, Snapshot> rows = new ConcurrentHashMap<>();
    earlier.ifPresent(
        file ->
            Parallel.forEach(
                datasets,
                CALLS_AT_ONCE,
                dataset ->
                    statusOf(dataset)
                        .flatMap(status -> file.rowsOf(dataset, status))
                        .ifPresent(snapshot -> rows.put(dataset, snapshot))));
    List<Dataset> missing = datasets.stream().filter(each -> !rows.containsKey(each)).toList();
    var watch = new ProcessWatch();
    watch.sample(testbed.pids());
    List<Long> seals = load(missing);
    for (int i = 0; i < missing.size(); i++) {
      rows.put(missing.get(i), Snapshot.loaded(seals.get(i)));
    }
    long start = System.nanoTime();
    requireSettled(datasets);
    Parallel.forEach(datasets, CALLS_AT_ONCE, this::awaitAnswer);
    double cpu =
        watch.sample(testbed.pids()).entrySet().stream()
            .filter(role -> !role.getKey().equals(Resources.GENERATOR))
            .mapToDouble(role -> role.getValue().cpuSeconds())
            .sum();
    if (!missing.isEmpty() && cpu > 0) {
      figures.put(
          "rows loaded and compacted per CPU-second",
          missing.stream().mapToLong(Dataset::rows).sum() / cpu);
    }
    topUp();
    ClusterSample loaded = ClusterSample.of(testbed.admin().nodes(), List.of());
    figures.put(Report.FILL_AFTER_LOADING, 100 * loaded.fill());
    figures.put("the fullest node after loading, %", 100 * loaded.fullestNode());
    progress.accept("settled after %.0f s".formatted(Clock.secondsSince(start)));
    return Parallel.map(
        datasets,
        CALLS_AT_ONCE,
        dataset ->
            new Subject(
                dataset,
                Objects.requireNonNull(rows.get(dataset)),
                testbed.admin().status(dataset.name())));
  }

  private void requireSettled(List<Dataset> datasets) {
    Optional<String> unsettled = settle(testbed.admin(), datasets, SETTLE_LIMIT);
    if (unsettled.isPresent()) {
      throw new TidemarkException(ErrorCode.TIMEOUT, "after loading, " + unsettled.get());
    }
  }

  /** Fills the nodes with idle collections, for a drill whose own must be small beside them. */
  private void topUp() {
    if (plan.workload().cluster().topUp() == 0 || !plan.part().owns(0)) {
      return;
    }
    // Their size is foretold only to a tenth or so, which a second round makes up for.
    addIdle("idle-", 0.8);
    addIdle("rest-", 1);
  }

  private void addIdle(String kind, double shareOfMissing) {
    Workload workload = plan.workload();
    ClusterSample cluster = ClusterSample.of(testbed.admin().nodes(), List.of());
    double missing = workload.cluster().topUp() * cluster.budgetBytes() - cluster.currentBytes();
    int count = IDLE_A_NODE * cluster.nodes();
    var sizing = new Sizing();
    double rowBytes = (double) sizing.bytes(idle(kind, IDLE_SAMPLE_ROWS)) / IDLE_SAMPLE_ROWS;
    int rows = (int) (shareOfMissing * missing / workload.data().copies() / count / rowBytes);
    if (rows > 0) {
      List<Dataset> idle = IntStream.range(0, count).mapToObj(at -> idle(kind + at, rows)).toList();
      new Loader(testbed, sizing, count).load(idle);
      requireSettled(idle);
    }
  }

  private Dataset idle(String suffix, int rows) {
    String name = "bench-" + plan.workload().name() + "-" + suffix;
    int copies = plan.workload().data().copies();
    return new Dataset(name, 0, plan.seed(), 16, copies, rows, 0, 1_000, 0);
  }

  /** What loading cost. */
  public Map<String, Double> figures() {
    return figures;
  }

  /** Waits until each has been seen settled. Otherwise it says which is not, and why. */
  public static Optional<String> settle(Admin admin, List<Dataset> datasets, Duration limit) {
    var waiting =
        datasets.stream().map(Dataset::name).collect(Collectors.toCollection(TreeSet::new));
    Clock.await(
        limit,
        POLL,
        () -> {
          admin.collections().stream()
              .filter(each -> each.state() == State.SETTLED)
              .forEach(each -> waiting.remove(each.name()));
          return waiting.isEmpty();
        });
    return waiting.stream()
        .findFirst()
        .map(
            name ->
                "%d collections have not settled; %s waits for %s"
                    .formatted(
                        waiting.size(),
                        name,
                        admin.status(name).waits().stream().map(Wait::message).limit(3).toList()));
  }

  /** After a restart a collection may have nothing to do, and yet no copy ready. */
  private void awaitAnswer(Dataset dataset) {
    SearchRequest count = SearchRequest.builder().limit(0).build();
    Clock.await(
        SETTLE_LIMIT, POLL, () -> testbed.client().search(dataset.name(), count).version() > 0);
  }

  private Optional<CollectionStatus> statusOf(Dataset dataset) {
    try {
      return Optional.of(testbed.admin().status(dataset.name()));
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private List<Long> load(List<Dataset> datasets) {
    long rows = datasets.stream().mapToLong(Dataset::rows).sum();
    int batchesAtOnce = Math.ceilDiv(8 * plan.workload().cluster().workers(), plan.part().count());
    int importBatch = plan.workload().data().importBatch();
    var loader = new Loader(testbed, plan.sizing(), batchesAtOnce, importBatch);
    long start = System.nanoTime();
    Runnable tell =
        () ->
            progress.accept(
                "loaded %,d of %,d rows in %.0f s"
                    .formatted(loader.loadedRows(), rows, Clock.secondsSince(start)));
    try (ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor()) {
      long period = PROGRESS.toSeconds();
      Future<?> ticks = ticker.scheduleAtFixedRate(tell, period, period, TimeUnit.SECONDS);
      List<Long> seals = loader.load(datasets);
      ticks.cancel(false);
      tell.run();
      if (importBatch > 0) {
        figures.put("rows imported and served a second", rows / Clock.secondsSince(start));
        figures.put("longest wait of a saved batch in the import, s", loader.longestWait());
      }
      return seals;
    }
  }
}
