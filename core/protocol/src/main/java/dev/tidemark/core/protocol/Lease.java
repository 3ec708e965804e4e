package dev.tidemark.core.protocol;

import java.util.List;

/**
 * What an entry asks a node to keep for its pinned cursors: these views, on disk once the planner
 * has let go of them. It replaces any lease of the same id, and lasts {@link #LASTS_MS}. The
 * planner knows nothing of leases.
 *
 * @param views none to end it
 * @param length of the tail on top of them
 */
public record Lease(Id id, String collection, List<SliceId> views, long length) {
  public static final long LASTS_MS = 60_000;

  /** An entry never uses a number again. */
  public record Id(String entry, long number) {}
}
