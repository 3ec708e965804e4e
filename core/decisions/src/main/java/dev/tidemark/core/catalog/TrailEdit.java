package dev.tidemark.core.catalog;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the records of a draft's {@link Trail}. An entry is first noted, and later carried into
 * the draft as a seal. Unless the draft {@link Draft#mirrors}, what is carried lies on top of its
 * own rows, and is lifted off before it gets more of those.
 *
 * @param before the draft as it was before the record
 */
record TrailEdit(CollectionEdit edit, CollectionState before) {
  /** Bounds what a draft keeps on the coordinators' heaps while no worker folds its trail. */
  private static final long MAX_LOGGED_BYTES = 16 * LogRoom.COLLECTION_BYTES;

  void apply(CatalogRecord.OfTrail record, CollectionState collection) {
    switch (record) {
      case CatalogRecord.Followed followed -> follow(collection, followed);
      case CatalogRecord.Carried carried -> carry(carried);
      case CatalogRecord.Lifted _ -> lift();
      case CatalogRecord.Refiltered _ -> edit.refilter();
      case CatalogRecord.Inherited _ -> set(trail().withSource(collection.newestSpec()));
      case CatalogRecord.Missed missed -> set(trail().missing(missed.what()));
    }
  }

  /** Notes the seal that the collection has just saved. */
  private void follow(CollectionState collection, CatalogRecord.Followed record) {
    var seal = (Waiting.Seal) collection.waiting().getLast();
    Trail trail = edit.draft().trail();
    if ((trail != null
            && (trail.entries().size() >= Draft.MAX_WAITING
                || trail.loggedBytes() >= MAX_LOGGED_BYTES))
        || (edit.draft().follows() && before.waiting().size() >= Draft.MAX_WAITING)) {
      edit.set(edit.draft().afterOverrun());
      return;
    }
    if (trail == null) {
      edit.advance(record.sources());
      edit.follow(collection.newestSpec(), seal.segments());
      return;
    }
    set(
        trail.with(
            new Trail.Entry(seal.number(), edit.rename(seal.segments()), record.byFilter())));
    if (edit.draft().mirrors()) {
      var followed = new HashMap<>(record.sources());
      followed.keySet().removeAll(trail.ownSources());
      edit.advance(followed);
      carryEntries(trail().notCarried(), null);
    }
  }

  /** Lays the entries, the start's revisions or both on the draft's rows. */
  private void carry(CatalogRecord.Carried record) {
    boolean tombstones = record.tombstones();
    Trail.Overlay old = trail().overlay();
    carryEntries(
        record.withoutEntries() ? List.of() : trail().notCarried(),
        old == null
            ? new Trail.Overlay(SavedRows.of(before), trail().carried(), tombstones)
            : new Trail.Overlay(old.beneath(), old.carried(), old.tombstones() || tombstones));
    if (tombstones) {
      List<Piece> rows = trail().rowsThrough(trail().start().through());
      edit.convert(Transfer.Kind.TOMBSTONES, trail().source(), rows, trail().start().through());
    }
  }

  private void carryEntries(List<Trail.Entry> entries, Trail.@Nullable Overlay overlay) {
    CollectionSpec source = trail().source();
    long after = trail().carried();
    var run = new ArrayList<Piece>();
    for (int at = 0; at < entries.size(); at++) {
      Trail.Entry entry = entries.get(at);
      if (source.opaque() || (meansTheSameHere(entry) && !sharesAJob(entry, entries))) {
        edit.follow(source, entry.segments());
      } else if (entry.byFilter() && !edit.draft().isUnchangedCopy()) {
        edit.convert(Transfer.Kind.REFILTERED, source, entry.pieces(), 0);
        if (!trail().noRevisions()) {
          keepRevisionsOf(entry, after);
        }
      } else {
        run.addAll(entry.pieces());
        if (at + 1 < entries.size() && !entries.get(at + 1).byFilter()) {
          continue;
        }
        edit.convert(Transfer.Kind.CARRIED, source, run, after);
        run.clear();
      }
      after = entry.through();
    }
    set(trail().carriedThrough(after, overlay));
  }

  /** Gives the draft the revisions of the rows that a delete by filter took from the collection. */
  private void keepRevisionsOf(Trail.Entry delete, long after) {
    ShardSet shards =
        delete.pieces().stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
    List<Piece> rows = Piece.cutTo(shards, trail().rowsThrough(delete.through()));
    edit.convert(Transfer.Kind.TOMBSTONES, trail().source(), rows, after);
  }

  /**
   * Whether a seal's lines do in the draft just what they did in the collection, so that no worker
   * need read any rows to find out. All do in a copy with no writes of its own, and that stays so
   * only if it takes a delete by filter as it is. Run again, the filter could take a row that was
   * written beside it and spared ({@code TrailEditTest}). If the copy has changed or dropped a
   * field, only the collection's rows can say what a condition did ({@code RetypedDraftTest}).
   */
  private boolean meansTheSameHere(Trail.Entry entry) {
    Draft draft = edit.draft();
    boolean judgesAlike =
        !trail().judgesOnce()
            || before.newestSpec().fields().containsAll(trail().source().fields());
    return entry.segments().stream()
        .allMatch(
            segment ->
                segment.origin() == Segment.Origin.SEAL
                    && ((draft.isUnchangedCopy()
                            && (judgesAlike || segment.content().editCount() == 0))
                        || !draft.needsRowsFor(segment.content())));
  }

  /** Writes that come together, or behind one that waits for a worker, become one seal. */
  private boolean sharesAJob(Trail.Entry entry, List<Trail.Entry> carried) {
    boolean behindOne =
        !before.waiting().isEmpty()
            && before.waiting().getLast() instanceof Waiting.Seal last
            && last.transfer() != null
            && last.transfer().kind() == Transfer.Kind.CARRIED;
    return !entry.byFilter() && (carried.size() > 1 || behindOne);
  }

  /** Takes the draft back to its own rows. */
  private void lift() {
    Trail.Overlay overlay = Objects.requireNonNull(trail().overlay());
    Draft lifted = edit.draft().with(trail().carriedThrough(overlay.carried(), null));
    SavedRows own = overlay.beneath();
    edit.openEdition(
        new SavedRows(before.newestSpec(), own.through(), own.pieces(), before.sources()), 0);
    edit.set(lifted);
  }

  /**
   * The draft has got a change of its own. An opaque compaction or swap has seen whatever lies on
   * top, and may have replaced it, so that can no longer be lifted off.
   */
  void changed() {
    edit.set(edit.draft().afterChange());
    if (edit.draft().trail() != null) {
      set(trail().carriedThrough(trail().carried(), null));
    }
  }

  /** Returns false if the inputs are not of the trail. */
  boolean fold(Set<Long> inputs, List<Content> outputs) {
    List<Trail.Entry> run = edit.draft().trail() == null ? List.of() : trail().runOf(inputs);
    if (!run.isEmpty()) {
      long through = run.getLast().through();
      List<Segment> segments =
          outputs.stream().map(each -> new Segment(0, through, Segment.Origin.FOLD, each)).toList();
      set(trail().folded(run, edit.rename(segments)));
    }
    return !run.isEmpty();
  }

  private Trail trail() {
    return Objects.requireNonNull(edit.draft().trail());
  }

  private void set(Trail trail) {
    edit.set(edit.draft().with(trail));
  }
}
