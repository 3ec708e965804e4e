package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One open slice's <em>extensions</em>: snapshots of it with some length of the tail on top. Any
 * length that the node holds can be built, from the longest below it, so they are only a cache. The
 * longest of a base that is not superseded stays, and any other until searches have moved on.
 *
 * <p>A length is built when a search asks for it, when the node has {@link TailWork time to spare},
 * or when more is unbuilt than a search should pay for or the node has room for. In the first two
 * cases it is <em>readable</em> beforehand.
 */
final class Extensions<S> implements TailBuffer<S>, SliceOwner<S> {
  /** So much is built in about a millisecond. It is a sum of {@link TailEntry#charge}s. */
  private static final long MAX_UNBUILT = 96 << 10;

  private static final int MAX_OPEN = 4;

  /** Searches can have nearly every length built, and the planner need not hear of each. */
  private static final long REPORT_MS = 1_000;

  /**
   * Searches wait no longer for a length that has not come. Those that ask have given up by then.
   */
  private static final long WANTED_MS = Timing.LAG_MS;

  private record Wanted(long sinceMs, List<Runnable> waiters) {}

  private final LocalTail<S> tail;
  private final PinnedSnapshot<S> base;

  /** The base, and then its extensions by length. It is all that searches see. */
  private volatile List<PinnedSnapshot<S>> open;

  private final NavigableMap<Long, Wanted> wanted = new TreeMap<>();

  /** What each extension holds of the segments that the node has built, until it is disposed of. */
  private final BuiltClaims claims;

  private @Nullable PinnedSnapshot<S> opening;
  private long retryAtMs = Long.MIN_VALUE;
  private long readable;

  /** The longest tail that the node has for it. */
  private volatile long held;

  /** What the longest lacks of that, or -1 if it is to be counted afresh. */
  private long unbuilt = -1;

  /** It can read all that the node held at this time. */
  private long caughtUpAtMs = Long.MIN_VALUE;

  /** The reach of the longest when it was last reported. */
  private long reported = -1;

  private long reportedAtMs = Long.MIN_VALUE;

  /** Whether a search has come since the last tick. */
  private volatile boolean searched = true;

  /** When a superseded base was last seen to be searched. */
  private long usedAtMs;

  Extensions(LocalTail<S> tail, PinnedSnapshot<S> base) {
    this.tail = tail;
    this.base = base;
    claims = new BuiltClaims(tail.ledger, tail.account, base);
    open = List.of(base);
    readable = base.reach;
  }

  @Override
  public @Nullable PinnedSnapshot<S> at(long length) {
    if (!searched) {
      searched = true;
    }
    for (PinnedSnapshot<S> each : open) {
      if (each.length <= length && length <= each.reach) {
        return each;
      }
    }
    return null;
  }

  @Override
  public void want(long length, Runnable then, long nowMs) {
    wanted.computeIfAbsent(length, _ -> new Wanted(nowMs, new ArrayList<>(1))).waiters().add(then);
  }

  /** Starts the next open, if one is due. */
  @Override
  public void apply(long nowMs) {
    long before = held;
    held = tail.entries.heldFor(base);
    serveWanted(nowMs);
    unbuilt =
        unbuilt > 0 && held >= before ? unbuilt + charge(before, held) : unbuilt(longest(), held);
    boolean follows = base.purpose != Purpose.SUPERSEDED && held >= tail.served();
    boolean mayWait =
        unbuilt <= mostUnbuilt()
            && !tail.isCounted()
            && tail.hasAmpleRoom()
            && retryAtMs == Long.MIN_VALUE;
    if (unbuilt > 0
        && follows
        && canOpen(nowMs)
        && !tail.mayLackFields(base, held)
        && (!mayWait || tail.takeSpareTime())) {
      open(held, false, nowMs);
    } else if (unbuilt == 0 || mayWait) {
      readable = held;
      caughtUpAtMs = follows ? nowMs : caughtUpAtMs;
    }
  }

  private void serveWanted(long nowMs) {
    while (!wanted.isEmpty() && wanted.firstKey() <= held) {
      long length = wanted.firstKey();
      if (length >= base.length && nowMs >= retryAtMs && unbuilt(below(length), length) > 0) {
        if (opening == null) {
          open(length, true, nowMs);
        }
        return;
      }
      wanted.pollFirstEntry().getValue().waiters().forEach(Runnable::run);
    }
  }

  /**
   * What a snapshot lacks of a length, as far as that is in question. If that is nothing, it stands
   * for that length from now on.
   */
  private long unbuilt(PinnedSnapshot<S> from, long length) {
    long charge = charge(from.reach, length);
    if (charge == 0 && length > from.reach) {
      from.reach = length;
    }
    return charge;
  }

  private long charge(long after, long through) {
    long charge = 0;
    for (TailEntry entry : tail.entries.between(base, after, through)) {
      charge += entry.chargeOf(base.id().shards());
      if (charge > MAX_UNBUILT) {
        break;
      }
    }
    return charge;
  }

  @Override
  public boolean holds(long length) {
    return held >= length;
  }

  private PinnedSnapshot<S> below(long length) {
    PinnedSnapshot<S> best = base;
    for (PinnedSnapshot<S> each : open) {
      best = each.length <= length ? each : best;
    }
    return best;
  }

  private boolean canOpen(long nowMs) {
    return opening == null && nowMs >= retryAtMs;
  }

  private void open(long length, boolean awaited, long nowMs) {
    var extension = new PinnedSnapshot<>(this, base, nowMs);
    extension.include(tail.entries.between(base, base.version.tail().flushed(), length), length);
    extension.awaited = awaited;
    extension.cramped = !tail.hasAmpleRoom() || retryAtMs != Long.MIN_VALUE;
    extension.base = below(length);
    extension.lender = open.size() > 1 ? open.getLast() : tail.longestLike(base);
    base.references.acquire();
    claims.add(extension, extension.base.patched);
    if (extension.lender != null && extension.lender != extension.base) {
      claims.add(extension, extension.lender.patched);
    }
    opening = extension;
    tail.io.open(extension);
  }

  @Override
  public @Nullable PinnedSnapshot<S> lendable() {
    return open.size() > 1 ? longest() : null;
  }

  private PinnedSnapshot<S> longest() {
    return open.getLast();
  }

  @Override
  public LocalCollection<S> collection() {
    return base.owner.collection();
  }

  @Override
  public void built(PinnedSnapshot<S> extension, Piece piece) {
    tail.ledger.built(extension, tail.account, piece);
    claims.add(extension, List.of(piece));
  }

  @Override
  public void opened(PinnedSnapshot<S> extension, Opened<S> opened, long nowMs) {
    extension.take(opened);
    claims.replace(extension, opened.patched());
    endOpen(extension);
    if (extension.dropped) {
      dispose(extension);
      return;
    }
    extension.state = PinnedSnapshot.State.READY;
    retryAtMs = Long.MIN_VALUE;
    readable = Math.max(readable, extension.reach);
    caughtUpAtMs =
        extension.awaited ? caughtUpAtMs : Math.max(caughtUpAtMs, extension.assignedAtMs);
    var all = new ArrayList<>(open);
    PinnedSnapshot<S> evicted = all.size() > MAX_OPEN ? all.remove(1) : null;
    all.add(extension);
    all.sort(Comparator.comparingLong(each -> each.length));
    open = all;
    if (evicted != null) {
      drop(evicted);
    }
  }

  @Override
  public void openFailed(
      PinnedSnapshot<S> extension, ReplicaReport.@Nullable Trouble trouble, long nowMs) {
    endOpen(extension);
    dispose(extension);
    retryAtMs = nowMs + Timing.TICK_MS;
    readable = longest().reach;
  }

  private void endOpen(PinnedSnapshot<S> extension) {
    extension.endOpen();
    unbuilt = -1;
    opening = null;
    tail.wake();
  }

  @Override
  public boolean tick(long nowMs) {
    dropIf(each -> each != longest() && each.reach < tail.servedAtLastTick());
    boolean lingers = dropIfUnused(nowMs);
    wanted
        .values()
        .removeIf(
            each -> {
              boolean late = nowMs - each.sinceMs() >= WANTED_MS && opening == null;
              if (late) {
                each.waiters().forEach(tail.io::post);
              }
              return late;
            });
    return lingers
        || isUnreported()
        || open.size() > 2
        || !wanted.isEmpty()
        || retryAtMs != Long.MIN_VALUE;
  }

  /**
   * The planner keeps no room for what was built on a superseded base. While a dead node pinned
   * one, that took a third of the other copy's node, and saved writes waited for it ({@code
   * LocalTailTest}).
   *
   * @return whether any is left to be dropped later
   */
  private boolean dropIfUnused(long nowMs) {
    if (base.lastLength == Long.MAX_VALUE) {
      searched = true;
      return false;
    }
    if (searched || opening != null) {
      searched = false;
      usedAtMs = nowMs;
    } else if (nowMs - usedAtMs >= Timing.LAG_MS || !tail.hasAmpleRoom()) {
      dropIf(_ -> true);
      unbuilt = -1;
    }
    return open.size() > 1;
  }

  @Override
  public void discardAfter(long length) {
    dropIf(each -> each.length > length);
    long kept = Math.max(length, base.version.tail().through());
    open.forEach(each -> each.reach = Math.min(each.reach, kept));
    readable = Math.min(readable, kept);
    retryAtMs = Long.MIN_VALUE;
    unbuilt = -1;
    reported = -1;
    if (opening != null && opening.reach > length) {
      opening.dropped = true;
    }
  }

  @Override
  public void close() {
    dropIf(_ -> true);
    wanted.values().forEach(each -> each.waiters().forEach(tail.io::post));
    wanted.clear();
    if (opening != null) {
      opening.dropped = true;
    }
  }

  private void dropIf(Predicate<PinnedSnapshot<S>> test) {
    List<PinnedSnapshot<S>> gone =
        open.size() == 1 ? List.of() : open.stream().skip(1).filter(test).toList();
    if (!gone.isEmpty()) {
      open = open.stream().filter(each -> !gone.contains(each)).toList();
      gone.forEach(this::drop);
    }
  }

  private void drop(PinnedSnapshot<S> extension) {
    extension.dropped = true;
    tail.parking.dropped(extension);
    extension.release();
  }

  @Override
  public void lastReleased(PinnedSnapshot<S> extension) {
    tail.io.post(() -> dispose(extension));
  }

  private void dispose(PinnedSnapshot<S> extension) {
    if (extension.opened != null) {
      tail.io.close(extension);
    }
    claims.release(extension);
    base.release();
  }

  @Override
  public long readable() {
    return readable;
  }

  @Override
  public boolean keepsUp(long nowMs) {
    return readable >= tail.served() || nowMs < caughtUpAtMs + Timing.LAG_MS;
  }

  private boolean isUnreported() {
    long reach = longest().reach;
    return reported != reach
        && reach > base.version.tail().flushed()
        && base.purpose != Purpose.SUPERSEDED;
  }

  /** Whether a report of the longest would correct its charge by too little to hurry. */
  private boolean reportCanWait(long nowMs) {
    return longest().awaited
        && reported >= 0
        && nowMs < reportedAtMs + REPORT_MS
        && !tail.isCounted()
        && 2 * charge(reported, longest().reach) < mostUnbuilt();
  }

  private long mostUnbuilt() {
    return Math.min(MAX_UNBUILT, tail.mostUnbuilt());
  }

  /** Describes the longest, unless it has done so before. */
  @Override
  public void reportTo(List<TailProgress.Built> news, long nowMs) {
    PinnedSnapshot<S> longest = longest();
    long flushed = base.version.tail().flushed();
    if (isUnreported() && !reportCanWait(nowMs)) {
      reported = longest.reach;
      reportedAtMs = nowMs;
      long bytes = tail.entries.heapBytes(base, flushed, longest.reach);
      for (Piece piece : longest.patched) {
        // The rows of patches need their room again, for the base that has their flush.
        int times = piece.id() >= 0 ? 1 : base.patched.contains(piece) ? 0 : 2;
        bytes += times * piece.content().charge();
      }
      news.add(
          new TailProgress.Built(
              new SliceRows(base.id(), longest.liveRows, longest.ignored),
              longest.length,
              longest.reach,
              bytes));
    }
  }
}
