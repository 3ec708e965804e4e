package dev.tidemark.model.status;

/** The {@link ChangeTrace#totalMs} of the seals that came into service in the last minute. */
public record RecentFreshness(long seals, double p50Ms, double p99Ms, double maxMs) {
  public static final RecentFreshness NONE = new RecentFreshness(0, 0, 0, 0);

  /** Percentiles do not add up, so several cells have those of the worst. */
  RecentFreshness merge(RecentFreshness other) {
    return new RecentFreshness(
        seals + other.seals,
        Math.max(p50Ms, other.p50Ms),
        Math.max(p99Ms, other.p99Ms),
        Math.max(maxMs, other.maxMs));
  }
}
