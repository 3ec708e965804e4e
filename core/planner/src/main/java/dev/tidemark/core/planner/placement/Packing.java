package dev.tidemark.core.planner.placement;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Places collections that have rows but no nodes, as after a restore, all together. A segment that
 * spans a split is charged to both nodes, and a full node has no room to cut it. Placed one at a
 * time, the last collections were split where that cost most, and a full cluster's rows did not fit
 * one of its own size ({@code FullRestoreTest}).
 *
 * <p>It is a search: the largest first, and then in other orders, until one leaves every node its
 * headroom or the effort is spent. The packing whose fullest node is emptiest wins.
 */
final class Packing {
  /** How many times a run of shards may be weighed for a node, after which no order is begun. */
  private static final long EFFORT = 200_000;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Shards for one node, which gains so many bytes. {@code waste} is then on two nodes. */
  private record Part(NodePlan node, ShardSet shards, long bytes, long waste) {}

  private final Cluster cluster;
  private final List<NodePlan> nodes;

  /** How many steps past what is comfortable a node may go before copies are split for it. */
  private final int steps;

  private final Map<NodePlan, Long> given = new HashMap<>();
  private final Map<CollectionPlan, Map<NodePlan, ShardSet>> placed = new LinkedHashMap<>();
  private long effort;

  private Packing(Cluster cluster, List<NodePlan> nodes, int steps, List<CollectionPlan> order) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.steps = steps;
    for (CollectionPlan collection : order) {
      placed.put(collection, new LinkedHashMap<>());
      for (int copy = 0; copy < collection.copies(); copy++) {
        placeCopy(collection);
      }
    }
  }

  /** Each collection's copies. There are none if no node takes any. */
  static Map<CollectionPlan, List<Copy>> of(Cluster cluster, List<CollectionPlan> collections) {
    List<NodePlan> nodes = cluster.byFill();
    if (nodes.isEmpty()) {
      return Map.of();
    }
    var order = new ArrayList<>(collections);
    order.sort(
        Comparator.comparingLong((CollectionPlan it) -> -it.saved(it.spec().allShards()))
            .thenComparing(CollectionPlan::name));
    var best = new Packing(cluster, nodes, 0, order);
    for (long tries = 1, effort = best.effort; best.excess() > 0 && effort < EFFORT; tries++) {
      var other = new Packing(cluster, nodes, (int) (tries % 3), order);
      best = other.excess() < best.excess() ? other : best;
      effort += other.effort;
      if (tries >= 2) {
        long round = tries;
        order.sort(Comparator.comparingLong(it -> scrambled(it.name(), round)));
      }
    }
    var copies = new LinkedHashMap<CollectionPlan, List<Copy>>();
    best.placed.forEach(
        (collection, its) ->
            copies.put(
                collection,
                its.entrySet().stream()
                    .map(each -> new Copy(each.getKey().id(), each.getValue()))
                    .toList()));
    return copies;
  }

  /** Gives another order in each round, and the same ones in every run. */
  private static long scrambled(String name, long round) {
    long mixed = (name.hashCode() + (round << 32)) * GOLDEN_RATIO;
    return (mixed ^ (mixed >>> 32)) * GOLDEN_RATIO;
  }

  /** The share of its budget by which the fullest node that was given any is past comfortable. */
  private double excess() {
    return nodes.stream()
        .filter(given::containsKey)
        .mapToDouble(node -> (double) -headroom(node) / node.budget())
        .max()
        .orElse(0);
  }

  private long headroom(NodePlan node) {
    return node.view().comfortable() - node.kept() - given.getOrDefault(node, 0L);
  }

  private long room(NodePlan node) {
    return headroom(node) + steps * node.view().step();
  }

  /** Shards that every machine has already are left without this copy. */
  private void placeCopy(CollectionPlan collection) {
    ShardSet left = collection.spec().allShards();
    for (Part part; (part = nextPart(collection, left)) != null; ) {
      copiesOf(collection).merge(part.node(), part.shards(), ShardSet::union);
      given.merge(part.node(), part.bytes(), Long::sum);
      left = left.minus(part.shards());
    }
  }

  /**
   * All that is left on one node, in another zone if that can be. Failing that the roomiest nodes'
   * best run, and failing that one shard where it does least harm.
   */
  private @Nullable Part nextPart(CollectionPlan collection, ShardSet left) {
    List<Part> offers =
        left.isEmpty()
            ? List.of()
            : nodes.stream()
                .map(node -> part(collection, node, allowed(collection, node, left), left))
                .filter(part -> !part.shards().isEmpty())
                .toList();
    Comparator<Part> emptiest =
        Comparator.comparingDouble(
            it -> (double) (it.bytes() - room(it.node())) / it.node().budget());
    return offers.stream()
        .filter(part -> part.shards().equals(left) && fits(part))
        .min(
            Comparator.comparing(
                    (Part it) -> near(collection, it.node(), Domain.ZONE).intersects(left))
                .thenComparing(emptiest))
        .or(
            () ->
                Cluster.firstOfEachZone(
                        offers.stream().sorted(emptiest).map(Part::node).toList(), _ -> true)
                    .stream()
                    .flatMap(node -> runs(collection, node, left))
                    .filter(this::fits)
                    .min(
                        Comparator.comparingDouble(
                            (Part it) -> (it.waste() + 1.0) / (it.bytes() + 1))))
        .or(
            () ->
                offers.stream()
                    .map(it -> part(collection, it.node(), ShardSet.of(it.shards().first()), left))
                    .min(emptiest))
        .orElse(null);
  }

  private boolean fits(Part part) {
    return part.bytes() <= Math.max(0, room(part.node()));
  }

  /** Each start and each end of the shards that a node may have. */
  private Stream<Part> runs(CollectionPlan collection, NodePlan node, ShardSet left) {
    ShardSet allowed = allowed(collection, node, left);
    return allowed.stream()
        .boxed()
        .flatMap(
            at -> Stream.of(ShardSet.range(0, at + 1), ShardSet.range(at, ShardSet.MAX_SHARDS)))
        .map(run -> part(collection, node, allowed.intersection(run), left));
  }

  private Part part(CollectionPlan collection, NodePlan node, ShardSet shards, ShardSet left) {
    effort++;
    ShardSet has = copiesOf(collection).getOrDefault(node, ShardSet.EMPTY);
    long bytes = collection.saved(has.union(shards)) - collection.saved(has);
    long spared = collection.saved(left) - collection.saved(left.minus(shards));
    return new Part(node, shards, bytes, Math.max(0, bytes - spared));
  }

  private ShardSet allowed(CollectionPlan collection, NodePlan node, ShardSet shards) {
    if (!node.canServe(collection)) {
      return ShardSet.EMPTY;
    }
    return shards.minus(
        collection.copies() <= cluster.count(Domain.MACHINE)
            ? near(collection, node, Domain.MACHINE)
            : copiesOf(collection).getOrDefault(node, ShardSet.EMPTY));
  }

  /** The shards that have a copy on a node's machine, or in its zone. */
  private ShardSet near(CollectionPlan collection, NodePlan node, Domain domain) {
    return copiesOf(collection).entrySet().stream()
        .filter(each -> domain.of(each.getKey()).equals(domain.of(node)))
        .map(Map.Entry::getValue)
        .reduce(ShardSet.EMPTY, ShardSet::union);
  }

  private Map<NodePlan, ShardSet> copiesOf(CollectionPlan collection) {
    return placed.getOrDefault(collection, Map.of());
  }
}
