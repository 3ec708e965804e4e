package dev.tidemark.core.catalog;

import java.util.Optional;
import java.util.stream.Stream;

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

  private static final String HELD_ID = "the restore of id ";

  public static RestoreLease of(Catalog catalog, long id) {
    Revisions revisions = catalog.revisions();
    if (revisions.of(used(id)) > 0) {
      return USED;
    }
    return revisions.of(held(id)) > revisions.lastBreak() ? HELD : LAPSED;
  }

  /** The ids whose leases may be held. */
  public static Stream<Long> idsIn(CatalogImage image) {
    return Optional.ofNullable(image.revisions()).stream()
        .flatMap(revisions -> revisions.marks().keySet().stream())
        .filter(subject -> subject.startsWith(HELD_ID))
        .map(subject -> Long.parseLong(subject.substring(HELD_ID.length())));
  }

  static String held(long id) {
    return HELD_ID + id;
  }

  static String used(long id) {
    return "the restored id " + id;
  }
}
