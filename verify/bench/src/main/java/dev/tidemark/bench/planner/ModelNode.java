package dev.tidemark.bench.planner;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.Memory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node that has whatever it is told to hold at once, and admits at whatever it is offered. */
final class ModelNode {
  final NodeInfo info;
  boolean dead;

  private final Map<String, Assignment> assigned = new HashMap<>();
  private final Map<String, ReplicaReport.Pin> admitting = new HashMap<>();
  private Session session = Session.NONE;
  private long applied = -1;
  private long reports;

  ModelNode(NodeInfo info) {
    this.info = info;
  }

  FromPeer hello() {
    return new FromPeer.Hello(info, 1, session, false);
  }

  /**
   * The report that answers a message, if one does.
   *
   * @param waste gives a collection's news of hidden rows
   * @param heat is given with the report if it is due
   */
  @Nullable FromPeer receive(
      ToPeer message,
      Function<String, List<ReplicaReport.Waste>> waste,
      Supplier<@Nullable Map<String, Long>> heat) {
    if (message instanceof ToPeer.Open open) {
      session = open.session();
      applied = -1;
      reports = 0;
      return report(assigned.keySet(), List.of(), waste, null);
    } else if (message instanceof ToPeer.Command command && command.session().equals(session)) {
      applied = command.sequence();
      command.released().forEach(assigned::remove);
      command.assignments().forEach(this::take);
      List<String> changed = command.assignments().stream().map(Assignment::collection).toList();
      return report(changed, command.released(), waste, heat.get());
    }
    return message instanceof ToPeer.Leading && reports == 0 ? hello() : null;
  }

  private void take(Assignment assignment) {
    assigned.put(assignment.collection(), assignment);
    Route offer = assignment.offer();
    if (!assignment.entry()) {
      admitting.remove(assignment.collection());
    } else if (offer != null) {
      admitting.put(assignment.collection(), new ReplicaReport.Pin(offer.id(), offer.version()));
    }
  }

  Set<String> collections() {
    return assigned.keySet();
  }

  private FromPeer report(
      Collection<String> changed,
      List<String> emptied,
      Function<String, List<ReplicaReport.Waste>> waste,
      @Nullable Map<String, Long> heat) {
    var holdings = new ArrayList<ReplicaReport>();
    for (String name : changed) {
      Assignment held = Objects.requireNonNull(assigned.get(name));
      holdings.add(
          new ReplicaReport(
              name,
              held.slices(),
              List.of(),
              List.of(),
              held.staged().stream().map(Assignment.Staged::change).toList(),
              0,
              0,
              0,
              0,
              List.of(),
              admitting.get(name),
              List.of(),
              waste.apply(name),
              List.of(),
              0));
    }
    return new FromPeer.Report(
        session, reports++, applied, Memory.NONE, holdings, emptied, 0, heat, false, false);
  }
}
