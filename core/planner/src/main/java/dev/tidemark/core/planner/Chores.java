package dev.tidemark.core.planner;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The promoting thread's part in background work, such as briefing an adviser. No seal waits for a
 * chore, so each is done in short steps, in turns that have nothing else to do (ChoresTest).
 */
final class Chores {
  /** A thread that is never free still takes a step of each chore this often. */
  static final long MAX_PUT_OFF_MS = 5;

  private static final long NOT_PUT_OFF = Long.MAX_VALUE;

  private final List<BooleanSupplier> steps;
  private long putOffAt = NOT_PUT_OFF;

  /** Each of {@code steps} says whether it had anything to do. The earlier ones go first. */
  Chores(BooleanSupplier... steps) {
    this.steps = List.of(steps);
  }

  /** To be called once in each turn. Says whether some chore may be left. */
  boolean advance(long now, boolean threadIsFree) {
    if (threadIsFree) {
      putOffAt = NOT_PUT_OFF;
      return steps.stream().anyMatch(BooleanSupplier::getAsBoolean);
    }
    putOffAt = Math.min(putOffAt, now);
    if (now - putOffAt >= MAX_PUT_OFF_MS) {
      putOffAt = now;
      for (BooleanSupplier step : steps) {
        var _ = step.getAsBoolean();
      }
    }
    return true;
  }
}
