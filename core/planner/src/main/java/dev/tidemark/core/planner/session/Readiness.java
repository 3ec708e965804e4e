package dev.tidemark.core.planner.session;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides when a node that has started may say that it is ready. An orchestrator stops the next
 * node as soon as all are, so by then no shard may be waiting for its second copy. A node's own
 * copies do not show that: if it was away for long, they are being made again elsewhere.
 *
 * <p>So the last node to load its own copies also waits for the missing ones that are loading at
 * that moment. Only that one waits, and never again once it has been ready, since a load balancer
 * would otherwise withdraw the very nodes that are left ({@code ReadinessTest}).
 */
final class Readiness {
  private final PlannerState planner;
  private final Runtimes runtimes;

  Readiness(PlannerState planner, Runtimes runtimes) {
    this.planner = planner;
    this.runtimes = runtimes;
  }

  /** Whether the session's node, which is starting, has nothing left to wait for. */
  boolean mayBeReady(NodeSession session) {
    if (session.node.isCatchingUp()) {
      return false;
    }
    if (session.awaited == null) {
      if (planner.now() < Timing.SILENCE_MS
          && anyNode(node -> node.presence() == NodeState.Presence.UNHEARD)) {
        return false; // A new planner does not know yet what the others are loading.
      }
      session.awaited = anyNode(NodeState::isCatchingUp) ? new ArrayList<>() : onLiveNodes();
    }
    session.awaited.removeIf(replica -> !isBringingMissingCopy(replica));
    return session.awaited.isEmpty();
  }

  private boolean anyNode(Predicate<NodeState> test) {
    return planner.nodes().stream().anyMatch(test);
  }

  private List<ReplicaState> onLiveNodes() {
    var replicas = new ArrayList<ReplicaState>();
    planner.nodes().stream()
        .filter(NodeState::isLive)
        .map(NodeState::replicas)
        .forEach(replicas::addAll);
    return replicas;
  }

  /** A copy that lacks room or cannot be loaded may never come, and is not waited for. */
  private boolean isBringingMissingCopy(ReplicaState replica) {
    ReplicaSet collection = replica.collection();
    ShardSet lacked = replica.servedShards().minus(replica.shardsWhere(ReplicaState::isRoutable));
    if (lacked.isEmpty()
        || collection.isDropped()
        || collection.isDraft()
        || replica.node().hasExpired()
        || !replica.troubles().isEmpty()) {
      return false;
    }
    Shortage shortage =
        runtimes
            .of(replica)
            .admission()
            .shortageOf(new Copy(replica.node().id(), replica.servedShards()));
    return (shortage == null || !shortage.lasting())
        && !Coverage.of(collection.routable())
            .atLeast(Math.min(2, collection.state().spec().copies()))
            .containsAll(lacked);
  }
}
