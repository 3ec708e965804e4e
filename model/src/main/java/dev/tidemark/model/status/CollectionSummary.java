package dev.tidemark.model.status;

import org.jspecify.annotations.Nullable;

/**
 * One line of the list of collections.
 *
 * @param saved the newest seal
 * @param lagMs how long the oldest seal that is not yet in service has waited
 * @param bytes the charge of one copy of current
 */
public record CollectionSummary(
    String name,
    int shards,
    int copies,
    Target current,
    @Nullable Target next,
    long saved,
    State state,
    @Nullable Wait blocked,
    long lagMs,
    int segments,
    long bytes) {}
