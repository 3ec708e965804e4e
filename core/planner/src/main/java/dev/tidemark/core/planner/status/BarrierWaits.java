package dev.tidemark.core.planner.status;

import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.session.Sessions;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.status.Findings.Place;
import dev.tidemark.core.planner.status.Findings.Weight;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.ReplicaReport.Pin;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait.Cause;
import java.util.HashMap;
import java.util.HashSet;
import java.util.function.Predicate;

/** The waits that concern the barrier: pins, routes and frees. */
record BarrierWaits(CollectionRuntime runtime, Sessions sessions, Findings findings) {
  void add() {
    // Entries mostly share one route.
    var whole = new HashMap<Long, Boolean>();
    Predicate<Route> isWhole = route -> whole.computeIfAbsent(route.id(), _ -> isWhole(route));
    runtime.replicas().replicas().forEach(entry -> pins(entry, isWhole));
    runtime.replicas().replicas().forEach(this::frees);
    if (findings.state() == State.SETTLED && !runtime.state().superseded().isEmpty()) {
      findings.add(Weight.PASSING, Cause.FREEING, "older versions are being let go", "nothing");
    }
  }

  private boolean isWhole(Route route) {
    var routed = new HashSet<>(route.copies());
    return runtime
        .replicas()
        .isCoveredBy((replica, copy) -> routed.contains(copy) && replica.isInSync(copy));
  }

  private void pins(ReplicaState entry, Predicate<Route> isWhole) {
    long current = runtime.state().current().number();
    String id = entry.node().id();
    long oldest = current;
    for (Pin pin : runtime.barrier().pinsOf(entry)) {
      if (pin.version() < oldest && runtime.state().retained(pin.version()).isPresent()) {
        oldest = pin.version();
      }
    }
    if (oldest < current && entry.node().isLive()) {
      add(
          Cause.PIN,
          entry,
          "searches on entry %s pin version %d".formatted(id, oldest),
          "nothing: a search lasts %d s at most".formatted(Timing.MAX_DEADLINE_MS / 1000),
          0,
          runtime.barrier().supersededMs(oldest));
    } else if (oldest < current) {
      add(
          Cause.PIN,
          entry,
          "entry %s is silent, and may still read version %d".formatted(id, oldest),
          "nothing: its pins expire after %d s of silence".formatted(Timing.PIN_EXPIRY_MS / 1000),
          0,
          runtime.barrier().supersededMs(oldest));
    } else if (entry.isEntry() && awaitsRoute(entry, isWhole)) {
      add(
          Cause.PIN,
          entry,
          "entry %s has yet to acknowledge a whole route to version %d".formatted(id, current),
          "nothing",
          0,
          Math.min(sincePromotion(), runtime.replicas().now() - entry.activeSince()));
    }
  }

  /**
   * Whether an entry may be refusing searches for want of a route. A silent one counts until it
   * expires, since its clients may still reach it.
   */
  private boolean awaitsRoute(ReplicaState entry, Predicate<Route> isWhole) {
    boolean live = entry.node().isLive();
    return runtime
        .barrier()
        .admittedBy(entry)
        .map(route -> (live && runtime.barrier().hasOpenOffer(entry)) || !isWhole.test(route))
        .orElse(live);
  }

  /** A free counts only once the node has said so in a report that reflects the command. */
  private void frees(ReplicaState replica) {
    ReplicaReport report = replica.report();
    String id = replica.node().id();
    long bytes = report == null ? 0 : report.supersededBytes();
    if (report != null && report.failedFrees() > 0) {
      add(
          Cause.FAILED_FREE,
          replica,
          "node %s has failed to free %d objects".formatted(id, report.failedFrees()),
          "they are being retried; restarting the node frees them for certain",
          bytes,
          sincePromotion());
    } else if (bytes > 0) {
      add(
          Cause.FREEING,
          replica,
          "node %s has not yet freed all superseded data".formatted(id),
          "nothing: it goes with the last search that reads it",
          bytes,
          sincePromotion());
    } else if (replica.isPlaced() ? sessions.isUnconfirmed(replica) : report != null) {
      add(
          Cause.FREEING,
          replica,
          "node %s has yet to confirm what it holds".formatted(id),
          "nothing",
          0,
          sincePromotion());
    }
  }

  private long sincePromotion() {
    return runtime.replicas().now() - runtime.promotion().promotedAt();
  }

  private void add(
      Cause cause,
      ReplicaState replica,
      String message,
      String remedy,
      long bytes,
      long waitingMs) {
    findings.add(
        Weight.PASSING,
        cause,
        message,
        remedy,
        Place.at(null, replica.node().id()),
        bytes,
        waitingMs);
  }
}
