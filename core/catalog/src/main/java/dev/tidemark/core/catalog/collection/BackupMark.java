package dev.tidemark.core.catalog.collection;

import org.jspecify.annotations.Nullable;

/**
 * What 0.6.0 logged of a collection's backups. Nothing reads it. It is still replayed, because it
 * counts in the digest of the catalog that members compare, and that snapshots keep.
 */
public record BackupMark(long contents, long location) {
  public BackupMark after(@Nullable BackupMark earlier) {
    return earlier == null || earlier.location == location
        ? this
        : new BackupMark(earlier.contents, 0);
  }
}
