package dev.tidemark.bench.check;

import java.util.Locale;

/** An answer or acknowledgement that breaks a promise. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What was wrong. */
  public enum Breach {
    /** A version older than one already seen, or a pinned page at another version. */
    BACKWARDS,
    /** A watermark or change number that contradicts the others. */
    WATERMARK,
    TOTAL,
    FACETS,
    /** A hit that is deleted, stale, repeated or not a match. */
    HIT,
    /** A row that should have been a hit. */
    MISSING_HIT,
    SCORE,
    ORDER;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Breach breach;

  public Violation(Breach breach, String detail) {
    super(detail, null, false, false);
    this.breach = breach;
  }

  public Breach breach() {
    return breach;
  }
}
