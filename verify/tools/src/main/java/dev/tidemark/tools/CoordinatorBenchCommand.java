package dev.tidemark.tools;

import dev.tidemark.bench.coordinators.CoordinatorBenchmark;
import dev.tidemark.bench.report.Timings;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Workloads;
import dev.tidemark.cli.ByteSize;
import dev.tidemark.cli.Output;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "coordinators",
    showDefaultValues = true,
    description = {
      "Time three real coordinators under small writes, with stand-in nodes on real sockets.",
      "It needs Linux. It exits with 1 unless every write is saved, and reaches each of its copies"
          + " once and in order."
    })
final class CoordinatorBenchCommand implements Callable<Integer> {
  private static final int NODES_A_WORKER = 12;
  private static final long LEAST_NODE_BYTES = 16 << 20;

  @Mixin Output output;

  @Option(names = "--nodes", description = "Stand-in nodes.")
  int nodes = 300;

  @Option(
      names = "--node-memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      defaultValue = "1g",
      description = "Each one's budget, which takes no real memory.")
  long nodeMemory;

  @Option(names = "--fill", description = "The share of the budgets that the rows take.")
  double fill = 0.82;

  @Option(names = "--collections", description = "Each has two copies of 16 to 64 shards.")
  int collections = 1_200;

  @Option(names = "--writes", paramLabel = "RATE", description = "Writes a second.")
  int writes = 20_000;

  @Option(names = "--uniform", description = "Make all collections equally busy.")
  boolean uniform;

  @Option(names = "--warmup", description = "Untimed seconds.")
  int warmup = 150;

  @Option(names = "--seconds", description = "Timed seconds.")
  int seconds = 60;

  @Option(names = "--seed", description = "Without it, a new one.")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Change a setting of prices-full, such as cluster.workers=4.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--dir", description = "Keep the servers' data and logs in this new directory.")
  @Nullable Path dir;

  @Override
  public Integer call() throws IOException {
    if (nodes < 3 || writes < 1 || nodeMemory < LEAST_NODE_BYTES) {
      throw new ParameterException(
          output.spec.commandLine(), "it needs three nodes of 16m, and a write a second");
    }
    if (dir != null && Files.exists(dir.resolve("logs"))) {
      throw new ParameterException(output.spec.commandLine(), dir + " holds an earlier cluster");
    }
    var benchmark = new CoordinatorBenchmark(workload(), seed, output::note);
    output.note("seed " + seed);
    Path home = dir != null ? dir : Files.createTempDirectory("tidemark-bench");
    try {
      CoordinatorBenchmark.Result result = benchmark.run(home);
      output.result(result, () -> describe(result));
      return result.faults().isEmpty() ? 0 : 1;
    } finally {
      if (dir == null) {
        Trees.delete(home);
      }
    }
  }

  private Workload workload() {
    var all = new LinkedHashMap<String, String>();
    all.put("cluster.nodes", Integer.toString(nodes));
    all.put("cluster.workers", Integer.toString(Math.ceilDiv(nodes, NODES_A_WORKER)));
    all.put("cluster.budget_bytes", Long.toString(nodeMemory));
    all.put("cluster.fill", Double.toString(fill));
    all.put("data.collections", Integer.toString(collections));
    all.put("seals.rate", Integer.toString(writes));
    all.put("warmup_seconds", Integer.toString(warmup));
    all.put("seconds", Integer.toString(seconds));
    if (uniform) {
      all.put("searches.collection_skew", "0");
    }
    all.putAll(settings);
    return Workloads.of("prices-full", null, all);
  }

  private static String describe(CoordinatorBenchmark.Result result) {
    return """
        %d writes saved and %d not; refusals: %s
        %d flushes, %d failed jobs; %.1f%% full at the end
        saved: %.0f a second
        save: %s
        freshness: %s
        CPU for each write: %.1f us on the planner's thread, %.1f us in the whole leader
        the stand-ins kept %.1f cores busy
        %s"""
        .formatted(
            result.saved(),
            result.unsaved(),
            result.refusals(),
            result.flushes(),
            result.failedJobs(),
            100 * result.fill(),
            result.savedRate(),
            describe(result.saves()),
            describe(result.freshness()),
            result.plannerCpuUs(),
            result.leaderCpuUs(),
            result.standInCores(),
            result.faults().isEmpty()
                ? "every write reached each of its copies once and in order"
                : result.faults().stream()
                    .collect(Collectors.joining("\nFAILED: ", "FAILED: ", "")));
  }

  private static String describe(Timings timings) {
    return "p50 %.1f ms, p99 %.1f ms, longest %.1f ms; the worst collection's p99 %.1f ms"
        .formatted(
            timings.all().p50Ms(),
            timings.all().p99Ms(),
            timings.all().maxMs(),
            timings.worstCollectionP99Ms());
  }
}
