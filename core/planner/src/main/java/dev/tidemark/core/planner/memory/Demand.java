package dev.tidemark.core.planner.memory;

import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import java.util.List;

/**
 * The room that something was refused. Shards move as if it had been given.
 *
 * @param contents the segments of a write
 * @param bytesPerShard what is not in those: the rows of patches, or of a publish or rollback
 */
public record Demand(List<Content> contents, long bytesPerShard) {
  public static final Demand NONE = new Demand(List.of(), 0);

  /** What a copy of these shards would have been charged. */
  public long charge(ShardSet shards) {
    return Footprint.charge(contents, shards) + bytesPerShard * shards.size();
  }
}
