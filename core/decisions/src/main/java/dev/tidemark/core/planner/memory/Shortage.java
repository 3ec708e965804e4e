package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;

/**
 * A claim that waits for room: a change that is not reserved, or a copy that is not active.
 *
 * @param bytes how many it is short of on this node, which is 0 if it waits only for other nodes
 * @param lasting false if the room will come by itself, as superseded data is freed
 */
public record Shortage(
    ReplicaState replica,
    int shard,
    Subject subject,
    Claim claim,
    long bytes,
    boolean lasting,
    long since) {

  /** What waits. */
  public enum Subject {
    /** A copy of shards that have no other. */
    ONLY_COPY,
    COPY,
    SEAL,
    REPLACEMENT
  }

  public NodeState node() {
    return replica.node();
  }

  ReplicaSet collection() {
    return replica.collection();
  }

  public long waitedMs() {
    return collection().now() - since;
  }

  public boolean isOptional() {
    return claim.kind() == Claim.Kind.OPTIONAL;
  }

  /** Whether saved rows cannot be served until somebody makes room. */
  public boolean blocks() {
    return lasting && !isOptional() && (subject == Subject.ONLY_COPY || subject == Subject.SEAL);
  }
}
