package dev.tidemark.core.planner.state;

/** States what cannot happen. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String statement) {
    if (!holds) {
      throw new AssertionError("it is no longer true that " + statement);
    }
  }
}
