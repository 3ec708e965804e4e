package dev.tidemark.core.keeper;

import dev.tidemark.model.Piece;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.function.Consumer;

/** Reads one page of a parked slice. It is called on the keeper's thread. */
public interface PageReader {
  /** Whether it can read the slice's segments a few at a time. */
  boolean readsInParts();

  /**
   * Reads some of the segments. Their objects stay loaded until it tells {@code ended}, from any
   * thread, whether to go on.
   *
   * @param pieces with their layers, and the slice's summary if it has one
   * @param last whether it has now been given every segment once
   */
  void read(ParkedSlice slice, List<Piece> pieces, boolean last, Consumer<Boolean> ended);

  void refused(TidemarkException why);
}
