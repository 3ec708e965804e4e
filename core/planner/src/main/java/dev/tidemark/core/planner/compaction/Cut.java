package dev.tidemark.core.planner.compaction;

/** How finely a run's output is cut. Each cut adds a segment's overhead, and so needs room. */
enum Cut {
  BY_GROUP,
  /** A node that has some of a segment's shards holds all of it, so this cut frees memory. */
  BY_NODE,
  WHOLE,
  /** The segment is left alone. */
  NEVER;

  Cut coarser() {
    return this == BY_GROUP ? BY_NODE : this == BY_NODE ? WHOLE : NEVER;
  }
}
