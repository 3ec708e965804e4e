package dev.tidemark.tools;

import dev.tidemark.api.Json;
import dev.tidemark.bench.Benchmark;
import dev.tidemark.bench.machines.MachineRun;
import dev.tidemark.bench.opensearch.OpenSearch;
import dev.tidemark.bench.opensearch.PeerRun;
import dev.tidemark.bench.prices.GeneratorCeiling;
import dev.tidemark.bench.report.Plot;
import dev.tidemark.bench.report.Point;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.report.Summary;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.cli.ConnectionOptions;
import dev.tidemark.cli.Output;
import dev.tidemark.cli.TopologyOptions;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterFile;
import dev.tidemark.local.MachineShare;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = {
      "Measure freshness, latency and cost under load, and check the answers.",
      "It starts a cluster of its own unless --url or --topology names one, where it replaces any collections"
          + " named bench-WORKLOAD-N. It exits with 1 if a guard fails."
    },
    subcommands = {
      BenchCommand.Show.class,
      BenchCommand.Watch.class,
      BenchCommand.Ceiling.class,
      EngineBenchCommand.class,
      StorageBenchCommand.class,
      RelevanceBenchCommand.class,
      StoreBenchCommand.class,
      BigBenchCommand.class,
      FeedBenchCommand.class,
      PatchBenchCommand.class,
      PlannerBenchCommand.class,
      CoordinatorBenchCommand.class,
      TypingBenchCommand.class,
      TenantsBenchCommand.class,
      ProtocolBenchCommand.class,
      BenchCommand.Merge.class,
      BenchCommand.Peer.class,
      BenchCommand.Points.class,
      BenchCommand.Draw.class
    })
final class BenchCommand implements Callable<Integer> {
  @Mixin BenchOptions options;
  @Mixin Result result;
  @Mixin ConnectionOptions connection;

  @Option(
      names = "--dir",
      description =
          "Keep its own cluster's data and logs here. Default: a temporary directory. With"
              + " --topology or --url, the --dir of 'up'.")
  @Nullable Path dir;

  @Option(names = "--load-only", description = "Stop once the rows are loaded. Use with --record.")
  boolean loadOnly;

  @ArgGroup(exclusive = false)
  @Nullable TopologyOptions topology;

  @Override
  public Integer call() throws IOException {
    Output output = result.output;
    if (topology != null) {
      return runShare(
          topology.share(
              output.spec, "--url", "--part", "--start-at", "--pid", "--record", "--slow-store"));
    }
    Benchmark benchmark = options.benchmark(output);
    output.note("seed " + benchmark.plan().seed());
    benchmark.plan().requireRecordFits(Runtime.getRuntime().maxMemory());
    if (output.spec.commandLine().getParseResult().hasMatchedOption("--url")) {
      return run(benchmark, Testbed.running(connection.urls, this::builder, pids(), dir));
    }
    Path home = dir != null ? dir : Files.createTempDirectory("tidemark-bench");
    try {
      return run(benchmark, benchmark.startCluster(home));
    } finally {
      if (dir == null) {
        Trees.delete(home);
      }
    }
  }

  /** The processes of a running cluster that are on this machine. */
  private List<Long> pids() {
    return dir == null || !options.pids.isEmpty() || !Files.exists(dir.resolve(ClusterFile.NAME))
        ? options.pids
        : ClusterFile.read(dir).processes().stream().map(ClusterFile.Entry::pid).toList();
  }

  private int runShare(MachineShare share) throws IOException {
    Path home = Objects.requireNonNullElse(dir, Path.of("data"));
    var run =
        new MachineRun(share, home, options.workloadOn(share.topology()), result.output::note);
    Optional<Report> merged = run.execute(options.seed, loadOnly);
    return merged.isPresent() ? result.print(merged.get()) : 0;
  }

  private int run(Benchmark benchmark, Testbed testbed) throws IOException {
    try (testbed) {
      if (loadOnly) {
        benchmark.load(testbed);
        return 0;
      }
      return result.print(benchmark.run(testbed));
    }
  }

  private TidemarkClient.Builder builder(List<String> urls) {
    try {
      return connection.builder(urls);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Where a report goes. */
  static final class Result {
    @Mixin Output output;

    @Option(names = "--out", paramLabel = "FILE", description = "Also write the JSON report here.")
    @Nullable Path file;

    int print(Report report) throws IOException {
      output.result(report, () -> Summary.of(report));
      if (file != null) {
        Files.write(file, Json.write(report));
      }
      return report.passed() ? 0 : 1;
    }
  }

  @Command(name = "plan", description = "Show a workload's settings, size and node budget.")
  static final class Show implements Runnable {
    @Mixin BenchOptions options;
    @Mixin Output output;

    record Shown(Workload workload, long seed, long rows, long budgetBytes) {}

    @Override
    public void run() {
      Plan plan = options.benchmark(output).plan();
      long rows = plan.allDatasets().stream().mapToLong(Dataset::rows).sum();
      var shown = new Shown(plan.workload(), plan.seed(), rows, plan.budgetBytes());
      output.result(
          shown, () -> Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(shown));
    }
  }

  @Command(name = "watch", description = "Measure --pid processes where no generator runs.")
  static final class Watch implements Callable<Integer> {
    @Mixin BenchOptions options;
    @Mixin Result result;

    @Override
    public Integer call() throws IOException {
      return result.print(options.benchmark(result.output).watch(options.pids));
    }
  }

  @Command(
      name = "ceiling",
      description = "Measure the generator of prices against a trivial server.")
  static final class Ceiling implements Runnable {
    @Mixin BenchOptions options;
    @Mixin Output output;

    @Override
    public void run() {
      var measured = new GeneratorCeiling(options.benchmark(output).plan()).measure(output::note);
      output.result(measured, measured::text);
    }
  }

  @Command(name = "opensearch", description = "Offer the text workload to an OpenSearch cluster.")
  static final class Peer implements Callable<Integer> {
    @Mixin BenchOptions options;
    @Mixin Result result;

    @Option(names = "--url", split = ",", required = true, description = "Each of its nodes.")
    List<String> urls = List.of();

    @Option(names = "--loaded", description = "Use the indexes that a run with this seed left.")
    boolean loaded;

    @Option(names = "--refresh", description = "Write with refresh=true.")
    boolean refresh;

    @Option(
        names = "--probe",
        description = "Also probe for freshness and partial answers, which costs it CPU.")
    boolean probe;

    @Override
    public Integer call() throws IOException {
      Plan plan = options.benchmark(result.output).plan();
      try (var peer = new OpenSearch(urls)) {
        var run = new PeerRun(peer, plan, refresh, probe, result.output::note);
        if (!loaded) {
          run.load();
        }
        return result.print(run.execute(options.pids));
      }
    }
  }

  @Command(name = "points", description = "Print the main figures of JSON reports, one to a row.")
  static final class Points implements Runnable {
    @Mixin Output output;

    @Option(names = "--line", required = true, description = "Names their line in a plot.")
    String line = "";

    @Parameters(arity = "1..*", paramLabel = "REPORT")
    List<Path> files = List.of();

    @Override
    public void run() {
      List<Point> points = files.stream().map(file -> Point.of(line, Report.read(file))).toList();
      output.result(points, () -> Point.table(points));
    }
  }

  @Command(name = "plot", description = "Draw what 'bench points' printed as an SVG chart.")
  static final class Draw implements Callable<Integer> {
    @Mixin Output output;

    @Option(names = "-x", description = "${COMPLETION-CANDIDATES}. Default: offered.")
    Point.Figure x = Point.Figure.OFFERED;

    @Option(
        names = "-y",
        split = ",",
        description = "The same, or several for a chart each. Default: search_p99.")
    List<Point.Figure> y = List.of(Point.Figure.SEARCH_P99);

    @Parameters(paramLabel = "FILE")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
      String svg = Plot.svg(x, y, Point.parse(Files.readAllLines(file)));
      output.result(svg, () -> svg);
      return 0;
    }
  }

  @Command(name = "merge", description = "Join the JSON reports of one run's machines.")
  static final class Merge implements Callable<Integer> {
    @Mixin Result result;

    @Parameters(arity = "1..*", paramLabel = "REPORT")
    List<Path> files = List.of();

    @Override
    public Integer call() throws IOException {
      Report all = files.stream().map(Report::read).reduce(Report::plus).orElseThrow();
      if (all.parts().stream().anyMatch(part -> part.count() != all.parts().size())) {
        throw new IllegalArgumentException("some parts are missing: there are " + all.parts());
      }
      return result.print(all);
    }
  }
}
