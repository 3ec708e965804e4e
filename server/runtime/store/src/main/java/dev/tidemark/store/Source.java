package dev.tidemark.store;

import java.io.IOException;
import java.io.InputStream;

/** A place that has one object's bytes. Nothing that it sends is trusted before it is verified. */
public interface Source {
  /**
   * Opens a range of the object. The stream ends early only if this copy does, and may go on past
   * the range.
   *
   * @throws LostObjectException if it has no copy
   */
  InputStream open(long offset, long length) throws IOException;

  /** How many ranges are worth reading at once. */
  default int streams() {
    return Streams.PER_OBJECT;
  }
}
