package dev.tidemark.bench.patches;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.ProcessWatch;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.bench.typing.Shop;
import dev.tidemark.bench.workload.Zipf;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.State;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Offers batches of patches and searches to one collection with two copies, each at a fixed rate
 * and timed from when it was due. Half of the patches go to a few busy rows, and half to any.
 */
public final class PatchFeed {
  public static final int BATCH_ROWS = 100;

  private static final String NAME = "bench-patches";
  private static final int LOAD_BATCH_ROWS = 20_000;
  private static final int LOADERS = 6;
  private static final double PROBES_PER_SECOND = 20;
  private static final double WHOLE_CHECKS_PER_SECOND = 3;

  /**
   * One step's figures.
   *
   * @param cores the CPU that each kind of server used
   * @param fresh until every node has answered with a batch, of a sample
   * @param checked the answers that were judged, in the warm-up too
   */
  public record Result(
      int patchesPerSecond,
      int searchesPerSecond,
      Map<String, Double> cores,
      Distribution save,
      Distribution fresh,
      Map<String, Distribution> search,
      long checked,
      long wrong) {
    public double allCores() {
      return cores.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    /** The timed calls that ended in an error. */
    public long failed() {
      return Stream.concat(Stream.of(save, fresh), search.values().stream())
          .mapToLong(Distribution::unfinished)
          .sum();
    }
  }

  private final Testbed testbed;
  private final List<TidemarkClient> nodes;
  private final int rows;
  private final Shop shop;
  private final Zipf busy;
  private final PriceRecord record;
  private final SplittableRandom random;

  /** Loads the rows, in place of any earlier collection of the benchmark's. */
  public PatchFeed(Testbed testbed, List<String> urls, int rows, long seed) {
    this.testbed = testbed;
    this.rows = rows;
    nodes = urls.stream().map(testbed::direct).toList();
    shop = new Shop(seed);
    busy = new Zipf(rows, 1, 10);
    record = new PriceRecord(rows);
    random = new SplittableRandom(seed);
    load();
  }

  private void load() {
    if (testbed.admin().collections().stream().anyMatch(each -> each.name().equals(NAME))) {
      testbed.admin().drop(NAME);
    }
    // The record knows words as they are written, so no analyzer may join their forms.
    String definition =
        """
        {"copies": 2, "fields": %s, "indexes": {"title": %s, "body": %<s}}"""
            .formatted(Shop.FIELDS, "{\"analyzer\": \"standard\"}");
    testbed.admin().create(NAME, Json.MAPPER.readValue(definition, CreateRequest.class));
    Parallel.forEach(
        IntStream.iterate(0, from -> from < rows, from -> from + LOAD_BATCH_ROWS).boxed().toList(),
        LOADERS,
        from -> {
          var body = new StringBuilder();
          for (int row = from; row < Math.min(rows, from + LOAD_BATCH_ROWS); row++) {
            Shop.Item item = shop.item(row);
            record.loaded(row, item);
            body.append(shop.line(row, item));
          }
          save(body.toString().getBytes(UTF_8));
        });
    Clock.await(
        Duration.ofMinutes(5),
        Duration.ofMillis(200),
        () -> testbed.admin().status(NAME).state() == State.SETTLED);
  }

  public Result run(int patchesPerSecond, int searchesPerSecond, Duration warmup, Duration timed) {
    long origin = Clock.after(warmup);
    long end = origin + timed.toNanos();
    var saves = new Stopwatch(origin);
    var fresh = new Stopwatch(origin);
    var searches = new Stopwatch(origin);
    var cores = new TreeMap<String, Double>();
    double batches = (double) patchesPerSecond / BATCH_ROWS;
    try (ExecutorService feeds = Executors.newFixedThreadPool(2)) {
      feeds.execute(
          paced(
              batches,
              end,
              (dice, due) -> write(dice, PROBES_PER_SECOND / batches, due, saves, fresh)));
      feeds.execute(
          paced(
              searchesPerSecond,
              end,
              (dice, due) ->
                  search(dice, WHOLE_CHECKS_PER_SECOND / searchesPerSecond, due, searches)));
      ProcessWatch.ofServers(testbed.pids(), origin, end)
          .forEach((role, used) -> cores.put(role, 1e3 * used.cpuSeconds() / timed.toMillis()));
    }
    return new Result(
        patchesPerSecond,
        searchesPerSecond,
        cores,
        saves.timings().all(),
        fresh.timings().all(),
        searches.timings().byKind(),
        record.unjudged(),
        record.judge());
  }

  /** What starts each call when it is due, and then waits for all of them. */
  private Runnable paced(double perSecond, long end, ObjLongConsumer<SplittableRandom> call) {
    SplittableRandom own = random.split();
    return () -> {
      try (ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor()) {
        for (long at = System.nanoTime();
            perSecond > 0 && at - end < 0;
            at += (long) (1e9 / perSecond)) {
          long due = at;
          SplittableRandom dice = own.split();
          Clock.sleepUntil(due);
          calls.execute(() -> call.accept(dice, due));
        }
      }
    };
  }

  private void write(
      SplittableRandom dice, double probed, long due, Stopwatch saves, Stopwatch fresh) {
    var batch = new PatchBatch(Stream.generate(() -> patch(dice)).limit(BATCH_ROWS).toList());
    var change = new AtomicLong();
    time(saves, "", due, () -> change.set(save(batch.body())));
    if (change.get() == 0) {
      return;
    }
    record.saved(change.get(), batch);
    if (dice.nextDouble() < probed) {
      SearchRequest probe =
          SearchRequest.builder()
              .ids(List.of(Shop.id(batch.patches().getFirst().row())))
              .minChange(change.get())
              .build();
      time(
          fresh,
          "",
          due,
          () ->
              Parallel.forEach(
                  nodes, nodes.size(), node -> record.answered(null, node.search(NAME, probe))));
    }
  }

  private PatchBatch.Patch patch(SplittableRandom dice) {
    int row =
        dice.nextBoolean()
            ? dice.nextInt(rows)
            : new SplittableRandom(busy.draw(dice)).nextInt(rows);
    return new PatchBatch.Patch(row, dice.nextBoolean() ? Shop.price(dice) : 0, Shop.inStock(dice));
  }

  private void search(SplittableRandom dice, double whollyChecked, long due, Stopwatch searches) {
    Shopping search = Shopping.draw(shop, dice);
    time(
        searches,
        search.kind().name(),
        due,
        () -> {
          SearchResponse response = testbed.client().search(NAME, search.request(shop));
          record.answered(dice.nextDouble() < whollyChecked ? search : null, response);
        });
  }

  private static void time(Stopwatch watch, String kind, long due, Runnable call) {
    try {
      call.run();
      watch.finished(NAME, kind, due);
    } catch (RuntimeException _) {
      watch.neverFinished(NAME, kind, due);
    }
  }

  private long save(byte[] body) {
    return testbed.client().write(NAME, body, UUID.randomUUID().toString());
  }
}
