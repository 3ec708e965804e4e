package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.history.Event.Exited;
import dev.tidemark.bench.chaos.history.Event.Neighbour;
import dev.tidemark.bench.chaos.history.Event.Nodes;
import dev.tidemark.bench.chaos.history.Event.Returned;
import dev.tidemark.bench.chaos.history.Event.Save;
import dev.tidemark.bench.chaos.history.Event.Stopped;
import dev.tidemark.bench.chaos.history.Event.Woken;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.bench.chaos.history.History;
import java.util.function.Predicate;

/** Checks how processes ended, woke from a long pause, caught up, and treated another cluster. */
final class ProcessCheck {
  /** A node that takes this long to stop is killed. */
  private static final long STOP_US = 10_000_000;

  private ProcessCheck() {}

  static void check(History history, Findings findings) {
    for (Exited exit : history.all(Exited.class)) {
      findings.breach(Rule.NO_CRASH, exit.timeUs(), exit.process() + " ended by itself");
    }
    for (Stopped stop : history.all(Stopped.class)) {
      findings.count("graceful stops");
      findings.measure("s at most for a node to stop", (stop.untilUs() - stop.fromUs()) / 1e6);
      if (stop.untilUs() - stop.fromUs() >= STOP_US) {
        findings.breach(Rule.GRACEFUL, stop.fromUs(), stop.process() + " had to be killed");
      }
    }
    history.all(Woken.class).forEach(woken -> check(woken, history, findings));
    history.all(Returned.class).forEach(returned -> check(returned, findings));
    for (Neighbour neighbour : history.all(Neighbour.class)) {
      findings.count("reused addresses");
      if (!neighbour.found().equals(neighbour.made())) {
        findings.breach(Rule.OWN_CLUSTER, neighbour.timeUs(), neighbour.toString());
      }
    }
  }

  private static void check(Returned returned, Findings findings) {
    if (returned.untilUs() - returned.fromUs() > DeadlineCheck.ARRIVE_US) {
      findings.breach(Rule.DEADLINE, returned.fromUs(), "not caught up: " + returned.what());
    } else if (returned.snapshots() == 0) {
      findings.breach(Rule.EVIDENCE, returned.fromUs(), "none was installed: " + returned.what());
    } else {
      findings.count("installed snapshots");
    }
  }

  /** Only the time until the next fault counts, since a restart would hide a deaf process. */
  private static void check(Woken woken, History history, Findings findings) {
    findings.count("long pauses");
    long limitUs = Math.min(woken.untilUs(), woken.fromUs() + DeadlineCheck.ARRIVE_US);
    Predicate<Exchange> inTime = it -> it.sentUs() >= woken.fromUs() && it.doneUs() <= limitUs;
    if (history.all(Nodes.class).stream()
        .noneMatch(sample -> sample.areUp() && inTime.test(sample.exchange()))) {
      findings.breach(Rule.DEADLINE, woken.fromUs(), "a node stayed cut off after " + woken.what());
    } else if (history.all(Save.class).stream()
        .map(Save::exchange)
        .noneMatch(inTime.and(Exchange::succeeded))) {
      findings.breach(Rule.DEADLINE, woken.fromUs(), "nothing was saved after " + woken.what());
    }
  }
}
