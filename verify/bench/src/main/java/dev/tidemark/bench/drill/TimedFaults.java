package dev.tidemark.bench.drill;

import dev.tidemark.bench.prices.RestoreCheck;
import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Tally;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.client.Admin;
import dev.tidemark.client.RollingRestart;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.status.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Faults at stated times, which may overlap. Each is reported with the worst that happened to the
 * calls that were due from a second before it until a second before the next.
 */
record TimedFaults(List<TimedFault> faults) implements Drill {
  @Override
  public boolean isHealthy() {
    return false;
  }

  @Override
  public void requireFits(Workload workload) {
    long wipes = faults.stream().filter(fault -> fault.action() == TimedFault.Action.WIPE).count();
    if (wipes > (workload.prices() != null && workload.cluster().cells() == 1 ? 1 : 0)) {
      throw new IllegalArgumentException(
          "only prices takes wipe:coordinators, once, and in one cell");
    }
  }

  @Override
  public void perform(Run run) {
    Set<String> afflicted = ConcurrentHashMap.newKeySet();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      faults.forEach(
          fault -> threads.execute(run.tally().guarded(() -> inflict(run, fault, afflicted))));
    }
    run.schedule().reachSecond(run.plan().workload().seconds());
  }

  private void inflict(Run run, TimedFault fault, Set<String> afflicted) {
    boolean wipes = fault.action() == TimedFault.Action.WIPE;
    int notice = wipes ? (int) RestoreCheck.ALLOWED_LOSS.toSeconds() : 0;
    boolean inTime = run.schedule().reachSecond(fault.second() - notice);
    run.tally().require("every fault falls within the run", inTime, "at " + fault.second() + " s");
    if (!inTime) {
      return;
    }
    if (wipes) {
      String name = "wipe at " + fault.second() + " s";
      run.afterwards(report -> conclude(report, run.tally(), fault, name));
      new LostCoordinators(run, name, Duration.ofSeconds(fault.seconds())).inflict();
      return;
    }
    if (fault.victim().equals(TimedFault.ALL)) {
      restartAll(run, fault);
      return;
    }
    String id =
        candidates(run, fault.victim()).stream()
            .filter(afflicted::add)
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("no process is left for " + fault));
    LocalProcess process = run.testbed().local().process(id);
    run.afterwards(report -> conclude(report, run.tally(), fault, fault.describe(process)));
    fault.inflictOn(process, run.plan().workload().cluster().store());
    process.awaitReady();
    afflicted.remove(id);
  }

  private void restartAll(Run run, TimedFault fault) {
    String name = "restart of all at " + fault.second() + " s";
    run.afterwards(report -> conclude(report, run.tally(), fault, name));
    long start = System.nanoTime();
    RollingRestart.Restarter restarter =
        server -> {
          LocalProcess process = run.testbed().local().process(server.id());
          process.stop();
          process.start();
        };
    Consumer<String> progress =
        step -> run.tally().figure(step + " At, s", (double) run.schedule().second());
    try {
      new RollingRestart(run.testbed().admin(), restarter, Steps.CONVERGE, progress)
          .run(Set.of(RollingRestart.Role.values()), null);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
    run.tally().figure(name + ": took, s", Clock.secondsSince(start));
    run.tally().require("the restart ends under load", !run.schedule().isOver(), name);
  }

  /** The ids that a victim's name may stand for, the first choice first. */
  private static List<String> candidates(Run run, String victim) {
    Admin admin = run.testbed().admin();
    return switch (victim) {
      case "leader" -> List.of(admin.cluster().leader());
      case "follower" -> {
        String leader = admin.cluster().leader();
        yield idsOf(run, Role.COORDINATOR).filter(id -> !id.equals(leader)).toList();
      }
      case "worker" -> idsOf(run, Role.WORKER).toList();
      case "node" ->
          admin.nodes().stream()
              .sorted(Comparator.comparingDouble(NodeStatus::load).reversed())
              .map(NodeStatus::id)
              .toList();
      default -> List.of(victim);
    };
  }

  private static Stream<String> idsOf(Run run, Role role) {
    return run.testbed().local().processes(role).stream().map(LocalProcess::id);
  }

  private void conclude(Report report, Tally tally, TimedFault fault, String name) {
    int from = fault.second() - 1;
    int to =
        faults.stream()
            .mapToInt(other -> other.second() - 1)
            .filter(second -> second > from)
            .min()
            .orElse(Integer.MAX_VALUE);
    Distribution searches = report.searches().between(from, to);
    tally.figure(name + Report.SLOWEST_SAVE, report.saves().between(from, to).maxMs());
    tally.figure(name + ": worst freshness, ms", report.freshness().between(from, to).maxMs());
    tally.figure(name + ": search p99, ms", searches.p99Ms());
    tally.figure(name + ": searches unanswered", (double) searches.unfinished());
  }
}
