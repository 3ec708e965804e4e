package dev.tidemark.core.planner.placement;

/**
 * How much of a node a move may take. The more urgent it is, the more it may push aside:
 *
 * <pre>
 * OPTIONAL   what nobody uses or expects, below the writers' headroom
 * CAN_WAIT   also the room of copies for heat, which are evicted
 * NEEDED     also the headroom, and what collections are only expected to grow by
 * ONLY_COPY  also a large segment's slot, and second copies' room, which a cornered node gives up
 * </pre>
 *
 * {@code MoveRulesTest} has a case for each step.
 */
enum Room {
  ONLY_COPY,
  NEEDED,
  CAN_WAIT,
  OPTIONAL;

  long on(NodePlan node) {
    return switch (this) {
      case OPTIONAL -> CAN_WAIT.on(node) - node.total().extra();
      case CAN_WAIT -> NEEDED.on(node) - node.view().step() - node.total().expected();
      case NEEDED -> Math.min(node.view().line(), node.line()) - node.kept();
      case ONLY_COPY ->
          node.view().usualLine() - node.kept() + node.secondCopies() + node.view().wakeRoom();
    };
  }

  /** Whether such a move is of bytes that exist, and not of those that are expected. */
  boolean isUrgent() {
    return this == ONLY_COPY || this == NEEDED;
  }
}
