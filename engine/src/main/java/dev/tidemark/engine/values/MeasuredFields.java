package dev.tidemark.engine.values;

import dev.tidemark.api.RowFields;

/** A row that can say how large it is without making its values. */
public interface MeasuredFields extends RowFields {
  /** About the bytes of its values. */
  long rawBytes();

  /** At least {@link #rawBytes}. It may be far more, if that is quicker to say. */
  default long mostRawBytes() {
    return rawBytes();
  }
}
