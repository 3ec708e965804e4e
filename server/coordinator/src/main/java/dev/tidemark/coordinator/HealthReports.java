package dev.tidemark.coordinator;

import dev.tidemark.coordinator.cells.CellHeartbeat;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.trace.LastMinute;
import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.UpgradeStatus;
import dev.tidemark.wire.Health;
import dev.tidemark.wire.PeerServer;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gathers every process's release, warnings and failed writes for the cluster's status. */
final class HealthReports {
  private static final long PERIOD_SECONDS = 1;
  private static final int MAX_WARNINGS = 100;

  private final Wire wire;
  private final PeerServer peers;
  private final Supplier<List<Member>> others;

  /** Starts to tell the other members of this one, since any of them may come to lead. */
  HealthReports(Wire wire, PeerServer peers, Supplier<List<Member>> others) {
    this.wire = wire;
    this.peers = peers;
    this.others = others;
    Runnable tell =
        () ->
            others
                .get()
                .forEach(
                    member ->
                        wire.connection(member.address())
                            .send(Health.Report.TOPIC, wire.health().report()));
    var _ = Periodic.schedule(wire.eventLoop(), tell, 0, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * Adds the coordinators and workers to the planner's query nodes, and says what each supports.
   */
  UpgradeStatus addTo(UpgradeStatus planned) {
    var processes = new ArrayList<>(peers.releases());
    processes.add(wire.asMember());
    processes.removeIf(each -> CellHeartbeat.isAnotherCell(each.id()));
    Set<String> present =
        processes.stream().map(UpgradeStatus.Member::id).collect(Collectors.toSet());
    Stream.concat(
            others.get().stream().map(member -> UpgradeStatus.Member.absent(member.id())),
            planned.processes().stream())
        .filter(each -> !present.contains(each.id()))
        .forEach(processes::add);
    processes.sort(Comparator.comparing(UpgradeStatus.Member::id));
    return UpgradeStatus.of(planned.level(), processes);
  }

  ClusterStatus addTo(
      ClusterStatus status, List<ClusterStatus.Member> members, LastMinute recent, int level) {
    var reports = new TreeMap<>(peers.reports());
    reports.put(wire.id(), wire.health().report());
    reports.keySet().removeIf(CellHeartbeat::isAnotherCell);
    var releases = new TreeMap<String, List<String>>();
    var warnings = new ArrayList<String>();
    var problems = new ArrayList<Problem>();
    reports.forEach(
        (id, report) -> {
          releases.computeIfAbsent(report.release(), _ -> new ArrayList<>()).add(id);
          for (String warning : report.warnings()) {
            warnings.add(id + ": " + warning);
            problems.add(
                new Problem(
                    Problem.Kind.WARNING,
                    id,
                    id + " warns: " + warning,
                    "mend what it names; its log says more"));
          }
        });
    members.stream().filter(member -> !member.up()).map(HealthReports::down).forEach(problems::add);
    new WriteProblems(reports).beyond(status.health()).forEach(problems::add);
    recent.problems().forEach(problems::add);
    return status.seenBy(
        wire.id(),
        members,
        releases,
        warnings.stream().limit(MAX_WARNINGS).toList(),
        recent.all(),
        ClusterHealth.of(problems.stream()),
        addTo(UpgradeStatus.of(level, List.of())));
  }

  WriteProblems writes() {
    return new WriteProblems(peers.reports());
  }

  private static Problem down(ClusterStatus.Member member) {
    return new Problem(
        Problem.Kind.COORDINATOR_DOWN,
        member.id(),
        "coordinator %s, at %s, is down".formatted(member.id(), member.address()),
        "start or replace it before another stops: without a majority, writes fail");
  }
}
