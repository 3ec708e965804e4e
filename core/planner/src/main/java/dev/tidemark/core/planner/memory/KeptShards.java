package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.List;

/**
 * Says which of a collection's replicas are kept, and which are optional. All of a draft's are
 * optional. So is a copy beyond those asked for, while those can stand in for it.
 *
 * @param covered the shards whose asked-for copies are active, or may be once their node reports
 */
record KeptShards(ReplicaSet collection, ShardSet covered) {

  static KeptShards of(ReplicaSet collection) {
    ShardSet covered = ShardSet.EMPTY;
    for (ReplicaState replica : collection.replicas()) {
      if (!replica.activeShards().isEmpty()
          || replica.node().presence() == NodeState.Presence.UNHEARD) {
        covered = covered.union(replica.askedShards());
      }
    }
    return new KeptShards(collection, covered);
  }

  /** Whether searches can do without a replica and {@code also}, as others are in sync. */
  static boolean isDispensable(ReplicaState replica, List<ReplicaState> also) {
    List<Copy> others =
        replica.collection().routable().stream()
            .filter(copy -> !replica.owns(copy) && also.stream().noneMatch(it -> it.owns(copy)))
            .toList();
    return Copy.shardsOf(others).containsAll(replica.activeShards());
  }

  boolean isOptional(ReplicaState replica) {
    return collection.isDraft() || isExtra(replica);
  }

  private boolean isExtra(ReplicaState replica) {
    if (!replica.askedShards().isEmpty()) {
      return false;
    }
    ShardSet served = replica.servedShards();
    return served.isEmpty()
        ? !replica.isEntry() // It is leaving, and goes with its last search.
        : covered.containsAll(served.union(replica.activeShards()));
  }

  /**
   * Whether a write must fit on a replica. One that is down need not have room, unless no other
   * that is up has its shards. While an only copy reconnected, more was acknowledged than its node
   * could ever hold ({@code RoomCheckTest}).
   */
  boolean needsRoomOn(ReplicaState replica) {
    if (WriteAdmission.counts(replica.node())) {
      return true;
    }
    ShardSet nowhereElse = on(replica);
    for (ReplicaState other : collection.replicas()) {
      if (WriteAdmission.counts(other.node())) {
        nowhereElse = nowhereElse.minus(on(other));
      }
    }
    return !nowhereElse.isEmpty();
  }

  /** The shards that a replica is charged for in full. A moving copy stays until it has moved. */
  ShardSet on(ReplicaState replica) {
    return isOptional(replica)
        ? ShardSet.EMPTY
        : replica.servedShards().union(replica.activeShards());
  }
}
