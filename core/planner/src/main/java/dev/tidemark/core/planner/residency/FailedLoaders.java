package dev.tidemark.core.planner.residency;

import dev.tidemark.core.planner.state.ByNode;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import java.util.Objects;

/**
 * The nodes on which an on-demand copy's load has lately hung or kept failing. Such a node is soon
 * the emptiest, and would otherwise draw every wake ({@code SleepTest}).
 */
final class FailedLoaders {
  private static final long AVOIDED_MS = 60_000;

  private final PlannerState planner;
  private final ByNode<Long> avoidedUntil = new ByNode<>();

  FailedLoaders(PlannerState planner) {
    this.planner = planner;
  }

  /** To be called after each pass of an awake collection. */
  void note(ReplicaSet collection) {
    for (ReplicaState replica : collection.replicas()) {
      if (fails(replica)) {
        avoidedUntil.put(replica.node(), planner.now() + AVOIDED_MS);
      }
    }
  }

  boolean includes(NodeState node) {
    return planner.now() < Objects.requireNonNullElse(avoidedUntil.get(node), 0L);
  }

  /** An object that the store has lost, or that an engine refuses, would fail on any node. */
  static boolean fails(ReplicaState replica) {
    return replica.isStalled()
        && replica.troubles().stream()
            .anyMatch(it -> !it.lost() && !it.refused() && it.patchBytes() == 0);
  }
}
