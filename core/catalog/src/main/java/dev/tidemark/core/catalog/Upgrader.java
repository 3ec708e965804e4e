package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Set;

/**
 * Replays what an earlier release left in the log, with the meaning that it had then. Members begin
 * at different snapshots, so any other meaning would leave them with different catalogs ({@code
 * UpgradeTest}). The rest of the catalog applies only today's rules.
 *
 * <p>This runs at the first start after an upgrade, until a snapshot covers the old entries. The
 * first planner then brings the drafts that are still open under today's rules, in {@code
 * OlderDrafts}.
 */
public final class Upgrader {
  private final Catalog catalog;
  private final int format;

  Upgrader(Catalog catalog, int format) {
    this.catalog = catalog;
    this.format = format;
  }

  /**
   * Whether this is a draft that began in format 3, and is not yet {@link CatalogRecord.Upgraded}.
   */
  public static boolean awaitsUpgrade(CollectionState state) {
    return state.sinceFork().filter(changes -> !changes.inFormat4()).isPresent();
  }

  void replay(CatalogRecord record) {
    apply(record);
    if (format < 3
        && record instanceof CatalogRecord.OfCollection edited
        && catalog.collection(edited.collection()).map(CollectionState::draft).isPresent()) {
      // An edit in the name of a seal would count its bytes in the log again.
      var nothing = new CatalogRecord.Retired(edited.collection(), List.of());
      catalog.edit(nothing, edit -> edit.set(edit.draft().asInFormat2()));
    }
  }

  private void apply(CatalogRecord record) {
    switch (record) {
      case CatalogRecord.Redefined r when format < 3 ->
          catalog.edit(r, edit -> edit.redefineAtOnce(r.spec()));
      case CatalogRecord.Published r when format < 3 -> catalog.publish(r, sealedRows(r.draft()));
      case CatalogRecord.Checkpointed r when format < 3 ->
          catalog.checkpoint(r, sealedRows(r.collection()));

      // Dropped collections were not remembered.
      case CatalogRecord.Dropped(String name, _) when format < 4 -> catalog.remove(name);
      // Writes were not counted as usage.
      case CatalogRecord.Saved r when format < 5 -> catalog.save(r);
      case CatalogRecord.OfCollection r when format < 5 -> replayBeforeFormat5(r);
      case CatalogRecord.Drafted r when format < 5 -> draft(r);
      default -> catalog.replay(record);
    }
  }

  /**
   * Replays a record without setting a field that came with format 5. A member that read its
   * outcome from a snapshot lacks those, and as the leader it then stopped the collection's
   * searches ({@code EveryCutTest}).
   */
  private void replayBeforeFormat5(CatalogRecord.OfCollection record) {
    switch (record) {
      case CatalogRecord.Published r -> catalog.publish(r, rowsOf(catalog.get(r.draft())));
      case CatalogRecord.Checkpointed r ->
          catalog.checkpoint(r, rowsOf(catalog.get(r.collection())));
      case CatalogRecord.OfChangesSinceFork r when !awaitsUpgrade(catalog.get(r.collection())) -> {
        String name = r.collection();
        CollectionState owner = catalog.get(DraftName.owner(name));
        catalog.edit(
            r,
            edit ->
                new Format4DraftEdit(edit, catalog.get(name)).apply(r, owner, catalog.ageOf(name)));
      }
      case CatalogRecord.NextChosen _, CatalogRecord.Skipped _, CatalogRecord.RewriteOrdered _ -> {
        catalog.replay(record);
        catalog.edit(record, CollectionEdit::clearFieldsOfFormat5);
      }
      default -> catalog.replay(record);
    }
  }

  /** Up to format 4 no seal could be withdrawn. */
  private static SavedRows rowsOf(CollectionState state) {
    return withoutWithdrawable(SavedRows.of(state));
  }

  private static SavedRows withoutWithdrawable(SavedRows rows) {
    return new SavedRows(rows.spec(), rows.through(), rows.pieces(), rows.sources());
  }

  /**
   * A draft of format 2 noted none of its collection's changes, and one of format 3 not its age.
   */
  private void draft(CatalogRecord.Drafted record) {
    String name = DraftName.owner(record.spec().name());
    CollectionState owner = catalog.get(name);
    if (format < 3) {
      catalog.draft(record, sealedRows(name), owner.newestSpec().fieldsNotIn(record.spec()), null);
    } else {
      SavedRows rows = rowsOf(owner);
      long began = format < 4 ? 0 : catalog.ageOf(name);
      catalog.draft(record, rows, List.of(), ChangesSinceFork.from(rows, format == 4, began));
    }
  }

  /**
   * Up to format 2 a copy took no waiting change but seals. Later records name its segments' ids.
   */
  private SavedRows sealedRows(String name) {
    CollectionState state = catalog.get(name);
    return withoutWithdrawable(
        SavedRows.of(
            state, state.waiting().stream().filter(Waiting.Seal.class::isInstance).toList()));
  }

  /** How format 4 kept a draft's changes since the fork, where that differs from today. */
  static sealed class Format4DraftEdit extends SinceForkEdit {
    private static final long MAX_LOGGED_BYTES = 32 << 20;

    Format4DraftEdit(CollectionEdit edit, CollectionState before) {
      super(edit, before);
    }

    @Override
    long maxLoggedBytes() {
      return MAX_LOGGED_BYTES;
    }

    @Override
    SavedRows savedRowsOf(CollectionState draft) {
      return rowsOf(draft);
    }
  }

  /** How format 3 carried a collection's changes into a draft, where that differs from today. */
  static final class OlderDraftEdit extends Format4DraftEdit {
    OlderDraftEdit(CollectionEdit edit, CollectionState before) {
      super(edit, before);
    }

    @Override
    void noteDefinition(CollectionSpec newest) {
      // Only an Inherited record noted a new definition.
    }

    @Override
    void markFollowed(Set<String> sources) {
      // Nothing marked which of a copy's seals came from its collection.
    }

    /** The revisions came last, and no definition was ever lifted off again. */
    @Override
    void carry(CatalogRecord.Carried record, long age) {
      layEntries(record, null, age);
      layTombstones(record);
    }

    @Override
    boolean copyJudgesAlike(ChangesSinceFork.Entry entry, long age) {
      return true;
    }

    @Override
    boolean canRunAgain(ChangesSinceFork.Entry entry) {
      return entry.byFilter();
    }

    /** Each delete ran alone, and another job kept the revisions of the rows that it took. */
    @Override
    int runAgain(List<ChangesSinceFork.Entry> entries, long after) {
      ChangesSinceFork.Entry delete = entries.getFirst();
      CollectionSpec source = sinceFork().source();
      edit.convert(Transfer.Kind.REFILTERED, source, delete.pieces(), 0);
      if (!sinceFork().noRevisions()) {
        ShardSet shards =
            delete.pieces().stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
        List<Piece> rows = Piece.cutTo(shards, sinceFork().rowsThrough(delete.through()));
        edit.convert(Transfer.Kind.TOMBSTONES, source, rows, after);
      }
      return 1;
    }
  }
}
