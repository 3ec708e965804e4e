package dev.tidemark.engine;

import java.util.function.BooleanSupplier;

/** The other threads that one attempt at a search may ask for help. */
public interface IdleCores {
  IdleCores NONE = (_, _) -> {};

  /** Work for one thread, within limits of its own. It must not throw. */
  interface Job {
    /** It should end soon after {@code isSpare} turns false. */
    void run(Deadline deadline, HeapAllowance heap, BooleanSupplier isSpare);
  }

  /** Starts a job on at most so many threads. It may start late, or on none. */
  void lend(int most, Job job);
}
