package dev.tidemark.model;

import java.util.List;

/**
 * The pieces in which a node keeps the layers of {@link ColumnPatches}. They are charged, pinned
 * and freed like any other, but have no rows, and are in no version. In place of a change, each
 * names the segment that it lies over.
 */
public final class LayerPieces {
  /** Stands for the segment of a piece that has layers over several. */
  public static final long SHARED = Long.MAX_VALUE;

  private LayerPieces() {}

  /** {@code id} is negative, as for all that a node builds from patches. */
  public static Piece of(long id, long over, ShardSet shards, StoredObject object) {
    var content = new Content(shards, 0, 0, object, List.of());
    return Piece.whole(new Segment(id, over, Segment.Origin.FOLD, content));
  }

  public static boolean is(Piece piece) {
    return piece.id() < 0 && piece.segment().origin() == Segment.Origin.FOLD;
  }

  public static boolean isShared(Piece piece) {
    return is(piece) && over(piece) == SHARED;
  }

  /** The id of the segment that such a piece lies over, or {@link #SHARED}. */
  public static long over(Piece layers) {
    return layers.segment().change();
  }
}
