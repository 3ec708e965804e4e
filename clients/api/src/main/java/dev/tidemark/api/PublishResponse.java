package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A saved publish. The counts are exact. They are null for an engine's own files, and may be when
 * the call was a repeat or the nodes were far behind the writes.
 *
 * @param rowsBefore how many rows the collection had just before it
 * @param rows how many it had just after
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PublishResponse(long change, @Nullable Long rowsBefore, @Nullable Long rows) {}
