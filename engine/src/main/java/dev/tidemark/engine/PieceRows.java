package dev.tidemark.engine;

import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;

/** A piece with its rows at hand. */
public record PieceRows(Piece piece, RowTable table) {
  /** The number of the seal that brought a row. */
  public long seal(int row) {
    return isSeal() ? piece.segment().change() : table.seal(row);
  }

  long newestSeal() {
    return isSeal() ? piece.segment().change() : table.newestSeal();
  }

  private boolean isSeal() {
    return piece.segment().origin() == Segment.Origin.SEAL;
  }
}
