package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.CollectionState;

/**
 * Bounds the objects that are in the log and not yet in the store: a draft's small writes, and the
 * small segments that workers build for it. They are on the heap of every coordinator, and in every
 * snapshot. Past a bound a write to a draft must be uploaded first.
 *
 * <p>The bound grows with the cell, so that each of many drafts has room for several writes. See
 * {@code LogRoomTest}.
 */
public final class LogRoom {
  private static final long POOL_BYTES = 64 << 20;

  private static final long OWN_BYTES = 24 << 10;

  /**
   * A new session sends a node all the logged bytes of its collections in one command. A few nodes
   * with thousands of collections would need more than a frame holds. See {@code LogRoomTest}.
   */
  private static final long OWN_BYTES_PER_NODE = 1 << 20;

  /** The most of one collection. Its nodes hold these bytes too, whichever shards they serve. */
  public static final long COLLECTION_BYTES = 2 << 20;

  private LogRoom() {}

  /** Whether a collection's logged segments should now be compacted, and so go to the store. */
  public static boolean isDue(Catalog catalog, CollectionState state) {
    long bytes = state.loggedBytes();
    long half = poolBytes(catalog) / 2;
    return bytes > COLLECTION_BYTES / 2
        || (catalog.loggedBytes() > half && bytes > half / catalog.collections().size());
  }

  /** Whether so many more bytes of a collection may be logged. */
  public static boolean has(Catalog catalog, CollectionState state, long added) {
    long most =
        catalog.loggedBytes() + added > poolBytes(catalog) ? ownBytes(catalog) : COLLECTION_BYTES;
    return state.loggedBytes() + added <= most;
  }

  private static long poolBytes(Catalog catalog) {
    return POOL_BYTES + ownBytes(catalog) * catalog.collections().size();
  }

  /** What each collection adds to the pool, and may log however full that is. */
  private static long ownBytes(Catalog catalog) {
    return Math.min(
        OWN_BYTES, OWN_BYTES_PER_NODE * catalog.nodes().size() / catalog.collections().size());
  }
}
