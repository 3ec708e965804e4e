package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/** The node's tails that need a look, a tick or a report. A write visits no other collection. */
final class DueTails {
  private final SequencedSet<LocalTail<?>> due = new LinkedHashSet<>();
  private final Set<LocalTail<?>> toTick = new LinkedHashSet<>();
  private final SequencedSet<LocalTail<?>> toReport = new LinkedHashSet<>();
  private long tickedAtMs;

  void wake(LocalTail<?> tail) {
    due.add(tail);
  }

  void advance(long nowMs) {
    if (nowMs - tickedAtMs >= Timing.TICK_MS) {
      tickedAtMs = nowMs;
      toTick.stream().filter(tail -> tail.tick(nowMs)).forEach(due::add);
      toTick.clear();
    }
    while (!due.isEmpty()) {
      LocalTail<?> tail = due.removeFirst();
      tail.advance(nowMs);
      toTick.add(tail);
      toReport.add(tail);
    }
  }

  /** What the planner has yet to hear. It counts as told. */
  List<TailProgress> takeProgress() {
    var all = new ArrayList<TailProgress>(toReport.size());
    while (!toReport.isEmpty()) {
      TailProgress progress = toReport.removeFirst().progress();
      if (progress != null) {
        all.add(progress);
      }
    }
    return all;
  }
}
