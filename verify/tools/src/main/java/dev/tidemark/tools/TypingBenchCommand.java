package dev.tidemark.tools;

import dev.tidemark.bench.typing.LuceneTyping;
import dev.tidemark.bench.typing.SearchKind;
import dev.tidemark.bench.typing.Typing;
import dev.tidemark.cli.Output;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "typing",
    description = {
      "Time each kind of search of a large catalogue on one node, beside writes.",
      "It exits with 1 if an answer is wrong or missing, or recall is under 0.95."
    })
final class TypingBenchCommand implements Callable<Integer> {
  private static final long BUDGET_BYTES = 12L << 30;
  private static final int LEAST_ROWS = 1_000;
  private static final int LISTED_FAULTS = 10;

  @Option(names = "--rows", description = "Default: 5000000. There are a tenth as many vectors.")
  int rows = 5_000_000;

  @Option(
      names = "--kinds",
      split = ",",
      paramLabel = "KIND",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  Set<SearchKind> kinds = EnumSet.allOf(SearchKind.class);

  @Option(names = "--searches", description = "Timed searches of each kind. Default: 200.")
  int searches = 200;

  @Option(names = "--warmup", description = "Untimed seconds of each kind. Default: 3.")
  int warmup = 3;

  @Option(names = "--writes", description = "Writes a second. Default: 20.")
  int writes = 20;

  @Option(names = "--seed", description = "Default: a new one.")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Option(names = "--dir", description = "Keep its own cluster's data and logs here.")
  @Nullable Path dir;

  @Option(
      names = "--url",
      description = "Use this running node, and replace its collections bench-typing*.")
  @Nullable String url;

  @Option(
      names = "--pid",
      split = ",",
      description = "With --url: the nodes, to measure their CPU.")
  List<Long> pids = List.of();

  @Option(
      names = "--loaded",
      description =
          "Use the rows that a whole run with this --seed and --rows left at --dir or --url.")
  boolean loaded;

  @Option(names = "--quantize", description = "Keep the vectors in 8 bits.")
  boolean quantize;

  @Option(names = "--titles", paramLabel = "FILE", description = "Real titles, one on each line.")
  @Nullable Path titles;

  @Option(names = "--lucene", description = "Time Lucene instead, in this process.")
  boolean lucene;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    if (rows < LEAST_ROWS || searches < 1) {
      throw new IllegalArgumentException(
          "it needs at least " + LEAST_ROWS + " rows and one search");
    }
    output.note("seed " + seed);
    List<String> real = titles == null ? List.of() : Files.readAllLines(titles);
    var settings =
        new Typing.Settings(
            seed,
            rows,
            kinds,
            searches,
            Duration.ofSeconds(warmup),
            writes,
            loaded,
            quantize,
            real);
    Typing.Result result = url != null && !lucene ? run(settings, url, pids) : runHere(settings);
    output.result(result, () -> table(result));
    return result.faults().isEmpty() ? 0 : 1;
  }

  private Typing.Result runHere(Typing.Settings settings) throws IOException {
    Path home = dir != null ? dir : Files.createTempDirectory("tidemark-typing");
    try {
      return lucene
          ? LuceneTyping.run(settings, home.resolve("lucene"))
          : runCluster(settings, home);
    } finally {
      if (dir == null) {
        Trees.delete(home);
      }
    }
  }

  private Typing.Result runCluster(Typing.Settings settings, Path home) {
    try (LocalCluster cluster =
        LocalCluster.in(home)
            .nodes(1)
            .memory(BUDGET_BYTES)
            .jvmFlags(Role.WORKER, "-Xmx2g")
            .faultHooks(false)
            .eventLogs(false)
            .start()) {
      return run(settings, cluster.url().toString(), List.of(cluster.nodes().getFirst().pid()));
    }
  }

  private Typing.Result run(Typing.Settings settings, String node, List<Long> processes) {
    try (var typing = new Typing(settings, node, processes, output::note)) {
      return typing.run();
    }
  }

  private static String table(Typing.Result result) {
    var lines = new StringJoiner("\n");
    lines.add("%-24s %8s %8s %8s %8s %8s".formatted("ms", "mean", "p50", "p95", "max", "CPU"));
    for (Typing.Figures it : result.kinds()) {
      lines.add(
          "%-24s %8.2f %8.2f %8.2f %8.1f %8.2f%s"
              .formatted(
                  it.kind(),
                  it.meanMs(),
                  it.p50Ms(),
                  it.p95Ms(),
                  it.maxMs(),
                  it.cpuMs(),
                  it.recall() == null ? "" : "  recall %.3f".formatted(it.recall())));
    }
    result.faults().stream().limit(LISTED_FAULTS).forEach(lines::add);
    lines.add(
        "%d answers compared with a scan, %d faults"
            .formatted(result.checked(), result.faults().size()));
    return lines.toString();
  }
}
