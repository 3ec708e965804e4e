package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The node's tails that need a look, a tick or a report. A write visits no other collection. */
final class DueTails {
  private final SequencedSet<LocalTail<?>> due = new LinkedHashSet<>();
  private final Set<LocalTail<?>> toTick = new LinkedHashSet<>();
  private final SequencedSet<LocalTail<?>> toReport = new LinkedHashSet<>();
  private long tickedAtMs;
  private boolean fed;

  void wake(LocalTail<?> tail) {
    due.add(tail);
  }

  /** Entries have come, so the planner waits for the node's position. */
  void fed() {
    fed = true;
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

  /** The copies to list beside the node's position, or null if no report is due. */
  @Nullable List<TailProgress> takeProgress() {
    toReport.addAll(due); // The position is also of commands that have yet to be acted on.
    var all = new ArrayList<TailProgress>(0);
    while (!toReport.isEmpty()) {
      TailProgress progress = toReport.removeFirst().progress();
      if (progress != null) {
        all.add(progress);
      }
    }
    boolean isDue = fed || !all.isEmpty();
    fed = false;
    return isDue ? all : null;
  }
}
