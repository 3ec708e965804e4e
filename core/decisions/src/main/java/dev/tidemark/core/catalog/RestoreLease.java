package dev.tidemark.core.catalog;

/**
 * The right to a collection id, which a restore has while it copies that collection's files. That
 * can take far longer than an upload epoch stays open, so the sweep spares the files of an id whose
 * lease is held. It is in the catalog, and so outlasts a leader.
 *
 * <p>A lease goes from {@link #HELD} to {@link #USED} or {@link #LAPSED}, and never back. So no
 * collection is made of files that a sweep, or a drop, may have deleted ({@code
 * CollectionRestoreTest}).
 *
 * <p>It is kept as two subjects of the {@link Revisions}, which forget them as epochs close.
 */
public enum RestoreLease {
  HELD,
  /** The collection was restored. It may have been dropped since. */
  USED,
  /** It was not renewed within the open epochs, or is from before a break. */
  LAPSED;

  public static RestoreLease of(Catalog catalog, long id) {
    Revisions revisions = catalog.revisions();
    if (revisions.of(used(id)) > 0) {
      return USED;
    }
    return revisions.of(held(id)) > revisions.lastBreak() ? HELD : LAPSED;
  }

  static String held(long id) {
    return "the restore of id " + id;
  }

  static String used(long id) {
    return "the restored id " + id;
  }
}
