package dev.tidemark.core.planner.compaction;

/**
 * Says whether a collection is being loaded in bulk. Compactions that only tidy up then wait, or
 * they would rewrite the same rows after every batch.
 */
final class BulkLoad {
  /** A seal that follows so many bytes within so long is part of one. */
  private static final long BYTES = 2 << 20;

  private static final long MS = 2_000;

  private long recentBytes;
  private long sealedAt;
  private long until;

  void sealed(long bytes, long now) {
    recentBytes = recentBytes * Math.max(0, 2 * MS - quietMs(now)) / (2 * MS);
    if (recentBytes >= BYTES) {
      prolong(now);
    }
    recentBytes += bytes;
    sealedAt = now;
  }

  void prolong(long now) {
    until = now + MS;
  }

  boolean isOn(long now) {
    return now < until;
  }

  long quietMs(long now) {
    return now - sealedAt;
  }
}
