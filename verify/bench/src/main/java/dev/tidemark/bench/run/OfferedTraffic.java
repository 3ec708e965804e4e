package dev.tidemark.bench.run;

import java.util.List;

/** The searches, writes and rebuilds that a {@link Run} offers. */
public interface OfferedTraffic {
  /** Each gets a thread, and returns once the schedule is over and its calls have ended. */
  List<Runnable> tasks();

  /** Once the cluster has settled, checks that every collection holds what was written. */
  void checkContent();
}
