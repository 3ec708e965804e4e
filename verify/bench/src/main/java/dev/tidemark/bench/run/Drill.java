package dev.tidemark.bench.run;

import dev.tidemark.bench.workload.Workload;

/** Something done to a cluster while a workload's load runs, and what must come of it. */
public interface Drill {
  /**
   * Starts at the end of the warm-up, and leaves its figures and findings in the run's tally. The
   * load stops when this returns, or at the workload's own end if that is sooner.
   */
  void perform(Run run);

  /** Throws an {@link IllegalArgumentException} if it cannot be done to this workload. */
  default void requireFits(Workload workload) {}

  /** Whether searches should stay within the guards on latency meanwhile. */
  default boolean isHealthy() {
    return true;
  }
}
