package dev.tidemark.tools;

import dev.tidemark.sim.ModelRun;
import dev.tidemark.sim.reference.Feature;
import dev.tidemark.sim.reference.Verdict;
import dev.tidemark.tools.model.ProcessRun;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "model",
    description = "Check concurrent calls of every kind against a model of what the docs promise.")
final class ModelCommand implements Callable<Integer> {
  private static final int SIMULATED_AT_ONCE = 500;

  @Spec CommandSpec command;

  @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
  long seed = 0;

  @Option(names = "--seeds", description = "How many to run (default: until the time is up).")
  long seeds = Long.MAX_VALUE;

  @Option(names = "--seconds", description = "Start none after this (default: ${DEFAULT-VALUE}).")
  int seconds = 60;

  @Option(names = "--trace", description = "Simulate one seed, and print all that happens in it.")
  boolean trace;

  @Option(names = "--processes", description = "Run on real processes, not in the simulator.")
  boolean processes;

  @Option(
      names = "--launcher",
      description = "With --processes: the tidemark script of another checkout or release to test.")
  @Nullable Path launcher;

  @Option(
      names = "--dir",
      description = "With --processes: where failed runs are kept (default: ${DEFAULT-VALUE}).")
  Path dir = Path.of("target", "model");

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "With --processes: how long a call may take (default: ${DEFAULT-VALUE}).")
  int patience = 120;

  @Option(
      names = "--side-by-side",
      description = "With --processes: the seeds that share a cluster (default: ${DEFAULT-VALUE}).")
  int sideBySide = 24;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "FEATURE",
      description = "Leave out some of: ${COMPLETION-CANDIDATES}.")
  List<Feature> without = List.of();

  @Option(names = "--counts", description = "Say how often each kind of call had each reply.")
  boolean counts;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PrintWriter out = command.commandLine().getOut();
    Set<Feature> features = EnumSet.allOf(Feature.class);
    without.forEach(features::remove);
    Instant end = Instant.now().plusSeconds(seconds);
    var calls = new TreeMap<String, Long>();
    long ran = 0;
    long failed = 0;
    while (ran < (trace ? 1 : seeds) && Instant.now().isBefore(end)) {
      for (Verdict verdict : run(seed + ran, seeds - ran, features)) {
        ran++;
        verdict.calls().forEach((kind, count) -> calls.merge(kind, count, Long::sum));
        if (verdict.failure() != null) {
          failed++;
          out.println(verdict.failure() + "\n");
        }
      }
    }
    for (Map.Entry<String, Long> kind :
        counts ? calls.entrySet() : Set.<Map.Entry<String, Long>>of()) {
      out.printf("%,9d %s%n", kind.getValue(), kind.getKey());
    }
    long total = calls.values().stream().mapToLong(count -> count).sum();
    out.printf("%,d seeds, %,d failed: %,d calls%n", ran, failed, total);
    return failed == 0 ? 0 : 1;
  }

  private List<Verdict> run(long first, long most, Set<Feature> features)
      throws IOException, InterruptedException, ExecutionException {
    if (!processes) {
      Consumer<String> tracer = trace ? command.commandLine().getOut()::println : null;
      return LongStream.range(first, first + (trace ? 1 : Math.min(most, SIMULATED_AT_ONCE)))
          .parallel()
          .mapToObj(each -> ModelRun.run(each, features, tracer))
          .toList();
    }
    List<String> tidemark =
        launcher == null ? ProcessRun.ownLauncher() : List.of(launcher.toAbsolutePath().toString());
    return new ProcessRun(tidemark, dir, features, Duration.ofSeconds(patience))
        .run(first, (int) Math.min(most, sideBySide));
  }
}
