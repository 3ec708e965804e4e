package dev.tidemark.api;

import dev.tidemark.model.status.CollectionSummary;
import java.util.List;

/** The collections that the caller may see, by name. */
public record CollectionList(List<CollectionSummary> collections) {}
