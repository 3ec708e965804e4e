package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What one collection and its drafts have used. The counts are totals since its creation, and the
 * sizes are those of the moment.
 *
 * @param id tells it from an earlier collection of the same name, whose counts it does not have
 * @param searches those that were answered
 * @param writes those that were saved, each once however often it was sent
 * @param writtenRows the rows, patches and deletes of those writes
 * @param cpuMicros what its searches took of the query nodes' cores
 * @param memoryBytes the charge of its current version on all its copies
 * @param storeBytes the length of the objects that it needs in the store
 * @param cell null for a cluster on its own
 */
public record CollectionUsage(
    String name,
    long id,
    long searches,
    long writes,
    long writtenRows,
    long cpuMicros,
    long memoryBytes,
    long storeBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell) {

  public CollectionUsage in(String home) {
    return new CollectionUsage(
        name, id, searches, writes, writtenRows, cpuMicros, memoryBytes, storeBytes, home);
  }
}
