package dev.tidemark.core.planner;

/** The other sides of two trade-offs, for as long as it takes to measure them. 1 turns each off. */
final class Trial {
  /** Each copy of a new collection is spread over this many nodes, and never packed. */
  static final int SPREAD = Integer.parseInt("1");

  /** The fresh tier is drained this many times later. */
  static final int LAZINESS = Integer.parseInt("1");

  private Trial() {}
}
