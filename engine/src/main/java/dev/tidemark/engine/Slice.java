package dev.tidemark.engine;

import dev.tidemark.model.Piece;

/** The views of some shards at one version. */
public interface Slice extends Searchable {
  LiveRows liveRows();

  /** An empty buffer for the writes that follow it, in an engine that {@link Engine#takesEdits}. */
  default WriteBuffer newBuffer() {
    throw new UnsupportedOperationException("this engine has no write buffer");
  }

  /** How many of a segment's rows later rows hide, in this slice's shards. */
  default int hiddenRows(long segment) {
    return liveRows().hiddenRows(segment);
  }

  /** About how much of the length of a piece's objects those rows take. */
  default long hiddenBytes(Piece piece) {
    return piece.content().lengthOf(hiddenRows(piece.id()));
  }
}
