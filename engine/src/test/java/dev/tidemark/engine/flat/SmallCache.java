package dev.tidemark.engine.flat;

import dev.tidemark.engine.Engine;

/** Gives the built-in engine less room for what searches work out. */
public final class SmallCache {
  private SmallCache() {}

  public static Engine engineWith(long bytes) {
    return new FlatEngine(new SearchCache(bytes), false);
  }
}
