package dev.tidemark.core.keeper;

import org.jspecify.annotations.Nullable;

/**
 * Tells a load that hangs from one that waits its turn on a busy link.
 *
 * <p>The link counts as busy while some load that has run for a while is still getting bytes. Time
 * then passes more slowly for the silent ones. It does not stop, as one of them may really hang.
 */
final class Stalls {
  /** How long a first attempt may go without a byte. It doubles, for stores that are that slow. */
  static final long PATIENCE_MS = 2_000;

  private static final long MAX_PATIENCE_MS = 16_000;
  private static final long LONG_LOAD_MS = 500;
  private static final int BUSY_SLOWDOWN = 6;

  private long busyUntilMs = Long.MIN_VALUE;

  /** The load that last showed the link to be busy, which is no excuse for its own silence. */
  private @Nullable Load busyWith;

  /** Takes note of a load's bytes, and says whether it has gone too long without any. */
  boolean isHung(Load load, long passedMs, long nowMs) {
    Progress progress = load.resident.progress;
    if (nowMs < busyUntilMs && busyWith != load) {
      long waitedMs = Math.min(passedMs, nowMs - load.seenAtMs);
      long excusedMs = waitedMs - waitedMs / BUSY_SLOWDOWN;
      load.seenAtMs += excusedMs;
      progress.excuse(excusedMs);
    }
    long bytes = load.bytes();
    if (bytes == load.seenBytes && bytes != Load.FETCHED) {
      long patienceMs = PATIENCE_MS << Math.min(load.resident.failures, 8);
      return nowMs - load.seenAtMs >= Math.min(patienceMs, MAX_PATIENCE_MS);
    }
    if (bytes != Load.FETCHED && nowMs - load.startedAtMs >= LONG_LOAD_MS) {
      busyUntilMs = nowMs + PATIENCE_MS;
      busyWith = load;
    }
    load.seenBytes = bytes;
    load.grewAtMs = nowMs;
    load.seenAtMs = nowMs;
    progress.reached(bytes, nowMs);
    return false;
  }
}
