package dev.tidemark.tools;

import dev.tidemark.sim.Seeds;
import dev.tidemark.sim.Tidewell;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Run the planner, keepers and entries under random faults, on a virtual clock.")
final class SimulateCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
  long seed = 0;

  @Option(names = "--seeds", description = "How many to run (default: ${DEFAULT-VALUE}).")
  long seeds = 1_000;

  @Option(names = "--threads", description = "How many to run at once (default: one a core).")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Run one seed, and print all that happens in it.")
  boolean trace;

  @Option(names = "--loaded", description = "Make every seed a busy cluster, not every 50th.")
  boolean loaded;

  @Option(
      names = "--packed",
      description = "Make every seed a cluster that is hard to pack, not every 100th.")
  boolean packed;

  @Option(
      names = "--calls",
      description = "Send late and repeated calls from clients to the catalog.")
  boolean calls;

  @Option(names = "--drafts", description = "Also make drafts, publish, reshard and roll back.")
  boolean drafts;

  @Option(names = "--patches", description = "As --drafts, with patches and revisions too.")
  boolean patches;

  @Option(
      names = "--tails",
      description =
          "Small writes go to tails in every seed, not three in four. Alone, or with --calls.")
  boolean tails;

  @Option(names = "--no-tails", description = "Small writes go to workers in every seed.")
  boolean noTails;

  @Option(
      names = "--sleepers",
      description = "As --tails, with on-demand collections that take turns.")
  boolean sleepers;

  @Option(
      names = "--cluster",
      split = ",",
      paramLabel = "NODES,COLLECTIONS,SEALS_PER_SECOND",
      hideParamSyntax = true,
      description = "Instead, measure one large cluster, such as 300,1200,400.")
  List<Integer> cluster = List.of();

  @Option(
      names = "--seconds",
      description = "How long that cluster takes seals (default: ${DEFAULT-VALUE}).")
  int seconds = 60;

  private long finished;
  private long failed;
  private long events;
  private long simulatedMs;

  @Override
  public Integer call() {
    if (seeds < 1 || threads < 1) {
      throw new ParameterException(command.commandLine(), "--seeds and --threads are at least 1");
    }
    PrintWriter out = command.commandLine().getOut();
    if (!cluster.isEmpty()) {
      measure(out);
      return 0;
    }
    if (Stream.of(loaded, packed, calls, drafts, patches, sleepers, noTails, tails && !calls)
            .filter(given -> given)
            .count()
        > 1) {
      throw new ParameterException(
          command.commandLine(),
          "give only one of --loaded, --packed, --calls, --drafts, --patches, --sleepers, --no-tails and --tails, or else --calls with --tails");
    }
    Seeds.Kind kind =
        loaded
            ? Seeds.Kind.LOADED
            : packed
                ? Seeds.Kind.PACKED
                : calls
                    ? (tails ? Seeds.Kind.TAIL_CALLS : Seeds.Kind.CALLS)
                    : drafts
                        ? Seeds.Kind.DRAFTS
                        : patches
                            ? Seeds.Kind.PATCHES
                            : tails
                                ? Seeds.Kind.TAILS
                                : sleepers
                                    ? Seeds.Kind.SLEEPERS
                                    : noTails ? Seeds.Kind.WITHOUT_TAILS : Seeds.Kind.USUAL;
    long startNanos = System.nanoTime();
    if (trace) {
      Seeds.Outcome outcome = Seeds.run(seed, kind, out::println);
      out.printf("%s; fingerprint %016x%n", outcome.summary(), outcome.fingerprint());
      count(outcome);
    } else {
      Seeds.run(seed, seeds, kind, threads, this::count);
    }
    out.printf(
        "%,d seeds, %,d failed: %,d events and %,d simulated seconds in %,.0f s%n",
        finished, failed, events, simulatedMs / 1_000, (System.nanoTime() - startNanos) / 1e9);
    return failed == 0 ? 0 : 1;
  }

  private void measure(PrintWriter out) {
    if (cluster.size() != 3
        || cluster.getFirst() < 2
        || Collections.min(cluster) < 1
        || seconds < 1
        || cluster.get(1) < 2 * cluster.getFirst()) {
      throw new ParameterException(
          command.commandLine(),
          "--cluster takes at least 2 nodes, 2 collections a node and 1 seal a second");
    }
    Tidewell.Result r =
        new Tidewell(cluster.get(0), cluster.get(1), cluster.get(2)).run(seed, seconds);
    out.printf("memory     %.1f%% full%n", 100 * r.fill());
    out.printf("seals      %,d saved, %,d refused%n", r.seals(), r.refusedSeals());
    out.printf("searches   %,d answered, %,d refused%n", r.answers(), r.refusals());
    out.printf("freshness  p50 %d ms, p99 %d ms, max %d ms%n", r.p50Ms(), r.p99Ms(), r.maxMs());
    out.printf("planner    %,d microseconds a seal%n", r.plannerMicros());
    out.printf(
        "failover   %,d ms to the next promotion, and %,d ms of real work%n",
        r.failoverMs(), r.failoverMicros() / 1_000);
  }

  private void count(Seeds.Outcome outcome) {
    PrintWriter out = command.commandLine().getOut();
    events += outcome.events();
    simulatedMs += outcome.simulatedMs();
    if (outcome.failure() != null) {
      failed++;
      out.printf(
          "seed %d failed at %d ms: %s%n",
          outcome.seed(), outcome.simulatedMs(), outcome.failure());
      if (trace) {
        outcome.failure().printStackTrace(out);
      }
    }
    if (++finished % 5_000 == 0 && finished < seeds) {
      out.printf("%,d seeds so far, %,d failed%n", finished, failed);
    }
  }
}
