package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One collection's tail on this node: it takes the {@link TailNews}, and keeps the ready slices'
 * {@link TailBuffer}s going.
 */
final class LocalTail<S> {
  private static final long NO_FEED = 0;

  final ViewKeeper.Io<S> io;
  final HeldEntries entries;

  private final ResidentLedger ledger;
  private final Parking<S> parking;
  private final KeptSlices<S> kept;
  private final LocalCollection<S> collection;
  private final Snapshots<S> snapshots;
  private final DueTails due;

  private long feed = NO_FEED;
  private ShardSet shards = ShardSet.EMPTY;

  /** How far that feed has come. */
  private long sent;

  /** One that the node has ended by itself, until the planner has been told. */
  private long lapsedFeed = NO_FEED;

  private long served;

  /** The number of current at the last assignment. */
  private long base;

  /** Whether a session has begun, and has yet to say what is in service. */
  private boolean inNewSession;

  /** Whether the planner waits for the rows of each length. */
  private boolean counted;

  /** The ready slices that do not keep up, as of the last look. */
  private List<PinnedSnapshot<S>> lagging = List.of();

  /** What the planner was last told in this feed. */
  private @Nullable TailProgress told;

  LocalTail(
      LocalCollection<S> collection,
      ViewKeeper<S> keeper,
      ResidentLedger ledger,
      Snapshots<S> snapshots) {
    this.collection = collection;
    this.snapshots = snapshots;
    this.ledger = ledger;
    io = keeper.io;
    parking = keeper.parking;
    kept = keeper.kept;
    due = keeper.dueTails;
    entries = new HeldEntries(ledger);
  }

  void receive(TailNews news) {
    if (inNewSession) {
      discardUnserved();
    }
    switch (news) {
      case TailNews.Begin begin -> {
        discardUnserved();
        feed = begin.shards().isEmpty() ? NO_FEED : begin.feed();
        shards = begin.shards();
        sent = 0;
      }
      case TailNews.Entries more -> {
        entries.add(shards, more);
        counted = more.counted();
        sent = more.through();
        due.fed();
      }
      case TailNews.Promoted promoted -> served = Math.max(served, promoted.served().length());
    }
    wake();
  }

  void newSession() {
    feed = NO_FEED;
    inNewSession = true;
  }

  /** Entries that were not in service may since have become a seal, or have been rolled back. */
  private void discardUnserved() {
    inNewSession = false;
    feed = NO_FEED;
    told = null;
    snapshots.ready().forEach(base -> parkAbove(base, served));
    entries.discardAfter(served);
    snapshots.ready().forEach(base -> base.buffer().discardAfter(served));
  }

  /** To be called with each assignment, once its slices are known. */
  void assigned(CollectionSpec spec, Served now) {
    // A length is announced only once it is committed, so no later leader has a shorter one.
    boolean wentBack = inNewSession && now.length() < served;
    if (inNewSession) {
      // The last leader may have promoted a length and never have said so. No length passes an
      // entry that was replaced until there is another base.
      served = now.base() == base ? Math.max(served, now.length()) : served;
      discardUnserved();
    }
    base = now.base();
    if (wentBack || spec.hasLost(entries.received()) || spec.hasLost(served)) {
      release(); // The catalog has gone on from before these entries, and without them.
    } else if (snapshots.assigned().isEmpty() && feed == NO_FEED) {
      entries.clear();
    }
    served = Math.max(served, now.length());
    for (PinnedSnapshot<S> each : snapshots.assigned()) {
      each.lastLength =
          each.purpose == Purpose.SUPERSEDED && each.version.number() < base
              ? Math.min(each.lastLength, Math.max(served, each.version.tail().through()))
              : Long.MAX_VALUE;
    }
    if (wentBack || served > 0 || entries.received() > 0) {
      wake();
    }
  }

  void release() {
    if (feed != NO_FEED) {
      lapsedFeed = feed;
      wake();
    }
    served = 0;
    discardUnserved();
    entries.clear();
  }

  /** The planner has let go of a slice. Says whether it stays open for pinned cursors. */
  boolean keepOrPark(PinnedSnapshot<S> base) {
    long readable = base.buffer().readable();
    long start = base.version.tail().through();
    if (!base.leased.isEmpty()
        && base.leased.lastKey() <= readable
        && readable <= Math.max(start, entries.heldFor(base))
        && kept.tryKeep(base, entries.between(base, start, readable), collection.keeper.nowMs())) {
      base.buffer().stop();
      return true;
    }
    parkAbove(base, -1);
    base.buffer().close();
    return false;
  }

  /** Parks what pinned cursors read of a slice past some length, while it still has the entries. */
  private void parkAbove(PinnedSnapshot<S> base, long length) {
    if (!base.leased.isEmpty()) {
      long start = base.version.tail().through();
      long held = Math.max(start, entries.heldFor(base));
      parking.park(base, length, held, entries.between(base, start, held));
    }
  }

  void wake() {
    due.wake(this);
  }

  /** Takes every slice as far as it can go now. */
  void advance(long nowMs) {
    entries.keepFor(snapshots.assigned());
    List<PinnedSnapshot<S>> behind = List.of();
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      base.buffer().advance(nowMs);
      if (!keepsUp(base, nowMs)) {
        behind = Stream.concat(behind.stream(), Stream.of(base)).toList();
      }
    }
    if (!behind.equals(lagging)) {
      lagging = behind;
      collection.reachedMilestone();
    }
    if (snapshots.awaitsEntries()) {
      collection.changed();
    }
  }

  /** Says whether it needs another look. */
  boolean tick(long nowMs) {
    boolean more = false;
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      more |= base.buffer().tick(nowMs);
    }
    return more || entries.awaitRoom();
  }

  /** Whether a ready slice is to be reported so. */
  boolean keepsUp(PinnedSnapshot<S> base, long nowMs) {
    return base.purpose == Purpose.SUPERSEDED || base.buffer().keepsUp(nowMs);
  }

  /** What the planner has yet to hear and cannot tell from the node's position, if anything. */
  @Nullable TailProgress progress() {
    if (feed == NO_FEED) {
      long lapsed = lapsedFeed;
      lapsedFeed = NO_FEED;
      return lapsed == NO_FEED
          ? null
          : new TailProgress(collection.name, lapsed, 0, 0, 0, true, List.of());
    }
    var built = new ArrayList<TailProgress.Built>(0);
    snapshots.ready().forEach(base -> base.buffer().reportTo(built, counted));
    TailProgress now = progressWith(built);
    if (built.isEmpty() && !isNews(now)) {
      return null;
    }
    told = now;
    return now;
  }

  /** Only a copy that is catching up is waited for until it holds entries. */
  private boolean isNews(TailProgress now) {
    return told == null
        || now.lags() != told.lags()
        || (now.lags()
            && (now.readable() != told.readable()
                || (now.held() != told.held() && now.held() <= served)));
  }

  private TailProgress progressWith(List<TailProgress.Built> built) {
    long readable = Long.MAX_VALUE;
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      if (base.purpose == Purpose.CURRENT && !lagging.contains(base)) {
        readable = Math.min(readable, base.buffer().readable());
      }
    }
    return entries.progress(
        collection.name, feed, shards, sent, readable == Long.MAX_VALUE ? 0 : readable, built);
  }

  /** The length in service, as far as this node knows. */
  long served() {
    return served;
  }

  /**
   * How much of what is held a base may take. Entries that name a new field can come before the
   * news that the base with it is current.
   */
  long longestToAppend(PinnedSnapshot<S> base, long held) {
    for (PinnedSnapshot<S> other : snapshots.assigned()) {
      if (other.spec.edition() == base.spec.edition()
          && other.spec.fields().size() > base.spec.fields().size()) {
        return Math.min(held, served);
      }
    }
    return held;
  }

  boolean hasAmpleRoom() {
    return ledger.hasAmpleRoom();
  }
}
