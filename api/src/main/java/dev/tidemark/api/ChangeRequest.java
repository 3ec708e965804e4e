package dev.tidemark.api;

import dev.tidemark.model.Change;

/**
 * A change that a user's own pipeline built and uploaded.
 *
 * @param collectionId from the build rules, so that it cannot land in a recreated collection
 */
public record ChangeRequest(long collectionId, Change change) {
  public ChangeRequest {
    Checks.between("collection_id", collectionId, 1, Long.MAX_VALUE);
    Checks.required("change", change);
  }
}
