package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The last number of each kind that a collection has given out. None is given twice.
 *
 * @param seal the newest seal's change number, or 0
 * @param rewrite segments from changes up to this one are to be rewritten
 * @param orderedAt the last change before that was ordered. {@code rewrite} then moves on to the
 *     flushes of the entries up to this one. When it followed later entries too, a stream of small
 *     writes kept the compaction from ever starting ({@code OrderedCompactionTest}).
 * @param unseen null for nothing
 */
public record Counters(
    long version,
    long change,
    long segment,
    long seal,
    long rewrite,
    long orderedAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Unseen unseen) {
  public Counters(
      long version, long change, long segment, long seal, long rewrite, long orderedAt) {
    this(version, change, segment, seal, rewrite, orderedAt, null);
  }

  public Counters {
    orderedAt = orderedAt == 0 ? rewrite : orderedAt; // Format 4 has no tails, and just the one.
  }
}
