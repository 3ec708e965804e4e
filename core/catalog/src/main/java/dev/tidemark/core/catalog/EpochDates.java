package dev.tidemark.core.catalog;

import java.util.ArrayList;
import java.util.List;

/**
 * The times of day at which the recent upload epochs began. Epochs stand still while no coordinator
 * leads, so only these show that a receipt has outlasted its time. A clock can be wrong, so they
 * are grounds for a refusal and never for carrying a call out again ({@code EpochsTest}).
 */
public final class EpochDates {
  public static final long UNDATED = 0;

  /** By age, as far back as any has a date. */
  private final List<Long> dates;

  // Only a planner sets these, and no image has them.
  private long nowMs;
  private long epochMs = 1;

  EpochDates(List<Long> image) {
    dates = new ArrayList<>(image);
  }

  List<Long> image() {
    return List.copyOf(dates);
  }

  void startEpoch() {
    if (!dates.isEmpty()) {
      dates.addFirst(UNDATED);
    }
    if (dates.size() > Receipts.KEPT_EPOCHS + 1) {
      dates.removeLast();
    }
  }

  void datePresent(long timeMs) {
    date(0, timeMs);
  }

  void date(int age, long timeMs) {
    while (dates.size() <= age) {
      dates.add(UNDATED);
    }
    dates.set(age, timeMs);
  }

  public boolean isPresentDated() {
    return !dates.isEmpty() && dates.getFirst() != UNDATED;
  }

  public void setClock(long nowMs, long epochMs) {
    this.nowMs = nowMs;
    this.epochMs = epochMs;
  }

  /** When the epoch of this age began. One without a date counts from the next that has one. */
  long dateOf(int age) {
    for (int at = Math.min(age, dates.size() - 1); at >= 0; at--) {
      if (dates.get(at) != UNDATED) {
        return dates.get(at);
      }
    }
    return UNDATED;
  }

  /** How many epochs' time has passed since a date. */
  long epochsSince(long dateMs) {
    return dateMs == UNDATED ? 0 : (nowMs - dateMs) / epochMs;
  }

  /** Whether the present epoch has lasted as long as a retry may take. */
  public boolean isPresentDrawnOut() {
    return epochsSince(dateOf(0)) >= Catalog.OPEN_EPOCHS;
  }
}
