package dev.tidemark.engine;

import dev.tidemark.model.Piece;

/** The views of some shards at one version. */
public interface Slice extends Searchable {
  LiveRows liveRows();

  /** How many of a segment's rows later rows hide, in this slice's shards. */
  default int hiddenRows(long segment) {
    return liveRows().hiddenRows(segment);
  }

  /** About how much of the length of a piece's objects those rows take. */
  default long hiddenBytes(Piece piece) {
    return piece.content().lengthOf(hiddenRows(piece.id()));
  }
}
