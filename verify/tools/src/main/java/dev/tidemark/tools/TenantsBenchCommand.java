package dev.tidemark.tools;

import dev.tidemark.bench.tenants.TenantsPlan;
import dev.tidemark.bench.tenants.TenantsResult;
import dev.tidemark.bench.tenants.TenantsRun;
import dev.tidemark.cli.ByteSize;
import dev.tidemark.cli.Output;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "tenants",
    description = {
      "Measure wakes, a sweep and a failover among on-demand collections of five times the memory.",
      "It exits with 1 if an answer is wrong or a call fails."
    })
final class TenantsBenchCommand implements Callable<Integer> {

  @Option(names = "--collections", description = "Default: ${DEFAULT-VALUE}.")
  int collections = 100_000;

  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  int nodes = 6;

  @Option(
      names = "--memory",
      converter = ByteSize.class,
      description = "Of each node. The data grows with it. Default: 1g.")
  long memory = 1L << 30;

  @Option(names = "--workers", description = "Default: ${DEFAULT-VALUE}.")
  int workers = 3;

  @Option(
      names = "--searches",
      description = "A second, of the active tenth. Default: ${DEFAULT-VALUE}.")
  int searches = 2_000;

  @Option(names = "--wakes", description = "A second. Default: ${DEFAULT-VALUE}.")
  int wakes = 20;

  @Option(
      names = "--writes",
      description = "A second, half of them to sleepers. Default: ${DEFAULT-VALUE}.")
  int writes = 100;

  @Option(names = "--warmup", description = "Untimed seconds. Default: ${DEFAULT-VALUE}.")
  int warmup = 150;

  @Option(
      names = "--seconds",
      description = "Of wakes from the store, and again from disks. Default: ${DEFAULT-VALUE}.")
  int seconds = 60;

  @Option(
      names = "--sweep-seconds",
      description = "After which the sweep is cut short. Default: ${DEFAULT-VALUE}.")
  int sweepSeconds = 600;

  @Option(names = "--dir", description = "Keep the cluster's files and logs in this new directory.")
  @Nullable Path dir;

  @Option(names = "--seed", description = "Default: a new one.")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    var plan =
        new TenantsPlan(
            collections,
            nodes,
            memory,
            workers,
            searches,
            wakes,
            writes,
            Duration.ofSeconds(warmup),
            Duration.ofSeconds(seconds),
            Duration.ofSeconds(sweepSeconds),
            seed);
    if (dir != null && Files.exists(dir)) {
      throw new IllegalArgumentException(dir + " exists; give a new directory");
    }
    output.note("seed " + seed);
    Path home = dir == null ? Files.createTempDirectory("tidemark-tenants") : dir;
    try {
      TenantsResult result = TenantsRun.in(home, plan, output::note);
      output.result(result, result::text);
      return result.counts() ? 0 : 1;
    } finally {
      if (dir == null) {
        Trees.delete(home);
      }
    }
  }
}
