package dev.tidemark.node.relay;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.model.SourcePosition;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's change, with what its headers say.
 *
 * @param key without one, the change's first file makes a repeat the same change
 */
public record Submission(ChangeRequest request, String key, @Nullable SourcePosition source) {}
