package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The node's tails that need a look, and the time that it has for building lengths that nobody has
 * asked for. While that lasts each is built as soon as it has been reported. Past it the tails take
 * turns, and one build covers many writes. See journal/tail-on-a-copy.md.
 */
final class TailWork {
  /** At about 200 microseconds each, this is a two-hundredth of a core. */
  private static final long MS_PER_BUILD = 40;

  private static final long MOST_SAVED_BUILDS = 40;

  private final SequencedSet<LocalTail<?>> due = new LinkedHashSet<>();
  private final Set<LocalTail<?>> toReport = new LinkedHashSet<>();
  private final Set<LocalTail<?>> toTick = new LinkedHashSet<>();

  /** Those that wait for spare time, oldest first, and the one whose turn it is. */
  private final SequencedSet<LocalTail<?>> unbuilt = new LinkedHashSet<>();

  private @Nullable LocalTail<?> inTurn;

  /** The spare time up to this moment has been used. */
  private long spentUntilMs = Long.MIN_VALUE;

  private long tickedAtMs;
  private long nowMs;

  /**
   * Whether the planner waits for some of what is to be reported. Sizes alone go with that, or at a
   * tick.
   */
  private boolean mustReport;

  void wake(LocalTail<?> tail) {
    due.add(tail);
  }

  void tickLater(LocalTail<?> tail) {
    toTick.add(tail);
  }

  /** Says whether a tail may build now. If not, it is woken in its turn. */
  boolean takeSpareTime(LocalTail<?> tail) {
    if (tail == inTurn) {
      spentUntilMs =
          Math.max(spentUntilMs, nowMs - MOST_SAVED_BUILDS * MS_PER_BUILD) + MS_PER_BUILD;
      return true;
    }
    unbuilt.add(tail);
    return false;
  }

  /** Whether a tail waits for its turn, and there is time for one. */
  boolean hasSpareWork() {
    return !unbuilt.isEmpty() && spentUntilMs < nowMs;
  }

  void advance(long time) {
    nowMs = time;
    if (nowMs - tickedAtMs >= Timing.TICK_MS) {
      tickedAtMs = nowMs;
      mustReport = true;
      toTick.stream().filter(tail -> tail.tick(nowMs)).forEach(due::add);
      toTick.clear();
    }
    // A new length is reported first and built in a later call, beside its promotion's commit.
    int waiting = unbuilt.size();
    while (!due.isEmpty()) {
      look(due.removeFirst());
    }
    for (; waiting > 0 && hasSpareWork(); waiting--) {
      inTurn = unbuilt.removeFirst();
      look(inTurn);
    }
    inTurn = null;
  }

  private void look(LocalTail<?> tail) {
    tail.advance(nowMs);
    toReport.add(tail);
    mustReport = mustReport || tail.isAwaited();
  }

  /** What the planner has yet to hear. It counts as told. */
  List<TailProgress> takeProgress() {
    if (!mustReport) {
      return List.of();
    }
    mustReport = false;
    var all = new ArrayList<TailProgress>();
    for (LocalTail<?> tail : toReport) {
      TailProgress progress = tail.progress(nowMs);
      if (progress != null) {
        all.add(progress);
      }
    }
    toReport.clear();
    return all;
  }
}
