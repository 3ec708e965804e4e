package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a saved patch has turned out to need. Its rows were only estimated, and a batch that picks
 * the largest may not fit its node. It would then fail to open for ever, with nobody making room.
 * Instead it waits like any seal that lacks so many bytes ({@code UnbuiltPatchesTest}).
 */
public final class UnbuiltPatches {
  private final ReplicaSet collection;
  private Waiting.@Nullable Seal seal;
  private long bytesPerShard;

  /** The last seal in service then. The bytes included those of every seal since. */
  private long through;

  /** How far the tail was flushed then. The bytes included the entries that the seals overtake. */
  private long flushed;

  /** The index settings then. Under others the rows have another size. */
  private Map<String, IndexSettings> indexes = Map.of();

  UnbuiltPatches(ReplicaSet collection) {
    this.collection = collection;
  }

  /** Takes the nodes' word on a next that cannot be opened. Says whether they lacked room. */
  public boolean noteIfLacking() {
    long most = 0;
    for (ReplicaState replica : collection.replicas()) {
      for (ReplicaReport.Trouble trouble : replica.troubles()) {
        int shards = Math.max(1, replica.activeShards().size());
        most = Math.max(most, Math.ceilDiv(trouble.patchBytes(), shards));
      }
    }
    for (Waiting change : collection.backlog().inNext().reversed()) {
      if (most > 0 && change instanceof Waiting.Seal last && (hasEdits(last) || overtakes(last))) {
        seal = last;
        bytesPerShard = most;
        through = collection.state().current().through();
        flushed = collection.state().current().tail().flushed();
        indexes = collection.state().spec().indexes();
        return true;
      }
    }
    return false;
  }

  private boolean overtakes(Waiting.Seal last) {
    return collection.state().tail().log().lastThrough(last.number()) > 0;
  }

  private static boolean hasEdits(Waiting.Seal seal) {
    return seal.segments().stream().anyMatch(segment -> segment.content().editCount() > 0);
  }

  /** What a change needs beyond its objects, on a node with these shards. */
  @SuppressWarnings("ReferenceEquality") // A backlog merge puts another change under the number.
  long bytes(Waiting change, ShardSet shards) {
    return change == seal ? bytesPerShard() * shards.size() : 0;
  }

  /**
   * It is 0 once a seal has been served or merged, or the tail flushed, or the index settings
   * change, after which the nodes try again.
   */
  @SuppressWarnings("ReferenceEquality") // As above.
  public long bytesPerShard() {
    if (seal != null
        && (through != collection.state().current().through()
            || flushed != collection.state().current().tail().flushed()
            || !indexes.equals(collection.state().spec().indexes())
            || collection.state().waiting().stream().noneMatch(change -> change == seal))) {
      seal = null;
    }
    return seal == null ? 0 : bytesPerShard;
  }
}
