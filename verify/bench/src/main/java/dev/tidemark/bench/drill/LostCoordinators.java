package dev.tidemark.bench.drill;

import dev.tidemark.bench.prices.PriceTraffic;
import dev.tidemark.bench.prices.RestoreCheck;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.Run;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.time.Duration;
import java.util.List;

/**
 * Kills every coordinator and wipes its disk, and then restores from the archive as the manual
 * says. The load goes on throughout.
 *
 * @param name what its figures begin with
 * @param outage how long there are no coordinators
 */
record LostCoordinators(Run run, String name, Duration outage) {
  private static final int ALLOWED_SECONDS = 60;

  /** The kill comes {@link RestoreCheck#ALLOWED_LOSS} after this is called. */
  void inflict() {
    List<LocalProcess> coordinators = run.testbed().local().processes(Role.COORDINATOR);
    RestoreCheck check = ((PriceTraffic) run.traffic()).expectRestore();
    Clock.sleep(RestoreCheck.ALLOWED_LOSS);

    long killedAt = System.nanoTime();
    Parallel.forEach(coordinators, coordinators.size(), LocalProcess::wipe);
    Clock.sleep(outage);
    coordinators.forEach(LocalProcess::start);
    coordinators.forEach(LocalProcess::awaitReady);
    check.checkOldNumbers();

    long commandAt = System.nanoTime();
    run.testbed().local().restoreArchive(coordinators.getFirst());
    run.tally().figure(name + ": the command took, s", Clock.secondsSince(commandAt));
    boolean saved = check.awaitWrite();
    double back = Clock.secondsSince(commandAt);
    run.tally().figure(name + Report.WRITES_BACK, back);
    run.tally()
        .require(
            "writes are back within 60 s of the command",
            saved && back <= ALLOWED_SECONDS,
            "%.1f s".formatted(back));

    check.findLosses();
    run.tally()
        .figure(name + ": every collection was checked after, s", Clock.secondsSince(commandAt));
    check.conclude(name, killedAt);
  }
}
