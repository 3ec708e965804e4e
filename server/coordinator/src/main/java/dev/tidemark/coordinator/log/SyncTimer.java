package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.group.Fitness;
import dev.tidemark.wire.Reach;

/**
 * Times the log's syncs by looking at it often: a sync lasts for as long as entries wait and none
 * reaches the disk. That also sees one that never ends, or a write that hangs before it. It counts
 * its looks and reads no clock, so a pause of the whole process is not blamed on the disk.
 */
final class SyncTimer {
  static final long LOOK_MS = 20;

  private long lastSynced;
  private boolean wasWaiting;
  private long presentMs;
  private long lastMs;
  private long totalMs;

  /** Takes the indexes of the last entry that is on the disk, and of the last in the log. */
  synchronized void look(long synced, long appended) {
    boolean waiting = synced < appended;
    if (synced != lastSynced || (wasWaiting && !waiting)) {
      lastMs = presentMs;
      presentMs = 0;
    } else if (wasWaiting) {
      presentMs += LOOK_MS;
      totalMs += LOOK_MS;
    }
    lastSynced = synced;
    wasWaiting = waiting;
  }

  synchronized Fitness fitness(Reach.Count reach) {
    return new Fitness(Math.max(lastMs, presentMs), totalMs, reach);
  }

  /** Such a member does not stand for election, lest it win the lead straight back. */
  synchronized boolean isStuck() {
    return presentMs >= Fitness.HANGING_MS;
  }
}
