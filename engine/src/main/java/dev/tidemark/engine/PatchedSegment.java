package dev.tidemark.engine;

import dev.tidemark.engine.patch.PatchedRows;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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
  /** Below any stored segment's, so that a stored row that says the same is the one that counts. */
  private static final AtomicLong IDS = new AtomicLong(Long.MIN_VALUE);

  /** An id for a piece that this node builds from patches. */
  public static long newId() {
    return IDS.incrementAndGet();
  }

  /** The name that the objects of such a piece go by. */
  public static String fileOf(CollectionSpec spec, long id) {
    return new FileName(spec.id(), 0, "patched" + (id - Long.MIN_VALUE)).toString();
  }

  /** Whether a piece is of this kind, and so in no version. */
  public static boolean is(Piece piece) {
    return piece.id() < 0;
  }

  public Piece piece() {
    return rows().piece();
  }

  public PieceRows rows() {
    return opened.rows();
  }

  public long id() {
    return rows().piece().id();
  }

  boolean suits(@Nullable Patcher patcher) {
    return patcher != null && patcher.spec().hasLayoutOf(spec);
  }
}
