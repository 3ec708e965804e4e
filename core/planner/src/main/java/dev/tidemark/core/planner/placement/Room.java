package dev.tidemark.core.planner.placement;

/**
 * How much of a node a move may take. The more urgent it is, the more it may push aside:
 *
 * <pre>
 * OPTIONAL   what nobody uses or expects, below the writers' headroom and the room of their feeds
 * RESTORING  the room of copies for heat too, but not half a step for a feed that has yet to begin
 * CAN_WAIT   also that half step
 * ASKED      also what collections are only expected to grow by, and a headroom that no feed needs
 * NEEDED     also the room of feeds
 * ONLY_COPY  also a large segment's slot, and second copies' room, which a cornered node gives up
 * </pre>
 *
 * {@code MoveRulesTest} has a case for each step, and {@code BalanceTest} those with a feed.
 */
enum Room {
  ONLY_COPY,
  NEEDED,
  ASKED,
  CAN_WAIT,
  RESTORING,
  OPTIONAL;

  long on(NodePlan node) {
    NodePlan.Booking total = node.total();
    return switch (this) {
      case OPTIONAL -> CAN_WAIT.on(node) - total.extra();
      case RESTORING -> CAN_WAIT.on(node) - Math.max(0, node.view().step() / 2 - total.writes());
      case CAN_WAIT -> besideFeeds(node) - total.expected();
      case ASKED -> total.writes() > 0 ? besideFeeds(node) : NEEDED.on(node);
      case NEEDED -> Math.min(node.view().line(), node.line()) - node.kept();
      case ONLY_COPY ->
          node.view().usualLine() - node.kept() + node.secondCopies() + node.view().wakeRoom();
    };
  }

  private static long besideFeeds(NodePlan node) {
    return NEEDED.on(node) - node.view().step() - node.total().writes();
  }

  /** Whether the copy must also find the room for its own writes. */
  boolean sparesFeeds() {
    return compareTo(ASKED) >= 0;
  }

  /** Whether such a move is of bytes that exist, and not of those that are expected. */
  boolean isUrgent() {
    return compareTo(ASKED) <= 0;
  }
}
