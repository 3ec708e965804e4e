package dev.tidemark.bench.typing;

import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.bench.run.Clock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A run of the very searches of {@link Typing} in a {@link LuceneShop}, without HTTP or writes. */
public final class LuceneTyping {
  private final Typing.Settings settings;
  private final Shop shop;
  private final LuceneShop index;
  private final List<String> faults = new ArrayList<>();

  private LuceneTyping(Typing.Settings settings, Shop shop, LuceneShop index) {
    this.settings = settings;
    this.shop = shop;
    this.index = index;
  }

  /** It leaves out the kinds that need vectors or writes. */
  public static Typing.Result run(Typing.Settings settings, Path folder) throws IOException {
    var shop = new Shop(settings.seed(), settings.titles());
    try (var index = new LuceneShop(shop, settings.loaded() ? 0 : settings.rows(), folder)) {
      var run = new LuceneTyping(settings, shop, index);
      var figures = new ArrayList<Typing.Figures>();
      for (SearchKind kind : settings.kinds().stream().sorted().toList()) {
        if (!kind.isOfVectors() && kind != SearchKind.GROWING) {
          figures.add(run.time(kind));
        }
      }
      return new Typing.Result(settings.seed(), settings.rows(), figures, 0, run.faults);
    }
  }

  private Typing.Figures time(SearchKind kind) throws IOException {
    var others = new SplittableRandom(settings.seed());
    for (long end = Clock.after(settings.warmup()); !Clock.isPast(end); ) {
      serveShopper(kind, others, new ArrayList<>());
    }
    RandomGenerator rows = kind.dice(settings.seed());
    var millis = new ArrayList<Double>();
    long cpuNanos = 0;
    while (millis.size() < settings.searches()) {
      cpuNanos += serveShopper(kind, rows, millis);
    }
    return Typing.Figures.of(kind, millis, cpuNanos, null);
  }

  /** Adds the time of each search, and returns the CPU time of all. */
  private long serveShopper(SearchKind kind, RandomGenerator rows, List<Double> millis)
      throws IOException {
    long cpuNanos = 0;
    for (Ask ask : kind.asks(shop, rows.nextInt(settings.rows()))) {
      SearchRequest request = Json.read(Json.write(ask.request), SearchRequest.class);
      cpuNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long start = System.nanoTime();
      long total = index.search(request, ask.words != null && ask.words.hasTypo());
      millis.add((System.nanoTime() - start) / 1e6);
      cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (total == 0 && ask.words != null && request.without().isEmpty()) {
        faults.add(ask.request + " did not find the row that it was made from");
      }
    }
    return cpuNanos;
  }
}
