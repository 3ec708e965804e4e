package dev.tidemark.tools;

import dev.tidemark.bench.big.BigPlan;
import dev.tidemark.bench.big.BigResult;
import dev.tidemark.bench.big.BigTrial;
import dev.tidemark.cli.Output;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "big",
    description = {
      "Measure segments of 512 MiB on full nodes of 18 GiB, from a slow S3 server.",
      "It exits with 1 if a guard fails, and then keeps that cluster's directory."
    })
final class BigBenchCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TRIAL", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  List<BigTrial> trials = List.of(BigTrial.values());

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      defaultValue = "${env:TIDEMARK_TEST_S3}",
      description = "A throw-away S3 server. Default: the one that with-s3 has started.")
  @Nullable URI endpoint;

  @Option(names = "--scale", description = "Multiplies segments' and nodes' sizes. Default: 1.")
  double scale = 1;

  @Option(
      names = "--stream-mb-s",
      paramLabel = "RATE",
      description = "The rate of one request to the store. Default: 70 times the scale.")
  @Nullable Double streamMbS;

  @Option(
      names = "--worker-heap-mib",
      paramLabel = "N",
      description = "Default: 4096 times the scale, and at least 512.")
  @Nullable Long workerHeapMib;

  @Option(names = "--worker-slots", paramLabel = "N", description = "Default: 8.")
  int workerSlots = 8;

  @Option(
      names = "--by-shard",
      description = "Import batches that each have one shard's rows, which fills the node sooner.")
  boolean byShard;

  @Option(
      names = "--import-workers",
      paramLabel = "N",
      description = "Import with so many workers, and then stop all but one. Default: 1.")
  int importWorkers = 1;

  @Option(
      names = "--away",
      paramLabel = "SECONDS",
      description = "How long a node is down before it returns. Default: 300.")
  int away = 300;

  @Option(names = "--seed", description = "Default: a new one.")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Option(names = "--dir", description = "Keep the clusters' data and logs under this directory.")
  @Nullable Path dir;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    BigPlan plan = plan();
    output.note(
        "seed %d, scale %s, %s MB/s a stream, a worker's heap of %d MiB"
            .formatted(seed, scale, plan.streamMbS(), plan.workerHeapBytes() >> 20));
    Path parent = dir != null ? dir : Path.of(System.getProperty("java.io.tmpdir"));
    boolean passed = true;
    for (BigTrial trial : trials) {
      Path home = Files.createTempDirectory(Files.createDirectories(parent), "big-" + trial + "-");
      output.note(trial + ": in " + home);
      BigResult result = trial.run(plan, home, step -> output.note(trial + ": " + step));
      output.result(result, result::text);
      passed &= result.passed();
      if (result.passed() && dir == null) {
        Trees.delete(home);
      }
    }
    return passed ? 0 : 1;
  }

  private BigPlan plan() {
    if (endpoint == null || !"http".equals(endpoint.getScheme()) || endpoint.getPort() < 0) {
      throw refusal(
          "run it under server/runtime/store/with-s3, or give --endpoint http://HOST:PORT");
    }
    double rate = streamMbS != null ? streamMbS : 70 * scale;
    long heapMib = workerHeapMib != null ? workerHeapMib : Math.max(512, (long) (4096 * scale));
    if (!(scale >= 0.001
        && rate > 0
        && heapMib >= 128
        && workerSlots > 0
        && importWorkers > 0
        && away > 0)) {
      throw refusal(
          "--scale is at least 0.001, --worker-heap-mib at least 128, and the rest more than 0");
    }
    return new BigPlan(
        scale,
        rate,
        heapMib << 20,
        workerSlots,
        byShard,
        importWorkers,
        Duration.ofSeconds(away),
        endpoint,
        seed);
  }

  private ParameterException refusal(String message) {
    return new ParameterException(output.spec.commandLine(), message);
  }
}
