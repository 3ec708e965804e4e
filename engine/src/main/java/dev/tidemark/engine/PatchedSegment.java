package dev.tidemark.engine;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whole rows that a node made from patches. See {@link PatchedRows}.
 *
 * @param spec what it was built by
 * @param anchors for each live row, a piece that has an earlier write of its id
 * @param buildHeap the heap that it took to build
 */
public record PatchedSegment(
    Patcher.Opened opened, CollectionSpec spec, Set<Long> anchors, long buildHeap) {
  /** Whether a piece is of this kind, and so in no version. */
  public static boolean is(Piece piece) {
    return piece.id() < 0;
  }

  public Piece piece() {
    return rows().piece();
  }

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
