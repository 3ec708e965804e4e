package dev.tidemark.core.catalog.upgrade;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionEdit;
import dev.tidemark.core.catalog.SinceForkEdit;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Set;

/** How earlier releases gave a draft its collection's changes, where that differs from today. */
sealed class OldDraftEdit extends SinceForkEdit {
  private static final long MAX_LOGGED_BYTES_IN_FORMAT_4 = 32 << 20;

  private final CollectionState before;
  private final int format;

  private OldDraftEdit(CollectionEdit edit, CollectionState before, int format) {
    super(edit, before);
    this.before = before;
    this.format = format;
  }

  static OldDraftEdit of(CollectionEdit edit, CollectionState draft, int format) {
    return OldCollections.isOfFormat3(draft)
        ? new Format3(edit, draft)
        : new OldDraftEdit(edit, draft, format);
  }

  @Override
  public void apply(CatalogRecord.OfChangesSinceFork record, CollectionState collection, long age) {
    boolean notesNothing = edit.draft().sinceFork() == null && !isFull(false); // As in format 2.
    switch (record) {
      case CatalogRecord.Followed r when notesNothing -> {
        edit.advance(r.sources());
        edit.follow(collection.newestSpec(), collection.waiting().getLast().added());
      }
      case CatalogRecord.FollowedTail r when notesNothing -> {
        edit.advance(movedIn(collection));
        edit.addLines(collection.newestSpec(), collection.tail().log().readAfter(r.after()));
      }
      default -> super.apply(record, collection, age);
    }
  }

  @Override
  protected List<Waiting.Seal> followedFrom(long seal) {
    List<Waiting.Seal> marked = super.followedFrom(seal);
    return !marked.isEmpty() && marked.getFirst().number() == seal
        ? marked
        : UnmarkedSeals.followedFrom(before, seal).orElseThrow();
  }

  @Override
  protected long maxLoggedBytes() {
    return format <= 4 ? MAX_LOGGED_BYTES_IN_FORMAT_4 : super.maxLoggedBytes();
  }

  @Override
  protected SavedRows savedRowsOf(CollectionState draft) {
    return OldReplay.rowsOf(draft, format);
  }

  /** For a draft that 0.4.0 began, until it is {@link CatalogRecord.Upgraded}. */
  private static final class Format3 extends OldDraftEdit {
    Format3(CollectionEdit edit, CollectionState before) {
      super(edit, before, 3);
    }

    @Override
    protected void noteDefinition(CollectionSpec newest) {
      // Only an Inherited record noted a new definition.
    }

    @Override
    protected void markFollowed(Set<String> sources) {
      // Nothing marked which of a copy's seals came from its collection.
    }

    /** The revisions came last, and no definition was ever lifted off again. */
    @Override
    protected void carry(CatalogRecord.Carried record, long age) {
      layEntries(record, null, age);
      layTombstones(record);
    }

    @Override
    protected boolean copyJudgesAlike(ChangesSinceFork.Entry entry, long age) {
      return true;
    }

    @Override
    protected boolean canRunAgain(ChangesSinceFork.Entry entry) {
      return entry.byFilter();
    }

    /** Each delete ran alone, and another job kept the revisions of the rows that it took. */
    @Override
    protected int runAgain(List<ChangesSinceFork.Entry> entries, long after) {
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
