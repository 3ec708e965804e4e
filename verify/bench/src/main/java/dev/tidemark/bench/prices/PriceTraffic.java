package dev.tidemark.bench.prices;

import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Auditor.Depth;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.run.OfferedTraffic;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Write;
import dev.tidemark.model.status.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The load of {@code prices}, and the reading of every row that follows it. */
public final class PriceTraffic implements OfferedTraffic {
  private static final int CALLS_AT_ONCE = 16;
  private static final int CENSUS_PAGE = 1_000;

  private final Run run;
  private final Workload.Prices settings;
  private final List<String> urls;
  private final List<ShopState> shops;

  public PriceTraffic(Run run) {
    Workload workload = run.plan().workload();
    this.run = run;
    this.settings = Objects.requireNonNull(workload.prices());
    this.urls =
        run.testbed().admin().nodes().stream().filter(NodeStatus::up).map(NodeStatus::url).toList();
    this.shops =
        run.subjects().stream()
            .map(
                it ->
                    new ShopState(it.dataset(), workload, run.auditor(), it.first(), it.entries()))
            .toList();
  }

  @Override
  public List<Runnable> tasks() {
    var tasks = new ArrayList<Runnable>(List.of(this::offer));
    if (settings.rebuildMinutes() > 0) {
      tasks.add(new PacedRebuilds(run, settings.rebuildMinutes(), shops)::keepRebuilding);
    }
    return tasks;
  }

  /** From now on, a restore may lose the writes that are acknowledged. A run can have only one. */
  public RestoreCheck expectRestore() {
    return new RestoreCheck(run, shops);
  }

  private void offer() {
    try (ExecutorService tracers = Executors.newVirtualThreadPerTaskExecutor()) {
      FreshnessProbe.Listener tracer =
          (collection, change, due, savedAt, lastEntry) ->
              tracers.execute(
                  () ->
                      run.stages()
                          .served(
                              collection,
                              change,
                              Write.Shape.FEW,
                              due,
                              savedAt,
                              lastEntry,
                              List.of()));
      Lane.offer(run.plan(), run.schedule(), run.meters(), urls, shops, tracer);
    }
  }

  @Override
  public void checkContent() {
    Parallel.forEach(
        shops, CALLS_AT_ONCE, shop -> run.requireAnswers(shop.name(), () -> read(shop)));
    run.auditor().passOver(shops.stream().mapToInt(shop -> shop.judge.unjudged()).sum());
  }

  /** Each copy builds its own rows from patches, so each entry is asked for all of them. */
  private void read(ShopState shop) {
    List<String> entries = run.testbed().admin().status(shop.name()).entries();
    for (String entry : entries) {
      ask(shop, entry, ShopSearch.census(), Depth.SCAN_NOW);
      IntStream.range(0, shop.dataset.rows())
          .boxed()
          .gather(Gatherers.windowFixed(CENSUS_PAGE))
          .forEach(rows -> ask(shop, entry, ShopSearch.lookup(rows), Depth.HITS));
    }
    if (!entries.isEmpty()) {
      run.tally().count(Report.BATCHES_SERVED, shop.savedWrites());
    }
  }

  private void ask(ShopState shop, String entry, ShopSearch search, Depth depth) {
    AnswerJudge.Asked asked = shop.judge.ask(search, shop.history.newestChange());
    SearchResponse answer =
        run.testbed().direct(entry).search(shop.name(), asked.request().build());
    shop.judge.answered(asked, answer, depth, () -> {});
  }
}
