package dev.tidemark.core.planner.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;

/**
 * Gathers some of the free room on a few nodes, so that any collection that turns hot finds whole
 * copies' room there at once. Left to balance, a full cell's room lies in slivers, and a copy cut
 * to fit those costs more in messages than it gives (journal/a-reserve-for-heat.md).
 *
 * <p>It is no claim. Such a node only counts as fuller than it is, so balance leaves it that much
 * emptier, and a write or a repair takes the room like any other.
 */
final class Reserve {
  /** So many nodes take the first wave of copies, and there is one more for each hundred. */
  private static final int NODES = 4;

  private static final int CELL_PER_NODE = 100;

  /** But at most one node in so many keeps any. */
  private static final int FEWEST_PER_NODE = 4;

  /** The reserve has at most one part in so many of the free room. Writes need the rest. */
  private static final int SHARE = 3;

  /** A new collection is split at this part of a budget too. */
  private static final int LARGEST_SHARE = 3;

  /** This much beside a copy covers the room for writes, and what balance leaves uneven. */
  private static final int SPARE_STEPS = 3;

  private final Cluster cluster;
  private List<NodePlan> keepers = List.of();

  Reserve(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Chooses the nodes, and how much more than the others each is to keep free. */
  void review() {
    List<NodePlan> former = keepers;
    former.forEach(node -> node.reserve(0));
    List<NodePlan> open = cluster.nodes().stream().filter(NodePlan::isOpen).toList();
    int count = Math.min(NODES + open.size() / CELL_PER_NODE, open.size() / FEWEST_PER_NODE);
    long free = open.stream().mapToLong(Reserve::free).sum();
    long largest = cluster.largestCopy();
    var chosen = new ArrayList<NodePlan>();
    var machines = new HashSet<String>();
    // One node alone would give a collection too little to be worth the others' room.
    for (NodePlan node : count < 2 ? List.<NodePlan>of() : roomiestFirst(open, former)) {
      long wanted = Math.min(largest, node.budget() / LARGEST_SHARE) + spare(node);
      long more = Math.min(wanted - free / open.size(), free / SHARE / count);
      if (chosen.size() < count && more > 0 && machines.add(Domain.MACHINE.of(node))) {
        node.reserve(more);
        chosen.add(node);
      }
    }
    keepers = chosen;
  }

  /** So a new leader chooses the same ones. They do not change for a small difference. */
  private static List<NodePlan> roomiestFirst(List<NodePlan> open, List<NodePlan> former) {
    Comparator<NodePlan> byRoom =
        Comparator.comparingLong(node -> free(node) + (former.contains(node) ? spare(node) : 0));
    return open.stream().sorted(byRoom.reversed()).toList();
  }

  private static long free(NodePlan node) {
    return node.capacity() - node.load();
  }

  private static long spare(NodePlan node) {
    return SPARE_STEPS * node.view().step();
  }
}
