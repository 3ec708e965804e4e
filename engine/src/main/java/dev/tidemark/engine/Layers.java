package dev.tidemark.engine;

import dev.tidemark.api.RowFields;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ColumnPatches;
import dev.tidemark.model.Piece;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ColumnPatches} have made of the rows of one slice. It is immutable, and the next
 * slice shares most of it.
 */
public interface Layers {
  /** The objects that hold them, which a {@link PatchStore} has. */
  List<Piece> pieces();

  /** Whether a slice of this definition can build on them. */
  boolean suit(CollectionSpec spec);

  /**
   * What all the writes of a row's id have come to.
   *
   * @param seal that of the last of them
   * @param mark a settled one
   */
  record Outcome(long seal, RowMark mark, RowFields fields) {}

  /** Makes a slice's layers from those of an earlier one. */
  interface Editor {
    /** Leaves out what the earlier slice had over a segment. */
    void forget(long segment);

    /** What the layers have for a row, not counting what was put since {@link #show}. */
    @Nullable Outcome find(PieceRows rows, int row);

    /**
     * Gives a row a new outcome, at most once.
     *
     * @param changed the places of the fields in which that may differ from what the row reads as
     */
    void put(PieceRows rows, int row, Outcome outcome, BitSet changed);

    /** Has {@link #find} see all that was put over a segment. */
    void show(PieceRows rows);

    /** The layers over these segments with these {@link LiveRows#hidden} rows, if any are left. */
    @Nullable Layers finish(List<PieceRows> segments, LongFunction<BitSet> hidden);
  }
}
