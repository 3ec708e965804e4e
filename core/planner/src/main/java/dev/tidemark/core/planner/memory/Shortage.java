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

  boolean isOfCopy() {
    return subject == Subject.ONLY_COPY || subject == Subject.COPY;
  }

  public boolean isOptional() {
    return claim.kind() == Claim.Kind.OPTIONAL;
  }

  /**
   * Whether something that a user has asked for cannot go on until somebody makes room. A
   * compaction that nobody ordered is given up in the pass in which it first lacks room.
   */
  public boolean blocks() {
    return lasting
        && !isOptional()
        && switch (subject) {
          case ONLY_COPY, SEAL -> true;
          case REPLACEMENT -> waitedMs() > 0;
          case COPY -> false;
        };
  }
}
