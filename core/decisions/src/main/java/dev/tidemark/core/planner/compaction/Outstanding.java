package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.protocol.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds one collection's outputs, which wait in the store until there is room to stage them.
 *
 * <p>An output that lacks room for good is <em>stuck</em>, and holds back only more of its own
 * kind: indexes of the same field, or ordered compactions that free nothing. With one bound for
 * all, stuck indexes stopped the compactions that would have made their room ({@code
 * GrowingRewriteTest}).
 */
final class Outstanding {
  private static final int MAX = 64;

  private final List<Waiting> stuckCompactions = new ArrayList<>();
  private final Map<String, Integer> stuckIndexes = new HashMap<>();

  /** The jobs that run, and the outputs that will get their turn. */
  private int underWay;

  Outstanding(Situation now) {
    underWay = now.running().size();
    for (Waiting change : now.state().behindNext()) {
      if (!now.conditions().lackingRoom().contains(change.number())) {
        underWay += change instanceof Waiting.Seal ? 0 : 1;
      } else if (change instanceof Waiting.Swap swap) {
        stuckIndexes.merge(swap.index().field(), 1, Integer::sum);
      } else {
        stuckCompactions.add(change);
      }
    }
  }

  List<Waiting> stuckCompactions() {
    return stuckCompactions;
  }

  /**
   * @param onlyOrdered whether a user has ordered it, and it is not known to free anything
   */
  boolean holdsBackCompaction(boolean onlyOrdered, List<Job> chosen) {
    return underWay + chosen.size() + (onlyOrdered ? stuckCompactions.size() : 0) >= MAX;
  }

  boolean holdsBackRebuild(String field, List<Job> chosen) {
    return underWay + chosen.size() + stuckIndexes.getOrDefault(field, 0) >= MAX;
  }
}
