package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a reader of streams needs beside a collection's positions, if it keeps nothing itself.
 *
 * @param id it changes whenever the rows may have gone back. Compare it only for equality.
 * @param marks the {@link SourcePosition#mark} of each saved position that came with one
 * @param furthest for each source that has been further than it is, how far. It is null if the
 *     collection cannot say. A restore of the whole cluster takes it back with the rows.
 */
public record SourceHistory(
    long id,
    Map<String, Long> marks,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Long> furthest) {
  /** Stands for that of a cluster below feature level 2, which keeps none. */
  public static final SourceHistory UNKNOWN = new SourceHistory(0, Map.of(), null);
}
