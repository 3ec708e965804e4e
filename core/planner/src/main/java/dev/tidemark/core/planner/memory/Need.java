package dev.tidemark.core.planner.memory;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The memory that an on-demand collection needs in order to wake, and the search for nodes that
 * have it.
 *
 * @param charge what a copy of some shards comes to
 * @param toRewrite the room for the indexes that its segments gain when they are next rewritten. A
 *     wake does not ask for it, but it is kept.
 */
public record Need(
    CollectionSpec spec, ToLongFunction<ShardSet> charge, long largestSegment, long toRewrite) {
  /**
   * A copy that must be split takes half of each node's room, or as few eighths more as will do.
   */
  private static final int EIGHTHS = 8;

  public Need(CollectionSpec spec, ToLongFunction<ShardSet> charge, long largestSegment) {
    this(spec, charge, largestSegment, 0);
  }

  public long of(ShardSet shards) {
    return charge.applyAsLong(shards);
  }

  public long whole() {
    return of(spec.allShards());
  }

  public Need plus(ToLongFunction<ShardSet> more, long itsLargestSegment) {
    return new Need(
        spec,
        shards -> of(shards) + more.applyAsLong(shards),
        Math.max(largestSegment, itsLargestSegment),
        toRewrite);
  }

  /** As many copies as were asked for, unless there are fewer nodes. */
  public int copiesOn(List<Ledger> nodes) {
    return Math.min(spec.copies(), nodes.size());
  }

  /**
   * So many copies that each fit their node's room, or none. Earlier nodes are preferred. It finds
   * some whenever {@link #promise} has, on some of these nodes and with no more room.
   */
  public List<Copy> place(int copies, List<Ledger> nodes, ToLongFunction<Ledger> room) {
    return find(copies, nodes, true, room);
  }

  /**
   * The same, but it splits in one fixed order of the nodes, in which more room never does harm.
   */
  List<Copy> promise(int copies, List<Ledger> nodes, ToLongFunction<Ledger> room) {
    return find(copies, nodes, false, room);
  }

  private List<Copy> find(
      int copies, List<Ledger> nodes, boolean splitsAsGiven, ToLongFunction<Ledger> room) {
    List<Copy> found = wholeCopies(copies, nodes, room);
    if (found.isEmpty() && splitsAsGiven) {
      found = splitEvenly(copies, nodes, room);
    }
    return found.isEmpty()
        ? splitEvenly(
            copies,
            nodes.stream().sorted(Comparator.comparing(it -> it.node().id())).toList(),
            room)
        : found;
  }

  /** They are on different machines, and in different zones, as far as such nodes have the room. */
  private List<Copy> wholeCopies(int copies, List<Ledger> nodes, ToLongFunction<Ledger> room) {
    long bytes = whole();
    var left = new ArrayList<NodeInfo>();
    for (Ledger node : nodes) {
      if (bytes == 0 || room.applyAsLong(node) >= bytes) {
        left.add(node.node().info());
      }
    }
    if (left.size() < copies) {
      return List.of();
    }
    var chosen = new ArrayList<NodeInfo>(copies);
    while (chosen.size() < copies) {
      chosen.add(Collections.min(left, Comparator.comparingInt(node -> closeness(node, chosen))));
      left.remove(chosen.getLast());
    }
    return chosen.stream().map(node -> new Copy(node.id(), spec.allShards())).toList();
  }

  private static int closeness(NodeInfo node, List<NodeInfo> others) {
    int closest = 0;
    for (NodeInfo other : others) {
      closest =
          Math.max(
              closest,
              other.machine().equals(node.machine())
                  ? 2
                  : other.zone().equals(node.zone()) ? 1 : 0);
    }
    return closest;
  }

  private List<Copy> splitEvenly(int copies, List<Ledger> nodes, ToLongFunction<Ledger> room) {
    return IntStream.rangeClosed(EIGHTHS / 2, EIGHTHS)
        .mapToObj(part -> split(copies, nodes, node -> room.applyAsLong(node) * part / EIGHTHS))
        .filter(found -> !found.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Goes round the shards once for each copy. Each node takes the longest run that fits it. */
  private List<Copy> split(int copies, List<Ledger> nodes, ToLongFunction<Ledger> room) {
    var found = new ArrayList<Copy>();
    int all = copies * spec.shards();
    int placed = 0;
    for (Ledger node : nodes) {
      int fits = 0;
      for (int tooMany = Math.min(spec.shards(), all - placed) + 1; tooMany - fits > 1; ) {
        int middle = (fits + tooMany) / 2;
        if (of(run(placed, middle)) <= room.applyAsLong(node)) {
          fits = middle;
        } else {
          tooMany = middle;
        }
      }
      if (fits > 0) {
        found.add(new Copy(node.node().id(), run(placed, fits)));
        placed += fits;
      }
    }
    return placed == all ? found : List.of();
  }

  private ShardSet run(int position, int length) {
    int first = position % spec.shards();
    int end = first + length;
    return end <= spec.shards()
        ? ShardSet.range(first, end)
        : ShardSet.range(first, spec.shards()).union(ShardSet.range(0, end - spec.shards()));
  }
}
