package dev.tidemark.core.planner.placement;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.Copy;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Says how many copies beyond its spec's a hot collection should have. */
final class Heat {
  /** A node whose searches use this share of its cores sheds load, if the others are calmer. */
  private static final double HOT = FromPeer.Report.HOT_SHARE;

  private static final double ABOVE_MEAN = 1.3;

  /**
   * A hot collection gets enough copies to use this share of each of its nodes. Every copy loads
   * every seal and is an entry, so more would cost freshness (journal/heat-and-freshness.md).
   */
  private static final double WARM = 0.2;

  /** Copies go if those that stay would then use less than this share of their nodes. */
  private static final double COOL = 0.12;

  private static final long COOL_FOR_MS = 30_000;

  private static final int MAX_COPIES = 32;

  /** {@code askedCopies} is what the spec had then. A user who changes that starts afresh. */
  private record Widened(int askedCopies, int copies, long hotAt) {}

  private final Cluster cluster;
  private final Map<CollectionPlan, Widened> widened = new LinkedHashMap<>();
  private Set<NodePlan> busy = Set.of();

  Heat(Cluster cluster) {
    this.cluster = cluster;
  }

  /** A new adviser takes the copies that it finds beyond a spec's to be there for heat. */
  void inherit(CollectionPlan collection) {
    want(collection, collection.placedCopies());
  }

  int wantedCopies(CollectionPlan collection) {
    Widened extra = widened.get(collection);
    return extra == null || extra.askedCopies() != collection.copies()
        ? collection.copies()
        : extra.copies();
  }

  /** Whether searches keep a node or its machine so busy that new copies are better elsewhere. */
  boolean isBusy(NodePlan node) {
    return busy.contains(node);
  }

  void forget(CollectionPlan collection) {
    widened.remove(collection);
  }

  /**
   * Follows the nodes' reports, and returns the collections that are hot or just were.
   *
   * @param roomWanted whether a hot collection lacks room, so that others keep only what they need
   */
  Set<CollectionPlan> review(boolean roomWanted) {
    var concerned = new LinkedHashSet<>(widened.keySet());
    concerned.forEach(collection -> cool(collection, roomWanted));
    List<NodePlan> nodes = cluster.nodes().stream().filter(NodePlan::isOpen).toList();
    double calm = ABOVE_MEAN * nodes.stream().mapToDouble(Heat::load).average().orElse(0);
    markBusy(nodes, calm);
    for (NodePlan node : nodes) {
      if (load(node) > Math.max(HOT, calm)) {
        node.collections().stream()
            .max(Comparator.comparingDouble(node::loadOf))
            .filter(hottest -> node.loadOf(hottest) > COOL)
            .ifPresent(hottest -> widen(hottest, nodes.size()));
      }
    }
    concerned.addAll(widened.keySet());
    return concerned;
  }

  /** Goes straight to as many copies as the heat needs. */
  private void widen(CollectionPlan collection, int nodes) {
    int copies = Math.min(needed(collection, WARM), Math.min(nodes, MAX_COPIES));
    want(collection, Math.max(copies, wantedCopies(collection)));
  }

  private void cool(CollectionPlan collection, boolean roomWanted) {
    Widened old = Objects.requireNonNull(widened.get(collection));
    if (old.askedCopies() != collection.copies()) {
      forget(collection);
    } else if (roomWanted && needed(collection, WARM) < collection.placedCopies()) {
      want(collection, needed(collection, WARM));
    } else if (needed(collection, COOL) >= old.copies()) {
      want(collection, old.copies());
    } else if (cluster.now() - old.hotAt() >= COOL_FOR_MS) {
      want(collection, needed(collection, COOL));
    }
  }

  private void want(CollectionPlan collection, int copies) {
    if (copies > collection.copies()) {
      widened.put(collection, new Widened(collection.copies(), copies, cluster.now()));
    } else {
      forget(collection);
    }
  }

  /** How many copies would each use {@code share} of their nodes. */
  private int needed(CollectionPlan collection, double share) {
    // The parts of a split copy count as one, at their mean load.
    double total = 0;
    for (Copy copy : collection.serving()) {
      total += cluster.node(copy).loadOf(collection) * copy.shards().size();
    }
    return (int) Math.ceil(total / collection.spec().shards() / share);
  }

  /** Nodes that share a machine share its cores, whatever each was told that it has. */
  private void markBusy(List<NodePlan> nodes, double calm) {
    Map<String, DoubleSummaryStatistics> machines =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    Domain.MACHINE::of, Collectors.summarizingDouble(Heat::load)));
    busy =
        nodes.stream()
            .filter(
                node -> {
                  DoubleSummaryStatistics loads =
                      Objects.requireNonNull(machines.get(Domain.MACHINE.of(node)));
                  return load(node) > Math.max(HOT, calm)
                      || (loads.getSum() > HOT && loads.getAverage() > calm);
                })
            .collect(Collectors.toSet());
  }

  private static double load(NodePlan node) {
    return node.view().load();
  }
}
