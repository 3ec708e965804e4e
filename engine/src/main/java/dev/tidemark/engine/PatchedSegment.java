package dev.tidemark.engine;

import dev.tidemark.model.CollectionSpec;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whole rows that a node made from patches. See {@link PatchedRows}.
 *
 * @param spec what it was built by
 * @param anchors for each live row, a piece that has an earlier write of its id
 */
public record PatchedSegment(Patcher.Opened opened, CollectionSpec spec, Set<Long> anchors) {
  PieceRows rows() {
    return opened.rows();
  }

  long id() {
    return rows().piece().id();
  }

  boolean suits(@Nullable Patcher patcher) {
    return patcher != null && patcher.spec().hasLayoutOf(spec);
  }
}
