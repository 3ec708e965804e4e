package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a waiting seal does to an older segment, which {@code shards} read.
 *
 * @param reindex null if the segment goes
 */
public record Alteration(long segment, ShardSet shards, @Nullable Reindex reindex) {
  public List<StoredObject> objects() {
    return reindex == null ? List.of() : reindex.objects();
  }

  /** A piece that goes is left with no shards. */
  Piece applyTo(Piece old) {
    return reindex == null
        ? new Piece(old.segment(), ShardSet.EMPTY)
        : new Piece(reindex.applyTo(old.segment()), old.shards());
  }
}
