package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One field's index, built for one segment.
 *
 * @param metadata as a segment's {@link Content#metadata}
 */
public record Index(
    String field,
    IndexSettings settings,
    StoredObject object,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Object metadata) {
  public Index(String field, IndexSettings settings, StoredObject object) {
    this(field, settings, object, null);
  }

  /** The same index, as another object. */
  public Index in(StoredObject other) {
    return new Index(field, settings, other, metadata);
  }
}
