package dev.tidemark.bench.chaos.fault;

import java.util.Locale;

/** The faults that a run draws from. */
public enum FaultKind {
  KILL(4),
  PAUSE(3),
  EMPTY_DISK(2),
  OLD_DISK(3),
  KILL_ALL(1),
  PARTITION(3),
  ONE_WAY(3),
  DELAY(2),
  CLOCK_JUMP(2),
  STORE(4),
  FAILING_FREES(2),
  FULL_DISK(1),
  SLOW_LOG(1),
  // These two need an engine in a process of its own.
  KILL_ENGINE(5),
  PAUSE_ENGINE(5),
  STOP(3),
  // It starts every round.
  LEFT_BEHIND(0),
  // The rest take turns to follow it, alone, while the cluster is whole.
  OUTAGE(0),
  LOST_ROWS(0),
  LOST_INDEX(0),
  LONG_PAUSE(0),
  REUSED_ADDRESS(0),
  // It ends a run that has one cell.
  LOST_COORDINATORS(0);

  /** How likely it is among the faults that overlap. */
  final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
