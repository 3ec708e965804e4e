package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.TailSizes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One collection's tail on this node: it takes the {@link TailNews}, and keeps the ready slices'
 * {@link TailBuffer}s going.
 */
final class LocalTail<S> {
  private static final long NO_FEED = 0;

  final ViewKeeper.Io<S> io;
  final ResidentLedger ledger;
  final Parking<S> parking;
  final HeldEntries entries;

  /** Apart from the collection's, whose every change calls for a full report. */
  final Account account;

  private final LocalCollection<S> collection;
  private final Snapshots<S> snapshots;
  private final TailWork work;
  private final ViewKeeper<S> keeper;

  private long feed = NO_FEED;
  private ShardSet shards = ShardSet.EMPTY;
  private long served;

  /** The number of current at the last assignment. */
  private long base;

  /** Whether a session has begun, and has yet to say what is in service. */
  private boolean inNewSession;

  private long servedAtLastTick;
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
    work = keeper.tailWork;
    this.keeper = keeper;
    entries = new HeldEntries(ledger);
    account =
        new Account(
            () -> {
              if (snapshots.assigned().isEmpty()) {
                collection.changed();
              }
            });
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
      }
      case TailNews.Entries more -> {
        entries.add(shards, more);
        counted = more.counted();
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
    served = 0;
    discardUnserved();
    entries.clear();
  }

  TailBuffer<S> bufferOn(PinnedSnapshot<S> base) {
    return new Extensions<>(this, base);
  }

  void wake() {
    work.wake(this);
  }

  /** Takes every slice as far as it can go now. */
  void advance(long nowMs) {
    entries.keepFor(snapshots.assigned());
    entries.charge();
    List<PinnedSnapshot<S>> behind = List.of();
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      base.buffer().apply(nowMs);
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
    work.tickLater(this);
  }

  /** Says whether it needs another tick. */
  boolean tick(long nowMs) {
    boolean more = false;
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      more |= base.buffer().tick(nowMs) || base.buffer().readable() < served;
    }
    servedAtLastTick = served;
    return more || entries.awaitRoom();
  }

  /** Whether a ready slice is to be reported so. */
  boolean keepsUp(PinnedSnapshot<S> base, long nowMs) {
    return base.purpose == Purpose.SUPERSEDED || base.buffer().keepsUp(nowMs);
  }

  /** What the planner has yet to hear, if anything. */
  @Nullable TailProgress progress(long nowMs) {
    if (feed == NO_FEED) {
      return null;
    }
    var built = new ArrayList<TailProgress.Built>(0);
    snapshots.ready().forEach(base -> base.buffer().reportTo(built, nowMs));
    TailProgress now = progressWith(built);
    if (built.isEmpty() && !isNews(now)) {
      return null;
    }
    told = now;
    return now;
  }

  /** Whether the planner waits for its {@link #progress}. */
  boolean isAwaited() {
    return feed != NO_FEED && (counted || isNews(progressWith(List.of())));
  }

  /** Only a copy that is catching up is waited for until it holds entries. */
  private boolean isNews(TailProgress now) {
    return told == null
        || now.readable() != told.readable()
        || (now.held() != told.held() && now.held() <= served);
  }

  private TailProgress progressWith(List<TailProgress.Built> built) {
    long readable = Long.MAX_VALUE;
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      if (base.purpose == Purpose.CURRENT && !lagging.contains(base)) {
        readable = Math.min(readable, base.buffer().readable());
      }
    }
    return entries.progress(
        collection.name, feed, shards, readable == Long.MAX_VALUE ? 0 : readable, built);
  }

  /**
   * The longest extension of another slice of the same replica, whose segments need not be built
   * again.
   */
  @Nullable PinnedSnapshot<S> longestLike(PinnedSnapshot<S> base) {
    return snapshots.ready().stream()
        .filter(other -> other.isOfReplica(base.spec, base.id().shards()))
        .map(other -> other.buffer().lendable())
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(each -> each.length))
        .orElse(null);
  }

  /** The length in service, as far as this node knows. */
  long served() {
    return served;
  }

  long servedAtLastTick() {
    return servedAtLastTick;
  }

  /** Entries that name a new field can come before the news that the base with it is current. */
  boolean mayLackFields(PinnedSnapshot<S> base, long length) {
    for (PinnedSnapshot<S> other : snapshots.assigned()) {
      if (length > served
          && other.spec.edition() == base.spec.edition()
          && other.spec.fields().size() > base.spec.fields().size()) {
        return true;
      }
    }
    return false;
  }

  boolean isCounted() {
    return counted;
  }

  /**
   * Whether a later build is sure to fit. If not, only a length that is open is called readable.
   */
  boolean hasAmpleRoom() {
    return ledger.hasAmpleRoom();
  }

  /**
   * The planner keeps room for the most that unbuilt entries could take. Each tail may have its
   * share of what is free in that doubt, so on average they take a quarter of it.
   */
  long mostUnbuilt() {
    return ledger.room()
        / 2
        / keeper.collections()
        * TailEntry.CHARGE_PER_BYTE
        / TailSizes.MOST_PER_BYTE;
  }

  boolean takeSpareTime() {
    return !io.isBusy() && work.takeSpareTime(this);
  }
}
