package dev.tidemark.wire;

/** A worker's question to a query node: whether its store has a stamp that was just put there. */
public record StampQuestion(long stamp) {
  /** It fails on a node whose store is no copy of the cluster's, or is down. */
  public static final Method<StampQuestion, Boolean> METHOD =
      Method.of(39, StampQuestion.class, Boolean.class);
}
