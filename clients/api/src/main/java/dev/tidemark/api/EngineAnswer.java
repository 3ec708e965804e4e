package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What an opaque collection's engine made of one whole version, which holds every seal up to {@code
 * through}.
 *
 * @param cursor names that version, if the query pinned it
 */
public record EngineAnswer(
    long version,
    long through,
    @Nullable RawJson result,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cursor) {
  public EngineAnswer(long version, long through, @Nullable RawJson result) {
    this(version, through, result, null);
  }
}
