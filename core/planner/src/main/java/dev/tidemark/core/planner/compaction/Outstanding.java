package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Bounds one collection's outputs, which wait in the store until there is room to stage them.
 *
 * <p>The outputs of an ordered compaction and new indexes do not count while they only wait to be
 * loaded, since there are no more of them than segments. When they did, such a rewrite took one
 * round of its slowest load for each 64 ({@code CompactionPolicyTest}).
 *
 * <p>An output that lacks room for good is <em>stuck</em>, and holds back only more of its own
 * kind: indexes of the same field, or ordered compactions that free nothing. With one bound for
 * all, stuck indexes stopped the compactions that would have made their room ({@code
 * GrowingRewriteTest}). Nor do they hold back an index that has not been tried, which may shrink.
 */
final class Outstanding {
  private static final int MAX = 64;

  private final List<Waiting> stuckCompactions = new ArrayList<>();
  private final Map<String, List<Waiting.Swap>> stuckIndexes = new HashMap<>();

  /** The jobs that run, and the outputs that will get their turn and that nobody ordered. */
  private int underWay;

  Outstanding(Situation now) {
    underWay = now.running().size();
    for (Waiting change : now.state().behindNext()) {
      if (!now.conditions().lackingRoom().contains(change.number())) {
        boolean counts =
            change instanceof Waiting.Compaction && !Compaction.isOrdered(now.state(), change);
        underWay += counts ? 1 : 0;
      } else if (change instanceof Waiting.Swap swap) {
        stuckIndexes.computeIfAbsent(swap.index().field(), _ -> new ArrayList<>()).add(swap);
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

  /**
   * @param lackedRoom whether this very index was built before, and was stuck
   */
  boolean holdsBackRebuild(String field, boolean lackedRoom, List<Job> chosen) {
    int stuck = stuckIndexes.getOrDefault(field, List.of()).size();
    return underWay + chosen.size() + (lackedRoom ? stuck : Math.max(0, stuck - MAX)) >= MAX;
  }

  /** The stuck indexes past the bound. They are discarded, and built again in their turn. */
  Stream<Waiting.Swap> surplusIndexes() {
    return stuckIndexes.values().stream().flatMap(its -> its.stream().skip(MAX));
  }
}
