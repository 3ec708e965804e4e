package dev.tidemark.tools;

import dev.tidemark.bench.planner.PlannerBenchmark;
import dev.tidemark.cli.Output;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "planner",
    showDefaultValues = true,
    description = {
      "Time the planner's promoting thread against simulated nodes, on this machine.",
      "The run has moving heat, compactions, a scrape each second, and a node that fails."
    })
final class PlannerBenchCommand implements Callable<Integer> {
  @Mixin Output output;

  @Option(names = "--nodes", description = "Each has 200 MiB.")
  int nodes = 300;

  @Option(names = "--collections", description = "Each has two copies of 16 to 64 shards.")
  int collections = 1_200;

  @Option(names = "--rate", description = "Seals a second.")
  int rate = 400;

  @Option(names = "--fill", description = "The share of memory that the copies take.")
  double fill = 0.89;

  @Option(names = "--warmup", description = "Untimed seconds.")
  int warmup = 60;

  @Option(names = "--seconds", description = "Timed seconds.")
  int seconds = 60;

  @Option(names = "--seed", description = "Without it, a new one.")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Override
  public Integer call() throws InterruptedException {
    if (nodes < 3 || collections < 1 || rate < 1 || seconds < 1 || warmup < 0) {
      throw new ParameterException(
          output.spec.commandLine(), "it needs three nodes, a collection, a seal and a second");
    }
    if (!(fill > 0 && fill <= 0.92)) {
      throw new ParameterException(
          output.spec.commandLine(), "--fill must be above 0, and at most 0.92");
    }
    output.note("seed " + seed);
    PlannerBenchmark.Result result =
        new PlannerBenchmark(new PlannerBenchmark.Size(nodes, collections, rate, fill), seed)
            .run(Duration.ofSeconds(warmup), Duration.ofSeconds(seconds), output::note);
    output.result(result, () -> describe(result));
    return 0;
  }

  private static String describe(PlannerBenchmark.Result result) {
    return """
        %d seals saved, %d refused, %d jobs; %.1f%% full at the end
        a turn: p99 %.2f ms, longest %.1f ms (%.1f ms of CPU)
        a seal's wait: p99 %.2f ms, longest %.1f ms
        until it is current: p50 %.1f ms, p99 %.1f ms
        CPU for each seal: %.0f us
        the failed node's copies: %s"""
        .formatted(
            result.seals(),
            result.refusedSeals(),
            result.jobs(),
            100 * result.fill(),
            result.turnP99Ms(),
            result.turnMaxMs(),
            result.turnCpuMaxMs(),
            result.queueP99Ms(),
            result.queueMaxMs(),
            result.currentP50Ms(),
            result.currentP99Ms(),
            result.sealCpuUs(),
            result.repairMs() == null
                ? "not replaced by the end"
                : "replaced %d ms after they were due".formatted(result.repairMs()));
  }
}
