package dev.tidemark.bench.opensearch;

import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Analyzers;
import dev.tidemark.bench.check.Audit;
import dev.tidemark.bench.check.Auditor;
import dev.tidemark.bench.check.Checker;
import dev.tidemark.bench.check.WriteRecord;
import dev.tidemark.bench.report.Hotspots;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.report.Stages;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.report.Timings;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Loader;
import dev.tidemark.bench.run.OpenLoop;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.Sampler;
import dev.tidemark.bench.run.Schedule;
import dev.tidemark.bench.run.Tally;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Kind;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Queries;
import dev.tidemark.bench.workload.Query;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Write;
import dev.tidemark.model.TidemarkException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One run against OpenSearch. Its answers name no version, so they can't be checked while writes go
 * on. After a fresh load's run, when all is refreshed, totals are held to the record of writes, to
 * show that both systems were asked the same thing.
 */
public final class PeerRun {
  private static final int CALLS_AT_ONCE = 6;
  private static final int CHECKED_QUERIES = 50;

  /** Probing them all would overload it, and so slow the refreshes that are being timed. */
  private static final int PROBED_COLLECTIONS = 2;

  private final OpenSearch peer;
  private final Plan plan;
  private final boolean refresh;
  private final boolean probe;
  private final Tally tally;
  private final List<Dataset> datasets;
  private final List<Checker> checkers;
  private boolean loadedNow;

  /**
   * A run of a plan whose workload is {@code text}.
   *
   * @param refresh whether each write asks for a refresh
   * @param probe whether to follow each batch with {@link BatchProbe}
   */
  public PeerRun(
      OpenSearch peer, Plan plan, boolean refresh, boolean probe, Consumer<String> progress) {
    Workload workload = plan.workload();
    if (!workload.searches().mix().keySet().equals(Set.of(Kind.TEXT_PRICE))
        || workload.seals().deleteShare() > 0) {
      throw new IllegalArgumentException("OpenSearch is driven with the text workload only");
    }
    this.peer = peer;
    this.plan = plan;
    this.refresh = refresh;
    this.probe = probe;
    this.tally = new Tally(progress, () -> {});
    this.datasets = plan.allDatasets();
    this.checkers =
        datasets.stream()
            .map(each -> new Checker(each, WriteRecord.Snapshot.loaded(1), Analyzers.STANDARD))
            .toList();
  }

  public void load() {
    datasets.forEach(peer::create);
    long start = System.nanoTime();
    for (Dataset dataset : datasets) {
      Parallel.forEach(
          Loader.batches(dataset),
          CALLS_AT_ONCE,
          rows -> peer.write(dataset, dataset.upserts(Arrays.stream(rows), 0), false));
    }
    Parallel.forEach(datasets, CALLS_AT_ONCE, peer::merge);
    tally.figure("loaded and merged, s", Clock.secondsSince(start));
    loadedNow = true;
  }

  public Report execute(List<Long> pids) {
    List<List<String>> entries = datasets.stream().map(peer::entries).toList();
    var schedule = new Schedule(plan.workload(), Instant.now().plusMillis(500));
    var load = new Load(schedule, entries);
    var loop = new OpenLoop(plan, schedule);
    var sampler = new Sampler(schedule);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      threads.execute(() -> sampler.watchProcesses(() -> pids));
      threads.execute(
          () -> loop.writes(load::write, (_, _) -> tally.count(Report.BATCHES_OFFERED)));
      loop.searches(
          load::search,
          (i, due) -> load.searches.neverFinished(datasets.get(i).name(), "shed", due));
    }
    Timings none = new Stopwatch(0).timings();
    return new Report(
        Report.FORMAT,
        plan.seed(),
        plan.workload(),
        List.of(Part.WHOLE),
        schedule.timedSeconds(),
        true,
        load.searches.timings(),
        load.freshness.timings(),
        none,
        load.saves.timings(),
        none,
        none,
        loadedNow ? checkTotals(entries) : Audit.NONE,
        sampler.resources(),
        tally.counts(),
        tally.figures(),
        List.of(),
        Stages.NONE,
        Hotspots.NONE);
  }

  private Audit checkTotals(List<List<String>> entries) {
    try (var auditor = new Auditor(1)) {
      for (Checker checker : checkers) {
        Dataset dataset = checker.dataset();
        peer.refresh(dataset);
        for (int rank = 0; rank < CHECKED_QUERIES; rank++) {
          Query query = Queries.query(dataset, Kind.TEXT_PRICE, rank).withoutHits();
          long total = peer.search(entries.get(dataset.number()).getFirst(), dataset, query);
          long through = checker.writes().newestChange();
          var answer = new SearchResponse(1, through, total, List.of(), Map.of(), null, null);
          auditor.scanNow(checker, checker.ask(query), answer);
        }
      }
      return auditor.audit();
    }
  }

  private final class Load {
    private final Queries queries = new Queries(plan.workload().searches());
    private final List<List<String>> entries;
    private final Stopwatch searches;
    private final Stopwatch saves;
    private final Stopwatch freshness;

    Load(Schedule schedule, List<List<String>> entries) {
      this.entries = entries;
      this.searches = new Stopwatch(schedule.origin());
      this.saves = new Stopwatch(schedule.origin());
      this.freshness = new Stopwatch(schedule.origin());
    }

    void search(int collection, long due, RandomGenerator random) {
      Dataset dataset = datasets.get(collection);
      Query query = queries.draw(dataset, random);
      List<String> urls = entries.get(collection);
      try {
        peer.search(urls.get(random.nextInt(urls.size())), dataset, query);
        searches.finished(dataset.name(), query.kind().label(), due);
      } catch (TidemarkException e) {
        searches.neverFinished(dataset.name(), query.kind().label(), due);
        tally.failed("search", e);
      }
    }

    void write(int collection, long due, RandomGenerator random) {
      Dataset dataset = datasets.get(collection);
      WriteRecord writes = checkers.get(collection).writes();
      Workload.Seals seals = plan.workload().seals();
      WriteRecord.Batch batch = writes.begin(Write.draw(dataset, seals, random)).orElseThrow();
      byte[] body = batch.body();
      tally.count(Report.BATCHES_OFFERED);
      Clock.sleepUntil(due);
      // Probing ends before the collection's next batch can replace any of this one's rows.
      long until = due + (long) (0.95e9 * datasets.size() / seals.rate());
      var prober = new BatchProbe(peer, dataset, entries.get(collection), batch, tally);
      try (ExecutorService beside = Executors.newVirtualThreadPerTaskExecutor()) {
        if (probe && collection < PROBED_COLLECTIONS) {
          beside.execute(() -> prober.follow(due, until, freshness));
        }
        peer.write(dataset, body, refresh);
        saves.finished(dataset.name(), "wide", due);
        writes.saved(batch, batch.rev() + 1L);
        tally.count(Report.BATCHES_SAVED);
        tally.count(Report.BATCHES_SERVED);
      } catch (TidemarkException e) {
        tally.failed("write", e);
      }
    }
  }
}
