package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tail on top of one open slice, its <em>base</em>. The engine appends each entry to one
 * buffer, which searches read at any length. So a length is only a number here.
 *
 * <p>A buffer forgets nothing. Once it has an entry that was discarded, or part of one that failed,
 * it is <em>spoiled</em>: it serves the lengths before that entry while the held entries are
 * replayed into another. A new base gets its buffer by the same replay.
 *
 * @param <S> the engine's open form of a slice, and of a buffer
 */
final class TailBuffer<S> {
  /**
   * All that searches see.
   *
   * @param buffer has the entries from {@code first} to {@code last}, or is null without any
   * @param readable the longest length that may be read. It can pass {@code last}, by writes of
   *     other shards.
   */
  private record Contents<S>(@Nullable S buffer, long first, long last, long readable) {}

  /** An append that is under way, which is to make {@code through} readable. */
  private record Running(long through, long sinceMs, boolean catchesUp) {}

  private record Wanted(long sinceMs, List<Runnable> waiters) {}

  /** A busy copy's rows are reported this often, unless the planner waits for them. */
  private static final long COUNT_MS = 1_000;

  private final LocalTail<S> tail;
  private final PinnedSnapshot<S> base;

  /** The base has the entries up to this one, so they are never appended. */
  private final long start;

  private volatile Contents<S> contents;

  /** The longest tail that the node has for it. */
  private volatile long held = -1;

  /** Whether a search has come since the last tick, or its base has been in service. */
  private volatile boolean searched;

  private final NavigableMap<Long, Wanted> wanted = new TreeMap<>();
  private @Nullable Running running;

  /** Whether what the running append gives is of no use any more. */
  private boolean abandoned;

  private boolean spoiled;
  private long retryAtMs = Long.MIN_VALUE;

  /** It can read all that the node held at this time. */
  private long caughtUpAtMs = Long.MIN_VALUE;

  private long searchedAtMs;

  /** The length whose rows the planner was last told, and whether a tick has come since. */
  private long counted = -1;

  private boolean countIsDue;
  private long nextCountAtMs = Long.MIN_VALUE;

  TailBuffer(LocalTail<S> tail, PinnedSnapshot<S> base) {
    this.tail = tail;
    this.base = base;
    start = base.version.tail().through();
    contents = emptyThrough(start);
  }

  private static <S> Contents<S> emptyThrough(long readable) {
    return new Contents<>(null, Long.MAX_VALUE, 0, readable);
  }

  /** The slice at exactly this length, if it can be searched now. Any thread may call it. */
  @Nullable SliceAt<S> at(long length) {
    if (!searched) {
      searched = true;
    }
    Contents<S> now = contents;
    if (length < base.leastLength || length > now.readable) {
      return null;
    }
    return now.buffer == null || length < now.first
        ? new SliceAt<>(base, base.opened(), length)
        : new SliceAt<>(base, now.buffer, Math.min(length, now.last));
  }

  /** Whether only its own work is between the node and a length. Any thread may call it. */
  boolean holds(long length) {
    return length >= base.leastLength && length <= Math.max(start, held);
  }

  /** The longest length that a search may be sent here for. */
  long readable() {
    return contents.readable;
  }

  /** Whether searches may be sent to it: it can read what is in service, or is about to. */
  boolean keepsUp(long nowMs) {
    return readable() >= tail.served() || nowMs < caughtUpAtMs + Timing.LAG_MS;
  }

  /** Whether it has a buffer or needs one, so that its entries are charged for that. */
  boolean isInUse() {
    return contents.buffer != null || running != null || !wanted.isEmpty();
  }

  /** Runs {@code then} once {@link #at} has a length, or will not have it. */
  void want(long length, Runnable then, long nowMs) {
    wanted.computeIfAbsent(length, _ -> new Wanted(nowMs, new ArrayList<>(1))).waiters().add(then);
  }

  /** Has the engine append the entries that the node has come to hold. */
  void advance(long nowMs) {
    boolean wasAbreast = held >= 0 && readable() >= held;
    held = tail.entries.heldFor(base);
    boolean follows = base.purpose != Purpose.SUPERSEDED;
    if (follows && !searched) {
      searched = true;
    }
    boolean catchesUp = follows && held >= tail.served();
    boolean canAppend = nowMs >= retryAtMs && tail.entries.hasRoomToBuffer(base);
    if (running == null && canAppend) {
      long through = follows ? tail.longestToAppend(base, held) : 0;
      Long asked = wanted.floorKey(held);
      through = asked == null ? through : Math.max(through, asked);
      if (through > readable() || (spoiled && follows)) {
        append(new Running(Math.max(start, through), nowMs, catchesUp));
      }
    }
    if (catchesUp && (wasAbreast || readable() >= held)) {
      caughtUpAtMs = nowMs;
    }
    while (!wanted.isEmpty() && wanted.firstKey() <= (canAppend ? readable() : held)) {
      wanted.pollFirstEntry().getValue().waiters().forEach(Runnable::run);
    }
  }

  private void append(Running next) {
    Contents<S> from = spoiled ? emptyThrough(start) : contents;
    List<TailEntry> entries = tail.entries.between(base, from.readable, next.through);
    if (entries.isEmpty()) {
      reach(new Contents<>(from.buffer, from.first, from.last, next.through));
    } else {
      running = next;
      base.references.acquire();
      tail.io.append(new Append<>(base, from.buffer, entries));
    }
  }

  void appended(Append<S> append, S buffer) {
    Running ended = endAppend();
    if (ended != null) {
      long first = append.buffer() == null ? append.entries().getFirst().change() : contents.first;
      reach(new Contents<>(buffer, first, append.entries().getLast().change(), ended.through));
      caughtUpAtMs = ended.catchesUp ? Math.max(caughtUpAtMs, ended.sinceMs) : caughtUpAtMs;
    }
  }

  void appendFailed(ReplicaReport.@Nullable Trouble trouble, long nowMs) {
    if (endAppend() != null) {
      spoiled = true;
      retryAtMs = nowMs + Snapshots.REOPEN_MS;
      setTrouble(trouble);
    }
  }

  /** What has ended, unless it was abandoned. */
  private @Nullable Running endAppend() {
    Running ended = abandoned ? null : running;
    running = null;
    abandoned = false;
    base.release();
    tail.wake();
    return ended;
  }

  private void reach(Contents<S> longer) {
    contents = longer;
    spoiled = false;
    setTrouble(null);
  }

  private void setTrouble(ReplicaReport.@Nullable Trouble trouble) {
    if (trouble != null || base.trouble != null) {
      base.trouble = trouble;
      base.collection().reachedMilestone();
    }
  }

  /** Forgets every entry past a length. */
  void discardAfter(long length) {
    long kept = Math.max(length, start);
    Contents<S> had = contents;
    contents = new Contents<>(had.buffer, had.first, had.last, Math.min(had.readable, kept));
    held = Math.min(held, kept);
    abandoned |= running != null && running.through > kept;
    spoiled |= abandoned || had.last > kept;
    retryAtMs = Long.MIN_VALUE;
    counted = -1;
  }

  /** Says whether it needs another look. */
  boolean tick(long nowMs) {
    wanted
        .values()
        .removeIf(
            each -> {
              // Those that ask for a length which has not come have given up by now.
              boolean late = nowMs - each.sinceMs() >= Timing.LAG_MS && running == null;
              if (late) {
                each.waiters().forEach(tail.io::post);
              }
              return late;
            });
    if (base.purpose != Purpose.SUPERSEDED) {
      countIsDue = isUncounted() && nowMs >= nextCountAtMs;
      nextCountAtMs = countIsDue ? nowMs + COUNT_MS : nextCountAtMs;
      return isUncounted()
          || spoiled
          || readable() < Math.max(held, tail.served())
          || !wanted.isEmpty();
    }
    boolean wasInUse = isInUse();
    dropIfUnused(nowMs);
    return wasInUse;
  }

  /**
   * The planner keeps no room for the buffer of a superseded base. While a dead node pinned one,
   * that took a third of the other copy's node, and saved writes waited for it ({@code
   * LocalTailTest}). A search that still comes has it replayed.
   */
  private void dropIfUnused(long nowMs) {
    if (takeSearched() || running != null) {
      searchedAtMs = nowMs;
    } else if (nowMs - searchedAtMs >= Timing.LAG_MS || !tail.hasAmpleRoom()) {
      reach(emptyThrough(Math.min(readable(), contents.first - 1)));
    }
  }

  /** Whether a search has come since this was last asked. */
  boolean takeSearched() {
    boolean was = searched;
    searched = false;
    return was;
  }

  /** The slice takes no more searches. Those that are running keep the buffer that they read. */
  void close() {
    stop();
    contents = emptyThrough(start);
  }

  /** It takes no more entries. */
  void stop() {
    abandoned = running != null;
    wanted.values().forEach(each -> each.waiters().forEach(tail.io::post));
    wanted.clear();
  }

  private boolean isUncounted() {
    return counted != readable()
        && readable() > base.version.tail().flushed()
        && base.purpose != Purpose.SUPERSEDED;
  }

  /** Adds its rows, if the planner has yet to hear of them: at once if it waits, or at a tick. */
  void reportTo(List<TailProgress.Built> news, boolean awaited) {
    if ((awaited || countIsDue) && isUncounted()) {
      Contents<S> now = contents;
      counted = now.readable;
      countIsDue = false;
      SliceAt<S> longest = Objects.requireNonNull(at(now.readable));
      boolean hasEntries = now.readable >= now.first;
      news.add(
          new TailProgress.Built(
              hasEntries
                  ? tail.io.count(longest)
                  : new SliceRows(base.id(), base.liveRows, base.ignored),
              hasEntries ? longest.length() : base.leastLength,
              now.readable));
    }
  }
}
