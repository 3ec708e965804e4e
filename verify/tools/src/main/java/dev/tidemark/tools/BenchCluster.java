package dev.tidemark.tools;

import dev.tidemark.bench.run.Testbed;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToIntFunction;
import picocli.CommandLine.Option;

/** The cluster of a benchmark that has one collection: a running one, or three nodes of its own. */
final class BenchCluster {
  @Option(
      names = "--url",
      split = ",",
      description = "Use this running cluster, and replace the benchmark's collection there.")
  List<String> urls = List.of();

  @Option(names = "--pid", split = ",", description = "Its processes, to measure their CPU.")
  List<Long> pids = List.of();

  /** Runs a benchmark. Any nodes that are started for it have this budget. */
  int use(long budgetBytes, ToIntFunction<Testbed> benchmark) throws IOException {
    Path dir = Files.createTempDirectory("tidemark-feed");
    try (Testbed testbed =
        urls.isEmpty()
            ? Testbed.of(
                LocalCluster.in(dir)
                    .nodes(3)
                    .memory(budgetBytes)
                    .faultHooks(false)
                    .eventLogs(false)
                    .start())
            : Testbed.running(urls, TidemarkClient::builder, pids, null)) {
      return benchmark.applyAsInt(testbed);
    } finally {
      Trees.delete(dir);
    }
  }

  List<String> urlsOf(Testbed testbed) {
    return urls.isEmpty() ? testbed.local().urls().stream().map(URI::toString).toList() : urls;
  }
}
