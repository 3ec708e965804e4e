package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Share;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;

/**
 * Charges a small write to its nodes, if all of them have ample room at this very moment. It then
 * needs no reservation, no eviction and no pass. Any other write is built as a seal, whose exact
 * size {@link WriteAdmission} weighs. So no estimate decides whether a full node takes a write.
 */
public record TailAdmission(ReplicaSet collection, Footprint footprint, Ledgers ledgers) {
  /** Text whose words all differ can take this many times its estimate. */
  public static final int WORST_CASE = 3;

  /** Says whether it did. */
  public boolean tryAdmit(TailEntry entry) {
    ShardSet covered = ShardSet.EMPTY;
    for (ReplicaState replica : collection.replicas()) {
      ShardSet shards = replica.placedShards();
      covered = covered.union(shards);
      long charge = chargeOf(entry, shards);
      if (charge > 0
          && WriteAdmission.counts(replica.node())
          && WORST_CASE * charge + (WORST_CASE - 1) * footprint.tail().unmeasured(shards)
              > ledgers.of(replica.node()).roomForTails()) {
        return false;
      }
    }
    if (!covered.containsAll(collection.allShards())) {
      return false;
    }
    for (ReplicaState replica : collection.replicas()) {
      long loaded = chargeOf(entry, replica.activeShards());
      boolean optional = replica.share().optional() > 0;
      long kept = optional ? 0 : chargeOf(entry, replica.placedShards());
      ledgers
          .of(replica.node())
          .add(replica, new Share(loaded, 0, loaded, optional ? loaded : 0, kept, 0, 0, 0));
    }
    return true;
  }

  private static long chargeOf(TailEntry entry, ShardSet shards) {
    long charge = 0;
    for (ShardLines lines : entry.lines()) {
      charge += shards.contains(lines.shard()) ? entry.chargeOf(lines) : 0;
    }
    return charge;
  }
}
