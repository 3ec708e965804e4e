package dev.tidemark.core.planner.session;

/**
 * Says when collections may be given their next lengths. While few are, that is at once. Under load
 * they are chosen in rounds, so that they share commands and reports, and a busy collection's
 * writes share versions.
 */
final class TailPace {
  /** Rounds are a millisecond further apart for each so many lengths a second. */
  private static final long LENGTHS_PER_MS_OF_GAP = 1_000;

  private static final long MAX_GAP_MS = 16;
  private static final long PERIOD_MS = 200;

  private long periodBegan;
  private long inPeriod;
  private long gapMs;
  private long roundAt;

  boolean allows(long now) {
    if (now - periodBegan >= PERIOD_MS) {
      gapMs = Math.min(MAX_GAP_MS, inPeriod * 1_000 / (now - periodBegan) / LENGTHS_PER_MS_OF_GAP);
      periodBegan = now;
      inPeriod = 0;
    }
    return now >= nextAt();
  }

  void chosen(long now) {
    inPeriod++;
    roundAt = now;
  }

  long nextAt() {
    return roundAt + gapMs;
  }
}
