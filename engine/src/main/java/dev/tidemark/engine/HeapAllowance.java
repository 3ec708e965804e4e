package dev.tidemark.engine;

/**
 * The heap that one attempt at a search may take for its hits and facets. Most need little, so a
 * node tries each with a small allowance, and repeats the few that pass it where fewer run at once.
 */
public final class HeapAllowance {
  /** Ends an attempt that has passed its allowance. */
  public static final class Exceeded extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Exceeded() {
      super("the search needs more heap than it was allowed", null, false, false);
    }
  }

  private long leftBytes;

  public HeapAllowance(long bytes) {
    leftBytes = bytes;
  }

  public static HeapAllowance unlimited() {
    return new HeapAllowance(Long.MAX_VALUE);
  }

  /** For work that no small allowance could hold. */
  public void requireUnlimited() {
    if (leftBytes < Integer.MAX_VALUE) {
      throw new Exceeded();
    }
  }

  /** For work whose heap is free again once it has ended. */
  public void requireRoomFor(long bytes) {
    if (leftBytes < bytes) {
      throw new Exceeded();
    }
  }

  public void take(long bytes) {
    leftBytes -= bytes;
    if (leftBytes < 0) {
      throw new Exceeded();
    }
  }
}
