package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Followed;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the records of a draft's {@link ChangesSinceFork}. An entry is first noted, and later
 * carried into the draft as a seal. Unless the draft {@link Draft#mirrors}, what is carried lies on
 * top of its own rows, and is lifted off before it gets more of those.
 *
 * <p>Its protected methods are where the upgrader replays the logs of earlier releases otherwise.
 */
public class SinceForkEdit {
  /**
   * Bounds what a draft keeps on the coordinators' heaps while no worker folds the entries. A whole
   * tail fits.
   */
  private static final long MAX_LOGGED_BYTES = Tail.MAX_BYTES * 4 / 3;

  /** Each stays in the catalog as a number, and a publish tests every row against it. */
  private static final int MAX_FILTERS = 100_000;

  /** A replay reads all the draft's rows, so long runs of writes are carried without one. */
  private static final long MAX_REPLAYED_BYTES = 2 << 20;

  protected final CollectionEdit edit;

  /** The draft as it was before the record. */
  private final CollectionState before;

  protected SinceForkEdit(CollectionEdit edit, CollectionState before) {
    this.edit = edit;
    this.before = before;
  }

  public void apply(CatalogRecord.OfChangesSinceFork record, CollectionState collection, long age) {
    switch (record) {
      case CatalogRecord.Followed followed -> followSeal(collection, followed, age);
      case CatalogRecord.FollowedTail followed -> followTail(collection, followed, age);
      case CatalogRecord.FollowedPositions followed ->
          edit.followPositions(followed.sources(), sinceFork().ownSources());
      case CatalogRecord.Carried carried -> carry(carried, age);
      case CatalogRecord.Lifted _ -> lift();
      case CatalogRecord.Refiltered _ -> edit.refilter();
      case CatalogRecord.Inherited _ -> set(sinceFork().withSource(collection.newestSpec(), true));
      case CatalogRecord.Upgraded upgraded -> set(sinceFork().upgraded(upgraded.began()));
      case CatalogRecord.Unfollowed unfollowed -> unfollow(unfollowed.from());
      case CatalogRecord.Overrun _ -> edit.set(edit.draft().afterOverrun());
      case CatalogRecord.Missed missed -> set(sinceFork().missing(missed.what()));
    }
  }

  /** Notes the seal that the collection has just saved. */
  private void followSeal(CollectionState collection, CatalogRecord.Followed record, long age) {
    var seal = (Waiting.Seal) collection.waiting().getLast();
    if (isFull(record.byFilter())) {
      edit.set(edit.draft().afterOverrun());
    } else {
      note(collection, seal.number(), seal.segments(), record.byFilter());
      mirror(record.sources(), age);
    }
  }

  /** Notes the collection's newest small writes as they are, in runs that one job can build. */
  private void followTail(CollectionState collection, CatalogRecord.FollowedTail record, long age) {
    List<TailEntry> left = collection.tail().log().readAfter(record.after());

    if (isFull(record.byFilter())) {
      edit.set(edit.draft().afterOverrun());
    } else {
      while (!left.isEmpty()) {
        List<TailEntry> run = TailEntry.firstOf(left, Tail.JOB_BYTES);
        long through = run.getLast().change();
        note(collection, through, List.of(collection.cutOf(run).segment()), record.byFilter());
        left = collection.tail().log().readAfter(through);
      }
      mirror(movedIn(collection), age);
    }
  }

  protected Map<String, Long> movedIn(CollectionState collection) {
    var moved = new HashMap<>(collection.sources());
    moved.entrySet().removeAll(before.sources().entrySet());
    return moved;
  }

  protected boolean isFull(boolean byFilter) {
    ChangesSinceFork sinceFork = edit.draft().sinceFork();
    return (sinceFork != null
            && (sinceFork.entries().size() >= Draft.MAX_WAITING
                || sinceFork.loggedBytes() >= maxLoggedBytes()
                || (byFilter && filtersOn(sinceFork) >= MAX_FILTERS)))
        || (edit.draft().follows() && before.waiting().size() >= Draft.MAX_WAITING);
  }

  protected long maxLoggedBytes() {
    return MAX_LOGGED_BYTES;
  }

  private void note(
      CollectionState collection, long through, List<Segment> segments, boolean byFilter) {
    noteDefinition(collection.newestSpec());
    set(
        sinceFork()
            .with(new ChangesSinceFork.Entry(through, edit.rename(segments), byFilter, null)));
  }

  protected void noteDefinition(CollectionSpec newest) {
    if (!newest.hasLayoutOf(sinceFork().source())) {
      set(sinceFork().withSource(newest, false));
    }
  }

  /** A copy that follows takes what was noted at once, with the positions that it has reached. */
  private void mirror(Map<String, Long> positions, long age) {
    if (edit.draft().mirrors()) {
      var followed = new HashMap<>(positions);
      followed.keySet().removeAll(sinceFork().ownSources());
      edit.advance(followed);
      carryEntries(sinceFork().notCarried(), null, age);
      markFollowed(followed.keySet());
    }
  }

  protected void markFollowed(Set<String> sources) {
    edit.markFollowed(Followed.moving(sources, before.sources()));
  }

  /** The collection's positions of these sources count again. */
  void disown(List<String> sources) {
    set(sinceFork().disowning(sources));
  }

  protected List<Waiting.Seal> followedFrom(long seal) {
    return before.sealsBehindNext().stream()
        .filter(it -> it.number() >= seal && it.isFollowed())
        .toList();
  }

  private void unfollow(long from) {
    edit.unfollow(followedFrom(from), sinceFork().ownSources());
    set(sinceFork().missing("the writes from the one that blocked it on"));
    edit.set(edit.draft().afterUnfollowing());
  }

  private static int filtersOn(ChangesSinceFork sinceFork) {
    return sinceFork.entries().stream().mapToInt(entry -> entry.filters().size()).sum();
  }

  /** Lays the entries, the start's revisions or both on the draft's rows. */
  protected void carry(CatalogRecord.Carried record, long age) {
    // Laid on last, a revision would be lost wherever an entry writes its row again (RebuildTest).
    layTombstones(record);
    layEntries(record, edit.draft().follows() ? null : sinceFork().taken(), age);
  }

  protected void layEntries(
      CatalogRecord.Carried record, @Nullable CollectionSpec taken, long age) {
    boolean tombstones = record.tombstones();
    ChangesSinceFork.Overlay old = sinceFork().overlay();
    carryEntries(
        record.withoutEntries() ? List.of() : sinceFork().notCarried(),
        old == null
            ? new ChangesSinceFork.Overlay(
                savedRowsOf(before),
                sinceFork().carried(),
                tombstones,
                taken,
                record.allRevisions())
            : new ChangesSinceFork.Overlay(
                old.beneath(),
                old.carried(),
                old.tombstones() || tombstones,
                old.taken(),
                old.allRevisions()),
        age);
  }

  protected SavedRows savedRowsOf(CollectionState draft) {
    return SavedRows.of(draft);
  }

  protected void layTombstones(CatalogRecord.Carried record) {
    if (record.tombstones()) {
      long start = sinceFork().start().through();
      edit.convert(
          Transfer.Kind.TOMBSTONES, sinceFork().source(), sinceFork().rowsThrough(start), start);
    }
  }

  private void carryEntries(
      List<ChangesSinceFork.Entry> entries, ChangesSinceFork.@Nullable Overlay overlay, long age) {
    CollectionSpec source = sinceFork().source();
    long after = sinceFork().carried();
    var run = new ArrayList<Piece>();
    for (int at = 0; at < entries.size(); at++) {
      ChangesSinceFork.Entry entry = entries.get(at);
      if (source.opaque() || (meansTheSameHere(entry, age) && !sharesAJob(entry, entries))) {
        edit.follow(source, entry.segments());
      } else if (canRunAgain(entry) && !edit.draft().isUnchangedCopy()) {
        at += runAgain(entries.subList(at, entries.size()), after) - 1;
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
    set(sinceFork().carriedThrough(after, overlay));
  }

  /** Whether it has deletes by filter that can run again on the draft's own rows. */
  protected boolean canRunAgain(ChangesSinceFork.Entry entry) {
    return hasFilters(entry);
  }

  /** Has a worker run the first entry again, and maybe later ones. Returns how many. */
  protected int runAgain(List<ChangesSinceFork.Entry> entries, long after) {
    List<ChangesSinceFork.Entry> played = replayedTogether(entries);
    List<Piece> pieces = played.stream().flatMap(each -> each.pieces().stream()).toList();
    edit.convert(Transfer.Kind.REPLAYED, sinceFork().source(), pieces, after);
    return played.size();
  }

  private static boolean hasFilters(ChangesSinceFork.Entry entry) {
    return !entry.filters().isEmpty();
  }

  /**
   * The first entry, which has a delete by filter, and as many as one job can take up to another.
   * Each such job reads all the draft's rows.
   */
  private static List<ChangesSinceFork.Entry> replayedTogether(
      List<ChangesSinceFork.Entry> entries) {
    int end = 1;
    long bytes = 0;
    for (int at = 1; at < entries.size() && bytes <= MAX_REPLAYED_BYTES; at++) {
      ChangesSinceFork.Entry entry = entries.get(at);
      bytes += entry.segments().stream().mapToLong(each -> each.content().charge()).sum();
      end = hasFilters(entry) && bytes <= MAX_REPLAYED_BYTES ? at + 1 : end;
    }
    return entries.subList(0, end);
  }

  /**
   * Whether a seal's lines do in the draft just what they did in the collection, so that no worker
   * need read any rows to find out. All do in a copy with no writes of its own, unless it has
   * changed or dropped a field ({@code RetypedDraftTest}), or is so old that its compactions and
   * the collection's may have let other revisions expire.
   *
   * <p>Such a copy takes the outcome of a delete by filter. Run again, the filter could take a row
   * that was written beside it and spared. Taken as lines, it is repeated for each row once they
   * are rewritten, and fifty long ones ended the workers ({@code SinceForkEditTest}).
   */
  private boolean meansTheSameHere(ChangesSinceFork.Entry entry, long age) {
    Draft draft = edit.draft();
    boolean judgesAlike = copyJudgesAlike(entry, age);
    return entry.segments().stream()
        .allMatch(
            segment ->
                segment.origin() != Segment.Origin.FOLD
                    && ((draft.isUnchangedCopy()
                            && (judgesAlike || segment.content().editCount() == 0))
                        || !draft.needsRowsFor(segment.content())));
  }

  protected boolean copyJudgesAlike(ChangesSinceFork.Entry entry, long age) {
    return !entry.byFilter()
        && !sinceFork().mayLackExpiries(age)
        && before.newestSpec().fields().containsAll(sinceFork().source().fields());
  }

  /** Writes that come together, or behind one that waits for a worker, become one seal. */
  private boolean sharesAJob(ChangesSinceFork.Entry entry, List<ChangesSinceFork.Entry> carried) {
    boolean behindOne =
        !before.waiting().isEmpty()
            && before.waiting().getLast() instanceof Waiting.Seal last
            && last.transfer() != null
            && last.transfer().kind() == Transfer.Kind.CARRIED;
    return !entry.byFilter() && (carried.size() > 1 || behindOne);
  }

  /** Takes the draft back to its own rows and, unless it follows, its own definition. */
  private void lift() {
    ChangesSinceFork.Overlay overlay = Objects.requireNonNull(sinceFork().overlay());
    ChangesSinceFork sinceFork = sinceFork().carriedThrough(overlay.carried(), null);
    CollectionSpec taken = overlay.taken();
    Draft lifted = edit.draft().with(taken == null ? sinceFork : sinceFork.takenOnlyUpTo(taken));
    SavedRows own = overlay.beneath();
    CollectionSpec spec = taken == null ? before.newestSpec() : own.spec();
    edit.openEdition(
        new SavedRows(spec, own.through(), own.pieces(), before.sources(), own.withdrawable()), 0);
    edit.set(lifted);
  }

  /**
   * The draft has got a change of its own. The planner has lifted off what lay on top. Earlier
   * releases left that beneath an opaque compaction or swap, where it then stays.
   */
  void changed() {
    edit.set(edit.draft().afterChange());
    if (edit.draft().sinceFork() != null) {
      set(sinceFork().carriedThrough(sinceFork().carried(), null));
    }
  }

  /** Returns false if the inputs are not among the changes since the fork. */
  boolean fold(Set<Long> inputs, List<Content> outputs) {
    List<ChangesSinceFork.Entry> run =
        edit.draft().sinceFork() == null ? List.of() : sinceFork().runOf(inputs);
    if (!run.isEmpty()) {
      long through = run.getLast().through();
      List<Segment> segments =
          outputs.stream().map(each -> new Segment(0, through, Segment.Origin.FOLD, each)).toList();
      set(sinceFork().folded(run, edit.rename(segments)));
    }
    return !run.isEmpty();
  }

  protected ChangesSinceFork sinceFork() {
    return Objects.requireNonNull(edit.draft().sinceFork());
  }

  private void set(ChangesSinceFork sinceFork) {
    edit.set(edit.draft().with(sinceFork));
  }
}
