package dev.tidemark.coordinator;

import dev.tidemark.coordinator.cells.CellHeartbeat;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.RecentFreshness;
import dev.tidemark.wire.Health;
import dev.tidemark.wire.PeerServer;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Gathers every process's release and warnings for the cluster's status. */
final class HealthReports {
  private static final long PERIOD_SECONDS = 1;
  private static final int MAX_WARNINGS = 100;

  private final Wire wire;
  private final PeerServer peers;

  /** Starts to tell the other members of this one, since any of them may come to lead. */
  HealthReports(Wire wire, PeerServer peers, Supplier<List<Member>> others) {
    this.wire = wire;
    this.peers = peers;
    Runnable tell =
        () ->
            others
                .get()
                .forEach(
                    member ->
                        wire.connection(member.address())
                            .send(Health.Report.TOPIC, wire.health().report()));
    var _ = wire.eventLoop().scheduleWithFixedDelay(tell, 0, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  ClusterStatus addTo(
      ClusterStatus status, List<ClusterStatus.Member> members, RecentFreshness recent) {
    var reports = new TreeMap<>(peers.reports());
    reports.put(wire.id(), wire.health().report());
    reports.keySet().removeIf(CellHeartbeat::isAnotherCell);
    var releases = new TreeMap<String, List<String>>();
    var warnings = new ArrayList<String>();
    reports.forEach(
        (id, report) -> {
          releases.computeIfAbsent(report.release(), _ -> new ArrayList<>()).add(id);
          report.warnings().forEach(warning -> warnings.add(id + ": " + warning));
        });
    return status.seenBy(
        wire.id(), members, releases, warnings.stream().limit(MAX_WARNINGS).toList(), recent);
  }
}
