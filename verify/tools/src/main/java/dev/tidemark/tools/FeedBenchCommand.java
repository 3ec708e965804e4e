package dev.tidemark.tools;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.bench.feed.Catalogue;
import dev.tidemark.bench.feed.FedCluster;
import dev.tidemark.bench.feed.Feed;
import dev.tidemark.cli.Output;
import dev.tidemark.cli.imports.ReadOptions;
import dev.tidemark.cli.imports.RowSource;
import dev.tidemark.model.Field;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "feed",
    description = {
      "Measure what one-row writes cost, on a cluster like that of 'up'.",
      "It exits with 1 if a row does not end with its last acknowledged revision."
    })
final class FeedBenchCommand implements Callable<Integer> {
  private static final int GENERATED_ROWS = 90_000;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "As for import. Default: made-up products.")
  @Nullable Path file;

  @Option(names = "--writers", split = ",", paramLabel = "N", description = "Default: 16,256.")
  List<Integer> writers = List.of(16, 256);

  @Option(names = "--patches", description = "Send only the field that changes, as a patch.")
  boolean patches;

  @Option(
      names = "--searches",
      paramLabel = "N",
      description = "Also time up to so many searches a second. Their CPU counts as the writes'.")
  int searches;

  @Option(names = "--warmup", description = "Untimed seconds of each step. Default: 30.")
  int warmup = 30;

  @Option(names = "--seconds", description = "Timed seconds of each step. Default: 20.")
  int seconds = 20;

  @Option(names = "--seed", description = "Default: a new one.")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Mixin BenchCluster cluster;
  @Mixin ReadOptions read;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    output.note("seed " + seed);
    Catalogue catalogue = file == null ? Catalogue.generated(seed, GENERATED_ROWS) : read(file);
    return cluster.use(
        256L << 20,
        testbed ->
            run(
                new Feed(
                    new FedCluster(testbed.client(), catalogue, patches), testbed.pids(), seed)));
  }

  private int run(Feed feed) {
    long wrong = 0;
    for (int count : writers) {
      Feed.Result result =
          feed.run(count, searches, Duration.ofSeconds(warmup), Duration.ofSeconds(seconds));
      output.result(result, () -> line(result));
      wrong += result.wrongRows();
    }
    return wrong == 0 ? 0 : 1;
  }

  private Catalogue read(Path from) throws IOException {
    try (var source = new RowSource(from, read, (_, _, _) -> {}, _ -> {})) {
      List<Field> fields = source.inferFields(List.of());
      var rows = new ArrayList<String>();
      source.forEach(
          CreateRequest.of(1, 1, fields).toSpec("feed"),
          (row, _) -> rows.add(row.json().toString()),
          () -> {});
      return new Catalogue(fields, rows);
    }
  }

  private static String line(Feed.Result result) {
    return "%d writers: %.0f writes per CPU-second, %.0f a second; CPU us a write: %s; saved p50 %.1f p99 %.1f max %.0f ms; fresh p50 %.1f p99 %.1f ms; %s%d wrong rows"
        .formatted(
            result.writers(),
            result.writesPerCpuSecond(),
            result.writesPerSecond(),
            result.cpuMicrosPerWrite().entrySet().stream()
                .map(role -> "%s %.0f".formatted(role.getKey(), role.getValue()))
                .collect(Collectors.joining(", ")),
            result.save().p50Ms(),
            result.save().p99Ms(),
            result.save().maxMs(),
            result.fresh().p50Ms(),
            result.fresh().p99Ms(),
            result.search().count() == 0
                ? ""
                : "search p50 %.2f p99 %.1f ms; "
                    .formatted(result.search().p50Ms(), result.search().p99Ms()),
            result.wrongRows());
  }
}
