package dev.tidemark.core.planner.session;

import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One {@link Session} with a node, and the command that is being put together for it. */
final class NodeSession {
  final NodeState node;
  final Session id;

  final List<Assignment> assignments = new ArrayList<>();

  final Set<String> released = new LinkedHashSet<>();
  final Set<StoredObject> restore = new LinkedHashSet<>();

  /** Command 0 must list every collection, so it waits until all their assignments are here. */
  boolean mayCommand;

  /** Whether it has something to be told. */
  boolean touched;

  /** Whether a node that is starting may be ready, and until then the copies that it waits for. */
  boolean mayBeReady;

  @Nullable List<ReplicaState> awaited;

  long nextCommand;
  long nextReport;
  long sentAt;

  /** When a report last showed that the node takes its commands, in the time spent listening. */
  long obeyedAt;

  long directoryRevision;
  List<String> workers = List.of();

  /** Null until it has been told in this session, since it may remember an earlier one's. */
  @Nullable List<String> unready;

  NodeSession(NodeState node, Session id, long now) {
    this.node = node;
    this.id = id;
    this.sentAt = now;
  }
}
