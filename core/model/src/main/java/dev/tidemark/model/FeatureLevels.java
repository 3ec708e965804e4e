package dev.tidemark.model;

/**
 * The feature levels at which a release can run. The catalog holds the cluster's level, and nothing
 * of a higher one is sent or stored, so the release before can run beside this one and come back.
 * journal/feature-levels.md says how to gate a change.
 */
public record FeatureLevels(int lowest, int highest) {
  /** The level of whatever was stored before 0.6.0 was finalized, and of an empty catalog. */
  public static final int FIRST = 1;

  /** What release 0.6.0 adds to that. */
  public static final int SECOND = 2;

  /** What release 0.7.0 adds to that. */
  public static final int THIRD = 3;

  /** Of this release. One that adds a level also supports the highest of the release before. */
  public static final FeatureLevels SUPPORTED = new FeatureLevels(SECOND, THIRD);

  /** The refusal of a small write below {@link #THIRD}, where releases share no form of a tail. */
  public static TidemarkException smallWritesPaused() {
    return new TidemarkException(
        ErrorCode.BACKLOG,
        "small writes are paused during this upgrade. Once every process runs the new release, run 'tidemark upgrade finalize', and send them again");
  }

  public boolean contains(int level) {
    return lowest <= level && level <= highest;
  }

  public boolean overlaps(FeatureLevels other) {
    return lowest <= other.highest && other.lowest <= highest;
  }

  @Override
  public String toString() {
    return lowest == highest
        ? "feature level " + lowest
        : "feature levels " + lowest + " to " + highest;
  }
}
