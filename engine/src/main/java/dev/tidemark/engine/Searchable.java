package dev.tidemark.engine;

import dev.tidemark.model.ShardSet;

/** Open segments with their live rows. Any number of threads may search them at once. */
public interface Searchable {
  /**
   * Searches some of its shards in one pass.
   *
   * @param deadlineNanos by {@link System#nanoTime}
   * @throws TidemarkException a {@code timeout} once the deadline has passed
   */
  Partial search(Query query, ShardSet shards, long deadlineNanos);

  /**
   * The same, for an engine that takes what it builds from {@code heap} as it goes, and may split
   * its work.
   */
  default Partial search(
      Query query, ShardSet shards, Deadline deadline, HeapAllowance heap, IdleCores cores) {
    return search(query, shards, deadline.nanos());
  }
}
