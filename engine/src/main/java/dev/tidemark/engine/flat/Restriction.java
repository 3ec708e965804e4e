package dev.tidemark.engine.flat;

import java.util.function.Consumer;
import org.apache.lucene.util.FixedBitSet;

/** What each match must pass, ready to be bound to each segment. */
sealed interface Restriction permits RowFilter, PhraseFilter {
  /** What drops the rows that fail from blocks of this segment's live rows, which come in order. */
  Consumer<Block> in(OpenSegment segment);

  /** Clears the bits of those that fail, among some of a segment's live rows. */
  void narrow(OpenSegment segment, FixedBitSet live);
}
