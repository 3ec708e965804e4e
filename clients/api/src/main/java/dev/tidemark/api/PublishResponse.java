package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A saved publish. The counts are null for an engine's own files, and may be when the call was a
 * repeat.
 *
 * @param rowsBefore how many rows the collection served
 * @param rows how many the draft served
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PublishResponse(long change, @Nullable Long rowsBefore, @Nullable Long rows) {}
