package dev.tidemark.api;

import org.jspecify.annotations.Nullable;

/**
 * Whom forgetting a cell would write off.
 *
 * @param cluster the id of its coordinators' group, by which its store knows it, in hexadecimal. It
 *     is null if the first cell knows of the cell only from another.
 */
public record CellAbsence(@Nullable String cluster) {}
