package dev.tidemark.engine;

import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import java.nio.ByteBuffer;

/** An index object that is not uploaded yet. */
public record BuiltIndex(String field, IndexSettings settings, ByteBuffer bytes) {
  /** The index, given that its bytes lie at {@code offset} of {@code file}. */
  public Index at(String file, long offset) {
    return new Index(field, settings, BuiltSegment.objectAt(file, offset, bytes));
  }
}
