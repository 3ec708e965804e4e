package dev.tidemark.core.catalog;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  /**
   * Bounds what a draft keeps on the coordinators' heaps while no worker folds its trail. A whole
   * tail fits.
   */
  private static final long MAX_LOGGED_BYTES = Tail.MAX_BYTES * 4 / 3;

  /** Each stays in the catalog as a number, and a publish tests every row against it. */
  private static final int MAX_FILTERS = 100_000;

  /** A replay reads all the draft's rows, so long runs of writes are carried without one. */
  private static final long MAX_REPLAYED_BYTES = 2 << 20;

  void apply(CatalogRecord.OfTrail record, CollectionState collection, long age) {
    switch (record) {
      case CatalogRecord.Followed followed -> followSeal(collection, followed, age);
      case CatalogRecord.FollowedTail followed -> followTail(collection, followed, age);
      case CatalogRecord.Carried carried -> carry(carried, age);
      case CatalogRecord.Lifted _ -> lift();
      case CatalogRecord.Refiltered _ -> edit.refilter();
      case CatalogRecord.Inherited _ -> set(trail().withSource(collection.newestSpec(), true));
      case CatalogRecord.Upgraded upgraded -> set(trail().upgraded(upgraded.began()));
      case CatalogRecord.Unfollowed unfollowed -> unfollow(unfollowed.from());
      case CatalogRecord.Missed missed -> set(trail().missing(missed.what()));
    }
  }

  /** Notes the seal that the collection has just saved. */
  private void followSeal(CollectionState collection, CatalogRecord.Followed record, long age) {
    var seal = (Waiting.Seal) collection.waiting().getLast();
    if (isFull(record.byFilter())) {
      edit.set(edit.draft().afterOverrun());
    } else if (edit.draft().trail() == null) {
      edit.advance(record.sources());
      edit.follow(collection.newestSpec(), seal.segments());
    } else {
      note(collection, seal.number(), seal.segments(), record.byFilter());
      mirror(record.sources(), age);
    }
  }

  /** Notes the collection's newest small writes as they are, in runs that one job can build. */
  private void followTail(CollectionState collection, CatalogRecord.FollowedTail record, long age) {
    List<TailEntry> left = collection.tail().all().after(record.after());
    var moved = new HashMap<>(collection.sources());
    moved.entrySet().removeAll(before.sources().entrySet());
    if (isFull(record.byFilter())) {
      edit.set(edit.draft().afterOverrun());
    } else if (edit.draft().trail() == null) {
      edit.advance(moved);
      edit.addLines(collection.newestSpec(), left);
    } else {
      while (!left.isEmpty()) {
        List<TailEntry> run = TailEntry.firstOf(left, Tail.JOB_BYTES);
        long through = run.getLast().change();
        note(collection, through, List.of(collection.cutOf(run).segment()), record.byFilter());
        left = collection.tail().all().after(through);
      }
      mirror(moved, age);
    }
  }

  private boolean isFull(boolean byFilter) {
    Trail trail = edit.draft().trail();
    return (trail != null
            && (trail.entries().size() >= Draft.MAX_WAITING
                || trail.loggedBytes() >= MAX_LOGGED_BYTES
                || (byFilter && filtersOn(trail) >= MAX_FILTERS)))
        || (edit.draft().follows() && before.waiting().size() >= Draft.MAX_WAITING);
  }

  private void note(
      CollectionState collection, long through, List<Segment> segments, boolean byFilter) {
    Trail trail = trail();
    if (trail.inFormat4() && !collection.newestSpec().hasLayoutOf(trail.source())) {
      trail = trail.withSource(collection.newestSpec(), false);
    }
    set(trail.with(new Trail.Entry(through, edit.rename(segments), byFilter, null)));
  }

  /** A copy that follows takes what was noted at once, with the positions that it has reached. */
  private void mirror(Map<String, Long> positions, long age) {
    if (edit.draft().mirrors()) {
      var followed = new HashMap<>(positions);
      followed.keySet().removeAll(trail().ownSources());
      edit.advance(followed);
      carryEntries(trail().notCarried(), null, age);
      if (trail().inFormat4()) {
        edit.markFollowed(Followed.moving(followed.keySet(), before.sources()));
      }
    }
  }

  private void unfollow(long from) {
    edit.unfollow(from, trail().ownSources());
    set(trail().missing("the writes from the one that blocked it on"));
    edit.set(edit.draft().afterUnfollowing());
  }

  private static int filtersOn(Trail trail) {
    return trail.entries().stream().mapToInt(entry -> entry.filters().size()).sum();
  }

  /** Lays the entries, the start's revisions or both on the draft's rows. */
  private void carry(CatalogRecord.Carried record, long age) {
    boolean tombstones = record.tombstones();
    Trail.Overlay old = trail().overlay();
    // Laid on last, a revision was lost wherever an entry had written its row again (RebuildTest).
    if (tombstones && trail().inFormat4()) {
      layTombstones();
    }
    CollectionSpec taken = trail().inFormat4() && !edit.draft().follows() ? trail().taken() : null;
    carryEntries(
        record.withoutEntries() ? List.of() : trail().notCarried(),
        old == null
            ? new Trail.Overlay(SavedRows.of(before), trail().carried(), tombstones, taken)
            : new Trail.Overlay(
                old.beneath(), old.carried(), old.tombstones() || tombstones, old.taken()),
        age);
    if (tombstones && !trail().inFormat4()) {
      layTombstones();
    }
  }

  private void layTombstones() {
    long start = trail().start().through();
    edit.convert(Transfer.Kind.TOMBSTONES, trail().source(), trail().rowsThrough(start), start);
  }

  private void carryEntries(List<Trail.Entry> entries, Trail.@Nullable Overlay overlay, long age) {
    CollectionSpec source = trail().source();
    long after = trail().carried();
    var run = new ArrayList<Piece>();
    for (int at = 0; at < entries.size(); at++) {
      Trail.Entry entry = entries.get(at);
      if (source.opaque() || (meansTheSameHere(entry, age) && !sharesAJob(entry, entries))) {
        edit.follow(source, entry.segments());
      } else if (hasFilters(entry) && !edit.draft().isUnchangedCopy() && trail().inFormat4()) {
        List<Trail.Entry> played = replayedTogether(entries.subList(at, entries.size()));
        List<Piece> pieces = played.stream().flatMap(each -> each.pieces().stream()).toList();
        edit.convert(Transfer.Kind.REPLAYED, source, pieces, after);
        at += played.size() - 1;
      } else if (entry.byFilter() && !edit.draft().isUnchangedCopy()) {
        edit.convert(Transfer.Kind.REFILTERED, source, entry.pieces(), 0);
        if (!trail().noRevisions()) {
          keepRevisionsOf(entry, after);
        }
      } else {
        run.addAll(entry.pieces());
        if (at + 1 < entries.size() && !hasFilters(entries.get(at + 1))) {
          continue;
        }
        edit.convert(Transfer.Kind.CARRIED, source, run, after);
        run.clear();
      }
      after = entries.get(at).through();
    }
    set(trail().carriedThrough(after, overlay));
  }

  private static boolean hasFilters(Trail.Entry entry) {
    return !entry.filters().isEmpty();
  }

  /**
   * The first entry, which has a delete by filter, and as many as one job can take up to another.
   * Each such job reads all the draft's rows.
   */
  private static List<Trail.Entry> replayedTogether(List<Trail.Entry> entries) {
    int end = 1;
    long bytes = 0;
    for (int at = 1; at < entries.size() && bytes <= MAX_REPLAYED_BYTES; at++) {
      Trail.Entry entry = entries.get(at);
      bytes += entry.segments().stream().mapToLong(each -> each.content().charge()).sum();
      end = hasFilters(entry) && bytes <= MAX_REPLAYED_BYTES ? at + 1 : end;
    }
    return entries.subList(0, end);
  }

  /** How format 3 kept the revisions of the rows that a delete by filter took. */
  private void keepRevisionsOf(Trail.Entry delete, long after) {
    ShardSet shards =
        delete.pieces().stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
    List<Piece> rows = Piece.cutTo(shards, trail().rowsThrough(delete.through()));
    edit.convert(Transfer.Kind.TOMBSTONES, trail().source(), rows, after);
  }

  /**
   * Whether a seal's lines do in the draft just what they did in the collection, so that no worker
   * need read any rows to find out. All do in a copy with no writes of its own, unless it has
   * changed or dropped a field ({@code RetypedDraftTest}), or is so old that its compactions and
   * the collection's may have let other revisions expire.
   *
   * <p>Such a copy takes the outcome of a delete by filter. Run again, the filter could take a row
   * that was written beside it and spared. Taken as lines, it is repeated for each row once they
   * are rewritten, and fifty long ones ended the workers ({@code TrailEditTest}).
   */
  private boolean meansTheSameHere(Trail.Entry entry, long age) {
    Draft draft = edit.draft();
    boolean judgesAlike =
        !trail().inFormat4()
            || (!entry.byFilter()
                && !trail().mayLackExpiries(age)
                && before.newestSpec().fields().containsAll(trail().source().fields()));
    return entry.segments().stream()
        .allMatch(
            segment ->
                segment.origin() != Segment.Origin.FOLD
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

  /** Takes the draft back to its own rows and, unless it follows, its own definition. */
  private void lift() {
    Trail.Overlay overlay = Objects.requireNonNull(trail().overlay());
    Trail trail = trail().carriedThrough(overlay.carried(), null);
    CollectionSpec taken = overlay.taken();
    Draft lifted = edit.draft().with(taken == null ? trail : trail.takenOnlyUpTo(taken));
    SavedRows own = overlay.beneath();
    CollectionSpec spec = taken == null ? before.newestSpec() : own.spec();
    edit.openEdition(
        new SavedRows(spec, own.through(), own.pieces(), before.sources(), own.withdrawable()), 0);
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
