package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.InheritedKeys;
import dev.tidemark.core.catalog.RestoreLease;
import dev.tidemark.core.catalog.history.SavedCollection;

/** What the restore of one collection asks of the leader, in this order. Each is safe to repeat. */
public sealed interface RestoreStep {
  /** The name that the collection is to have. */
  String collection();

  /** Is refused as the {@link Commit} would be now, and changes nothing. */
  record Check(String collection, SavedCollection saved) implements RestoreStep {}

  /** Takes a {@link RestoreLease} on a new id. */
  record Begin(String collection) implements RestoreStep {}

  /** Keeps the lease. Once that is used, it only asks for the progress. */
  record Renew(String collection, long id) implements RestoreStep {}

  /**
   * Gives the new id some of its {@link InheritedKeys}.
   *
   * @param left how many there are with those that are yet to come
   */
  record Inherit(String collection, CatalogRecord.KeysInherited keys, long left)
      implements RestoreStep {}

  /** Adds the collection. {@code saved} has its new name and id, and its files are in the store. */
  record Commit(SavedCollection saved) implements RestoreStep {
    @Override
    public String collection() {
      return saved.name();
    }
  }

  /**
   * The answer to each step.
   *
   * @param uploadEpoch for the names of new files
   * @param searchable whether every entry serves all its writes
   * @param epochMs how long an upload epoch lasts
   */
  record Progress(long id, long uploadEpoch, boolean searchable, long epochMs) {}
}
