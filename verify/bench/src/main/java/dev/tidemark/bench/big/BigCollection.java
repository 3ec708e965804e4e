package dev.tidemark.bench.big;

import java.util.random.RandomGenerator;

/** The one collection of a trial. It notes each change that it saves in its {@link Sums}. */
sealed interface BigCollection permits BuiltInRows, OpaqueFiles {
  String NAME = "big";

  /** Adds data until one copy takes about that much. */
  void fillTo(long bytes);

  int smallWritesPerSecond();

  /** Saves a small write, and returns its change. */
  long writeSmall(RandomGenerator random);

  Sums.Answer search(int which, long minChange);
}
