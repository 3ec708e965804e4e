package dev.tidemark.core.planner.session;

import dev.tidemark.core.planner.state.HeldObjects;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One {@link Session} with a node, and the command that is being put together for it. */
final class NodeSession {
  /** The last assignment of a collection in this session, on which the next one builds. */
  record Told(
      CollectionSpec spec,
      Version current,
      @Nullable Version next,
      List<HeldObjects.Slice> slices,
      List<HeldObjects.Stage> stages,
      boolean entry) {}

  final NodeState node;
  final Session id;
  final Map<ReplicaState, Told> told = new HashMap<>();

  /** The command that last carried an assignment. */
  final Map<ReplicaState, Long> toldIn = new HashMap<>();

  /** The replicas whose message waits for the log, and whether another may be due after it. */
  final Map<ReplicaState, Boolean> waiting = new HashMap<>();

  final List<Assignment> assignments = new ArrayList<>();
  final Set<String> released = new LinkedHashSet<>();
  final Set<StoredObject> restore = new LinkedHashSet<>();

  /** Command 0 must list every collection, so it waits until all their assignments are here. */
  boolean mayCommand;

  long nextCommand;
  long nextReport;
  long sentAt;

  /** When a report last showed that the node takes its commands, in the time spent listening. */
  long obeyedAt;

  long directoryRevision;
  List<String> workers = List.of();

  NodeSession(NodeState node, Session id, long now) {
    this.node = node;
    this.id = id;
    this.sentAt = now;
  }
}
