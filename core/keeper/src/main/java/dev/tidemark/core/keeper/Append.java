package dev.tidemark.core.keeper;

import dev.tidemark.model.TailEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Entries for the buffer on top of an open slice. A slice has one append at a time, and stays open
 * until that has ended.
 *
 * @param buffer what the last append gave, or null for a new one
 * @param entries they may have lines of other shards too
 */
public record Append<S>(PinnedSnapshot<S> slice, @Nullable S buffer, List<TailEntry> entries) {}
