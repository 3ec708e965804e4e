package dev.tidemark.engine;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An engine's way to make the rows that patches give searchable on a node. */
public interface Patcher {
  /** A segment that is in no store. A {@link PatchStore} has its objects. */
  interface Opened {
    PieceRows rows();
  }

  Engine engine();

  CollectionSpec spec();

  /** Opens a segment that was just built, given its objects in the order of its content's. */
  Opened open(Piece piece, List<byte[]> objects);

  /** Begins the layers of a slice, from those of an earlier one if there are any. */
  Layers.Editor edit(@Nullable Layers earlier);
}
