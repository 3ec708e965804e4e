package dev.tidemark.core.protocol;

import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;

/**
 * Names a slice: the views of one copy's shards at one version, which a node opens, counts
 * references to and searches as a whole. Versions that leave those shards alone share the slice.
 *
 * @param viewVersion see {@link Version#viewVersion}
 */
public record SliceId(ShardSet shards, long viewVersion) {
  public static SliceId of(Version version, ShardSet shards) {
    return new SliceId(shards, version.viewVersion(shards));
  }

  /** Whether this is exactly what {@code version} has for these shards. */
  public boolean isOf(Version version) {
    return shards.next(version.views().size()) < 0 && viewVersion == version.viewVersion(shards);
  }
}
