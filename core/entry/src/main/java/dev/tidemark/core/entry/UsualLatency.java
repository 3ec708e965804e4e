package dev.tidemark.core.entry;

/**
 * How long the useful answers to one kind of call have lately taken, and so which are prompt. When
 * the calls are heavy or every peer is overloaded it rises, and nobody is hedged for that.
 */
public final class UsualLatency {
  /** An answer within this long is always prompt. */
  public static final long LEAST_PROMPT_MS = 40;

  private static final int SMOOTHING = 16;
  private static final int PROMPT_OVER_USUAL = 4;

  /** It only steers searches, so a lost update is harmless. */
  private volatile double usualMs;

  public void add(long tookMs) {
    double before = usualMs;
    usualMs = before + (tookMs - before) / SMOOTHING;
  }

  public long promptMs() {
    return Math.max(LEAST_PROMPT_MS, (long) (PROMPT_OVER_USUAL * usualMs));
  }
}
