package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.StoredObject;
import org.jspecify.annotations.Nullable;

/** Whether one object's loading is getting anywhere, judged in bytes over all its attempts. */
final class Progress {
  /** After this many failures, only getting further than before counts as progress. */
  private static final int FORGIVEN = 2;

  private long furthest;
  private long advancedAtMs;

  private boolean lost;
  private boolean refused;
  private String detail = "no bytes are arriving";

  /** {@code silentMs} is how long the loads that it takes the place of went without a byte. */
  void started(int failures, long silentMs, long nowMs) {
    if (failures == 0) {
      advancedAtMs = nowMs - silentMs;
    }
    if (failures <= FORGIVEN) {
      furthest = 0;
    }
  }

  void reached(long bytes, long nowMs) {
    if (bytes > furthest) {
      furthest = bytes;
      advancedAtMs = nowMs;
    }
  }

  void failed(boolean isLost, String why) {
    detail = why;
    lost |= isLost;
    furthest = Math.min(furthest, Load.FETCHED - 1);
  }

  /** Says whether the last failure was the engine's refusal, which no new fetch makes good. */
  void refused(boolean byEngine) {
    refused = byEngine;
  }

  void excuse(long waitedMs) {
    advancedAtMs += waitedMs;
  }

  /** For how long it has had no byte, if it has had none at all. */
  long silentMs(long nowMs) {
    return furthest == 0 ? nowMs - advancedAtMs : 0;
  }

  void succeeded() {
    lost = false;
    refused = false;
  }

  ReplicaReport.@Nullable Trouble trouble(StoredObject object, long nowMs) {
    boolean stalled = furthest < Load.FETCHED && nowMs - advancedAtMs >= Timing.STALL_MS;
    return lost || refused || stalled
        ? new ReplicaReport.Trouble(object, lost, detail, 0, refused)
        : null;
  }
}
