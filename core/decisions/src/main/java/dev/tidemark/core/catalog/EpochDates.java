package dev.tidemark.core.catalog;

import java.util.ArrayList;
import java.util.List;

/**
 * The times of day at which the recent upload epochs began. Epochs stand still while no coordinator
 * leads, so only these show that a receipt has outlasted its time. A clock can be wrong, so they
 * are grounds for a refusal and never for carrying a call out again ({@code EpochsTest}).
 */
public final class EpochDates {
  private static final long UNDATED = 0;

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
    if (!dates.isEmpty()) {
      dates.removeFirst();
    }
    dates.addFirst(timeMs);
  }

  public boolean isPresentDated() {
    return !dates.isEmpty() && dates.getFirst() != UNDATED;
  }

  public void setClock(long nowMs, long epochMs) {
    this.nowMs = nowMs;
    this.epochMs = epochMs;
  }

  /**
   * The least age of a receipt if outages count, up to the latest date. An epoch takes receipts for
   * at most {@link Catalog#OPEN_EPOCHS} times its length.
   */
  long withOutages(int age, long lengthMs) {
    List<Long> since = dates.stream().limit(age + 1L).filter(date -> date != UNDATED).toList();
    long passed = since.isEmpty() ? 0 : (since.getFirst() - since.getLast()) / lengthMs;
    return Math.max(age, passed - Catalog.OPEN_EPOCHS);
  }

  /**
   * How many epochs' time has passed since the epoch of this age began. One without a date counts
   * from the next that has one.
   */
  public long epochsSince(int age) {
    for (int at = Math.min(age, dates.size() - 1); at >= 0; at--) {
      if (dates.get(at) != UNDATED) {
        return (nowMs - dates.get(at)) / epochMs;
      }
    }
    return 0;
  }
}
