package dev.tidemark.core.entry;

import dev.tidemark.model.CollectionSpec;
import java.util.List;

/**
 * The parts of a search's answer, checked to cover each of its shards exactly once.
 *
 * @param cursor the pinned cursor that was opened or continued, or 0
 */
public record Answer<P>(
    CollectionSpec spec, long version, long through, List<Part<P>> parts, long cursor) {}
