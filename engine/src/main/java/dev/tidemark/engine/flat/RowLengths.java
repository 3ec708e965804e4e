package dev.tidemark.engine.flat;

/** How many words each row of a segment has in one text field. */
abstract sealed class RowLengths permits Numbers, TextLayer.Lengths {
  abstract int get(int row);

  /** Reads those of some of {@code rows} into the same places of {@code into}. */
  abstract void gather(int[] rows, int from, int to, int[] into);
}
