package dev.tidemark.core.planner.session;

import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.DirectoryUpdate;
import dev.tidemark.model.NodeInfo;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out what each node has yet to hear of where collections, nodes and workers are. */
final class RoutingTableDiff {
  /** A collection's entries as of a revision. It has none once it is dropped. */
  private record Row(String collection, long revision, List<String> entries) {}

  private final PlannerState planner;
  private final Workers liveWorkers;

  /** The revision of each collection's last row, whether or not the log has it yet. */
  private final Map<String, Long> noted = new HashMap<>();

  // Only what is committed. A revision that a failover took back would be given out again.
  private final NavigableMap<Long, Row> rows = new TreeMap<>();
  private List<Registration> nodes;
  private long revision;
  private long revisionToCome;
  private final long firstRevision;
  private long prunedThrough;
  private List<String> workers = List.of();
  private List<String> unready = List.of();

  /** Most nodes are at the same revision, and share one update. */
  private final Map<Long, DirectoryUpdate> updates = new HashMap<>();

  /** Restored collections share one revision, so rows of the first one are kept by name. */
  private final Map<String, Row> inherited = new LinkedHashMap<>();

  RoutingTableDiff(PlannerState planner, Workers workers) {
    this.planner = planner;
    this.liveWorkers = workers;
    revision = planner.catalog().revision();
    revisionToCome = revision;
    firstRevision = revision;
    nodes = List.copyOf(planner.catalog().nodes());
    for (CollectionState state : planner.catalog().collections()) {
      if (state.placement().following().isEmpty()) {
        continue; // A node that still has entries for a sleeper finds out when it next asks.
      }
      noted.put(state.spec().name(), state.placedAt());
      inherited.put(
          state.spec().name(),
          new Row(state.spec().name(), state.placedAt(), state.placement().entries()));
    }
  }

  void note(ReplicaSet collection) {
    String name = collection.name();
    long at = collection.isDropped() ? planner.catalog().revision() : collection.state().placedAt();
    Long before = noted.get(name);
    boolean hasEntries = !collection.isDropped() && !collection.placement().following().isEmpty();
    if (before == null ? hasEntries : before != at) {
      noted.put(name, at);
      var row =
          new Row(name, at, collection.isDropped() ? List.of() : collection.placement().entries());
      planner
          .output()
          .afterCommit(
              () -> {
                if (inherited.remove(name) == null && before != null) {
                  rows.remove(before);
                }
                rows.put(at, row);
              });
    }
  }

  /** Moves on to the catalog's revision, once the log has it. Every change must have been noted. */
  void announce(Stream<NodeSession> sessions) {
    List<String> live = liveWorkers.addresses();
    List<String> absent =
        planner.nodes().stream().filter(NodeState::isUnready).map(NodeState::id).toList();
    if (!live.equals(workers) || !absent.equals(unready)) {
      workers = live;
      unready = absent;
      updates.clear();
    }
    long latest = planner.catalog().revision();
    if (latest != revisionToCome) {
      revisionToCome = latest;
      List<Registration> registered = List.copyOf(planner.catalog().nodes());
      planner
          .output()
          .afterCommit(
              () -> {
                revision = latest;
                nodes = registered;
                updates.clear();
              });
      forgetDrops(
          sessions
              .filter(session -> session.node.isLive())
              .mapToLong(session -> session.directoryRevision)
              .min()
              .orElse(0));
    }
  }

  /** Every live node has been told of these by now, and any other finds out when it next asks. */
  private void forgetDrops(long told) {
    if (told > prunedThrough) {
      rows.subMap(prunedThrough, false, told, true)
          .values()
          .removeIf(
              row -> row.entries().isEmpty() && noted.remove(row.collection(), row.revision()));
      prunedThrough = told;
    }
  }

  boolean hasOtherWorkers(NodeSession session) {
    return !session.workers.equals(workers);
  }

  @Nullable DirectoryUpdate updateFor(NodeSession session) {
    if (session.directoryRevision == revision
        && !hasOtherWorkers(session)
        && unready.equals(session.unready)) {
      return null;
    }
    // A node can be ahead of a catalog that was restored from a backup.
    DirectoryUpdate update =
        updates.computeIfAbsent(
            session.directoryRevision > revision ? 0 : session.directoryRevision, this::since);
    session.directoryRevision = revision;
    session.workers = workers;
    session.unready = unready;
    return update;
  }

  private DirectoryUpdate since(long known) {
    var entries = new LinkedHashMap<String, List<String>>();
    Stream.concat(
            known < firstRevision ? inherited.values().stream() : Stream.empty(),
            rows.tailMap(known, false).values().stream())
        .filter(row -> row.revision() > known)
        .forEach(row -> entries.put(row.collection(), row.entries()));
    List<NodeInfo> changed =
        nodes.stream().filter(node -> node.revision() > known).map(Registration::info).toList();
    return new DirectoryUpdate(revision, changed, entries, workers, unready);
  }
}
