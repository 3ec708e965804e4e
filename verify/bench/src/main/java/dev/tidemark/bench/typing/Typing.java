package dev.tidemark.bench.typing;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.PlainHttp;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run: loads the rows, times each kind of search, and then checks a sample of the answers. */
public final class Typing implements AutoCloseable {
  static final int PAGE = 10;

  private static final int CHECKED_OF_A_KIND = 8;
  private static final double LEAST_RECALL = 0.95;
  private static final int VECTOR_BATCH_ROWS = 3_000;

  /**
   * What to run.
   *
   * @param searches of each kind
   * @param warmup of each kind
   * @param loaded whether the cluster still has the rows of an earlier run with this seed
   * @param quantize whether vectors are kept in 8 bits. Recall is still judged by their floats.
   * @param titles real ones for the rows, or none
   */
  public record Settings(
      long seed,
      int rows,
      Set<SearchKind> kinds,
      int searches,
      Duration warmup,
      int writesPerSecond,
      boolean loaded,
      boolean quantize,
      List<String> titles) {}

  /** What one kind of search took. {@code cpuMs} is the nodes', with that of the writes. */
  public record Figures(
      String kind,
      int searches,
      double meanMs,
      double p50Ms,
      double p95Ms,
      double maxMs,
      double cpuMs,
      @Nullable Double recall) {
    static Figures of(
        SearchKind kind, List<Double> millis, long cpuNanos, @Nullable Double recall) {
      double[] sorted = millis.stream().mapToDouble(each -> each).sorted().toArray();
      return new Figures(
          kind.toString(),
          sorted.length,
          Arrays.stream(sorted).average().orElseThrow(),
          sorted[sorted.length / 2],
          sorted[sorted.length * 95 / 100],
          sorted[sorted.length - 1],
          cpuNanos / 1e6 / sorted.length,
          recall);
    }
  }

  /** A run counts only if it has no {@code faults}. */
  public record Result(
      long seed, int rows, List<Figures> kinds, int checked, List<String> faults) {}

  private final Settings settings;
  private final String url;
  private final List<Long> pids;
  private final Consumer<String> progress;
  private final TidemarkClient client;
  private final PlainHttp http = new PlainHttp();
  private final SplittableRandom dice;

  private final Set<Map<String, Object>> sent = new HashSet<>();
  private final List<Supplier<ShopCheck>> sample = new ArrayList<>();
  private final List<Figures> figures = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();

  /** With the node at {@code url}, and the processes of all nodes. */
  public Typing(Settings settings, String url, List<Long> pids, Consumer<String> progress) {
    this.settings = settings;
    this.url = url;
    this.pids = pids;
    this.progress = progress;
    client = TidemarkClient.connect(url);
    dice = new SplittableRandom(settings.seed()).split();
  }

  public Result run() {
    List<SearchKind> kinds = settings.kinds().stream().sorted().toList();
    if (!kinds.stream().allMatch(SearchKind::isOfVectors)) {
      searchTheShop(kinds.stream().filter(kind -> !kind.isOfVectors()).toList());
    }
    if (kinds.stream().anyMatch(SearchKind::isOfVectors)) {
      searchVectors(kinds.stream().filter(SearchKind::isOfVectors).toList());
    }
    return new Result(settings.seed(), settings.rows(), figures, sample.size(), faults);
  }

  private void searchTheShop(List<SearchKind> kinds) {
    var shop = new Shop(settings.seed(), settings.titles());
    var target = new Target(client, "bench-typing");
    var writer = new ShopWriter(shop, target, settings.rows());
    prepare(
        target,
        () -> target.load(Shop.FIELDS, settings.rows(), ShopWriter.BATCH_ROWS, writer::asLoaded));
    var over = new AtomicBoolean();
    RandomGenerator writersDice = dice.split();
    CompletableFuture<?> writing = beside(() -> write(writer, writersDice, over));
    try {
      for (SearchKind kind : kinds) {
        Supplier<List<Ask>> shopper = () -> kind.asks(shop, dice.nextInt(settings.rows()));
        warmUp(target, () -> shopper.get().stream().map(ask -> ask.request).toList());
      }
      for (SearchKind kind : kinds) {
        time(kind, shop, target, beside(kind == SearchKind.GROWING ? writer::grow : () -> {}));
      }
    } finally {
      over.set(true);
      writing.join();
    }
    progress.accept("checking " + sample.size() + " answers");
    faults.addAll(
        ShopCheck.faultsOf(sample.parallelStream().map(Supplier::get).toList(), shop, writer));
    writer.restore();
  }

  private void write(ShopWriter writer, RandomGenerator writersDice, AtomicBoolean over) {
    for (long due = System.nanoTime(); settings.writesPerSecond() > 0 && !over.get(); ) {
      writer.write(writersDice);
      due += 1_000_000_000L / settings.writesPerSecond();
      Clock.sleepUntil(due);
    }
  }

  /** Goes on until there have been enough searches, and {@code work} has ended. */
  private void time(SearchKind kind, Shop shop, Target target, CompletableFuture<?> work) {
    RandomGenerator rows = kind.dice(settings.seed());
    var timer = new SearchTimer(http, url, target, pids);
    var checks = new ArrayList<Supplier<ShopCheck>>();
    while (timer.count() < settings.searches() || !work.isDone()) {
      for (Ask ask : kind.asks(shop, rows.nextInt(settings.rows()))) {
        while (!sent.add(Map.copyOf(ask.request))) {
          ask.skipARow();
        }
        timer.send(ask.request).ifPresent(it -> checks.add(() -> new ShopCheck(shop, ask, it)));
      }
    }
    timer.stop();
    work.join();
    for (int left = CHECKED_OF_A_KIND; left > 0 && !checks.isEmpty(); left--) {
      sample.add(checks.remove(rows.nextInt(checks.size())));
    }
    note(timer, timer.figures(kind, null));
  }

  private void searchVectors(List<SearchKind> kinds) {
    var space = new Embeddings(settings.seed());
    var target = new Target(client, "bench-typing-vectors");
    int rows = settings.rows() / 10;
    prepare(
        target,
        () ->
            target.load(
                Embeddings.fields(settings.quantize()), rows, VECTOR_BATCH_ROWS, space::line));
    for (SearchKind kind : kinds) {
      int buckets = kind == SearchKind.NEAREST ? Embeddings.BUCKETS : Embeddings.BUCKETS / 2;
      warmUp(target, () -> List.of(nearest(space.vector(dice.nextLong()), buckets)));
      var timer = new SearchTimer(http, url, target, pids);
      var found = new ArrayList<Embeddings.Found>();
      for (long number : kind.dice(settings.seed()).longs(settings.searches()).toArray()) {
        List<Integer> hits =
            timer.send(nearest(space.vector(number), buckets)).stream()
                .flatMap(answer -> answer.path("hits").valueStream())
                .map(hit -> Shop.rowOf(hit.path("id").asString()))
                .toList();
        found.add(new Embeddings.Found(number, buckets, hits));
      }
      timer.stop();
      double recall = space.recall(found, rows);
      if (recall < LEAST_RECALL) {
        faults.add("%s has a recall of %.3f, under %.2f".formatted(kind, recall, LEAST_RECALL));
      }
      note(timer, timer.figures(kind, recall));
    }
  }

  private static Map<String, Object> nearest(float[] target, int buckets) {
    Map<String, ?> filter = Map.of("field", "bucket", "lt", buckets);
    return Map.of(
        "vector", Map.of("field", "v", "values", target),
        "filter", buckets < Embeddings.BUCKETS ? List.of(filter) : List.of(),
        "select", List.of());
  }

  private void prepare(Target target, Runnable load) {
    long start = System.nanoTime();
    if (!settings.loaded()) {
      progress.accept("loading " + target.name());
      load.run();
    }
    CollectionStatus status =
        target.awaitCalm(settings.warmup().multipliedBy(settings.loaded() ? 0 : 3));
    progress.accept(
        "%s has settled after %.0f s, with %d MB in %d segments"
            .formatted(
                target.name(),
                Clock.secondsSince(start),
                status.bytes() / 1_000_000,
                status.segments()));
  }

  /** Its pages are a row longer, so that it sends none of the searches that are timed. */
  private void warmUp(Target target, Supplier<List<Map<String, Object>>> requests) {
    var untimed = new SearchTimer(http, url, target, List.of());
    for (long end = Clock.after(settings.warmup()); !Clock.isPast(end); ) {
      for (Map<String, Object> request : requests.get()) {
        var longer = new HashMap<>(request);
        longer.put("limit", PAGE + 1);
        var _ = untimed.send(longer);
      }
    }
  }

  private void note(SearchTimer timer, Figures result) {
    figures.add(result);
    faults.addAll(timer.failures);
    progress.accept("%s: %.2f ms".formatted(result.kind(), result.meanMs()));
  }

  private static CompletableFuture<?> beside(Runnable work) {
    return CompletableFuture.runAsync(work, Thread::startVirtualThread);
  }

  @Override
  public void close() {
    http.close();
    client.close();
  }
}
