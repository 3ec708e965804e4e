package dev.tidemark.cli;

import dev.tidemark.sim.Seeds;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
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
    long startNanos = System.nanoTime();
    if (trace) {
      Seeds.Outcome outcome = Seeds.run(seed, out::println);
      out.printf("%s; fingerprint %016x%n", outcome.summary(), outcome.fingerprint());
      count(outcome);
    } else {
      Seeds.run(seed, seeds, threads, this::count);
    }
    out.printf(
        "%,d seeds, %,d failed: %,d events and %,d simulated seconds in %,.0f s%n",
        finished, failed, events, simulatedMs / 1_000, (System.nanoTime() - startNanos) / 1e9);
    return failed == 0 ? 0 : 1;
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
