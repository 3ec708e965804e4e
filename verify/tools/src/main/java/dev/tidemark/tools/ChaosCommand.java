package dev.tidemark.tools;

import dev.tidemark.bench.chaos.Chaos;
import dev.tidemark.bench.chaos.check.Judge;
import dev.tidemark.bench.chaos.check.Verdict;
import dev.tidemark.bench.chaos.fault.FaultKind;
import dev.tidemark.bench.chaos.history.History;
import dev.tidemark.cli.ByteSize;
import dev.tidemark.cli.Output;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "chaos",
    description = "Run a workload under faults, and check its history against every promise.",
    subcommands = ChaosCommand.Check.class)
final class ChaosCommand implements Callable<Integer> {
  /** Event logs count in milliseconds, and by the wall clock, which may be slewed. */
  private static final Duration ONE_MACHINE_SKEW = Duration.ofMillis(5);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Of the faults and load. Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Of faults and healing. Default: ${DEFAULT-VALUE}.")
  int rounds = 5;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Of faults in each round. Default: ${DEFAULT-VALUE}.")
  int seconds = 70;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
  Set<FaultKind> faults = EnumSet.allOf(FaultKind.class);

  @Option(
      names = "--engine",
      paramLabel = "COMMAND",
      description = "Have an engine of your own serve every other collection.")
  @Nullable String engine;

  @Option(names = "--coordinators", paramLabel = "N", description = "3, the default, or 5.")
  int coordinators = 3;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "3 or more. Default: ${DEFAULT-VALUE}.")
  int nodes = 5;

  @Option(
      names = "--cells",
      paramLabel = "N",
      description = "Each has its own --coordinators and --nodes. Default: ${DEFAULT-VALUE}.")
  int cells = 1;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Each node's budget. Default: 32m.")
  long memory = 32L << 20;

  @Option(
      names = "--fill",
      paramLabel = "PERCENT",
      description = "Of the nodes' memory. Default: ${DEFAULT-VALUE}.")
  int fill = 85;

  @Option(names = "--collections", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int collections = 6;

  @Option(
      names = "--on-demand",
      description = "Add eight collections that sleep and wake in the memory that --fill leaves.")
  boolean onDemand;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Searches a second. Default: ${DEFAULT-VALUE}.")
  int rate = 200;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Drive the running cluster of these nodes, and cause its faults yourself.")
  List<String> urls = List.of();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A new folder to keep the history and logs in. Default: kept only on a breach.")
  @Nullable Path dir;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    require(seed >= 0, "--seed must not be negative");
    require(
        rounds > 0 && seconds > 0 && collections > 0 && rate > 0,
        "--rounds, --seconds, --collections and --rate must be at least 1");
    require(nodes >= 3, "--nodes must be at least 3");
    require(fill > 0 && fill <= 95, "--fill must be from 1 to 95");
    require(dir == null || !Files.exists(dir), dir + " exists already");
    require(
        engine == null || (collections > 1 && cells == 1 && urls.isEmpty()),
        "--engine needs two or more collections, in one cell of the run's own");
    require(engine == null || !onDemand, "--on-demand does not go with --engine");
    if (engine == null) {
      faults.removeAll(Set.of(FaultKind.KILL_ENGINE, FaultKind.PAUSE_ENGINE));
    }
    Path home = dir != null ? dir : Files.createTempDirectory("tidemark-chaos");
    var chaos =
        new Chaos(
            seed,
            collections,
            onDemand,
            fill / 100.0,
            rate,
            rounds,
            Duration.ofSeconds(seconds),
            line -> output.note(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + line));
    output.note("The history and logs go to " + home);
    if (urls.isEmpty()) {
      chaos.run(new Chaos.Local(cells, coordinators, nodes, memory, faults, engine), home);
    } else {
      chaos.run(urls, home);
    }
    int status = judge(List.of(home), ONE_MACHINE_SKEW, output);
    if (status == 0 && dir == null) {
      Trees.delete(home);
    }
    return status;
  }

  private void require(boolean holds, String message) {
    if (!holds) {
      throw new ParameterException(output.spec.commandLine(), message);
    }
  }

  private static int judge(List<Path> dirs, Duration skew, Output output) throws IOException {
    Verdict verdict = Judge.of(History.read(dirs), skew);
    output.result(verdict, verdict::describe);
    return verdict.passed() ? 0 : 1;
  }

  @Command(name = "check", description = "Check a history, gathered from any number of machines.")
  static final class Check implements Callable<Integer> {
    @Parameters(
        arity = "1..*",
        paramLabel = "DIR",
        description = "Holds *.history and NODE.events files, at any depth.")
    List<Path> dirs = List.of();

    @Option(
        names = "--skew-ms",
        paramLabel = "N",
        description = "How far the machines' clocks may differ. Default: ${DEFAULT-VALUE}.")
    long skewMs = ONE_MACHINE_SKEW.toMillis();

    @Mixin Output output;

    @Override
    public Integer call() throws IOException {
      return judge(dirs, Duration.ofMillis(skewMs), output);
    }
  }
}
