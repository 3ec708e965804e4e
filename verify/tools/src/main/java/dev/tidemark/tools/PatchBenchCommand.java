package dev.tidemark.tools;

import dev.tidemark.bench.patches.PatchFeed;
import dev.tidemark.bench.patches.PatchFeed.Result;
import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.cli.Output;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "patches",
    description = {
      "Measure a feed of prices and stock into one large collection, and searches beside it.",
      "It exits with 1 if an answer is wrong or a call fails."
    })
final class PatchBenchCommand implements Callable<Integer> {
  /** Each of three nodes gets about three times what a copy takes. */
  private static final long BUDGET_PER_ROW = 800;

  /** A later step needs only this long to leave the last one behind. */
  private static final int SETTLING_SECONDS = 3;

  @Option(names = "--rows", description = "Default: 5000000.")
  int rows = 5_000_000;

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "N",
      description = "Patched rows a second, each without searches. Default: 20000,10000.")
  List<Integer> rates = List.of(20_000, 10_000);

  @Option(
      names = "--searches",
      paramLabel = "N",
      description = "Searches a second, before any patch and beside the last rate. Default: 600.")
  int searches = 600;

  @Option(
      names = "--warmup",
      description = "Untimed seconds before the first searches and the first patches. Default: 60.")
  int warmup = 60;

  @Option(names = "--seconds", description = "Timed seconds of each step. Default: 60.")
  int seconds = 60;

  @Option(names = "--seed", description = "Default: a new one.")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Mixin BenchCluster cluster;
  @Mixin Output output;

  private final List<Result> results = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (rows < 1 || seconds < 1 || searches < 0 || rates.stream().anyMatch(rate -> rate < 1)) {
      throw new IllegalArgumentException(
          "--rows, --rates and --seconds must be at least 1, and --searches at least 0");
    }
    output.note("seed " + seed);
    return cluster.use(Math.max(256L << 20, BUDGET_PER_ROW * rows), this::run);
  }

  private int run(Testbed testbed) {
    var feed = new PatchFeed(testbed, cluster.urlsOf(testbed), rows, seed);
    Result unpatched = searches == 0 ? null : step(feed, 0, searches);
    rates.forEach(rate -> step(feed, rate, 0));
    if (unpatched != null) {
      double ofPatches = results.getLast().allCores();
      double ofBoth = step(feed, rates.getLast(), searches).allCores();
      output.note(
          "searches take %.2f times the CPU beside patches"
              .formatted((ofBoth - ofPatches) / unpatched.allCores()));
    }
    return results.stream().allMatch(result -> result.wrong() + result.failed() == 0) ? 0 : 1;
  }

  private Result step(PatchFeed feed, int patches, int searchRate) {
    boolean warm = results.stream().anyMatch(earlier -> earlier.patchesPerSecond() > 0);
    Duration untimed = Duration.ofSeconds(warm ? Math.min(warmup, SETTLING_SECONDS) : warmup);
    Result result = feed.run(patches, searchRate, untimed, Duration.ofSeconds(seconds));
    results.add(result);
    output.result(result, () -> line(result));
    return result;
  }

  private static String line(Result result) {
    int patches = result.patchesPerSecond();
    var line = new StringJoiner("; ");
    line.add("%d patches and %d searches a second".formatted(patches, result.searchesPerSecond()));
    var cores = new StringJoiner(", ", "cores: ", "");
    result.cores().forEach((role, used) -> cores.add("%s %.2f".formatted(role, used)));
    line.add(cores.toString());
    if (patches == 0 || result.searchesPerSecond() == 0) {
      line.add(
          "%.0f us each"
              .formatted(1e6 * result.allCores() / (patches + result.searchesPerSecond())));
    }
    if (patches > 0) {
      line.add(times("saved", result.save())).add(times("fresh", result.fresh()));
    }
    result.search().forEach((kind, all) -> line.add(times(kind.toLowerCase(Locale.ROOT), all)));
    return line
        + "; %d failed, %d of %d answers wrong"
            .formatted(result.failed(), result.wrong(), result.checked());
  }

  private static String times(String what, Distribution times) {
    return "%s p50 %.1f p99 %.1f max %.0f ms"
        .formatted(what, times.p50Ms(), times.p99Ms(), times.maxMs());
  }
}
