package dev.tidemark.core.planner.status;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.ShardSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Where one node's searches would go if it stopped. With only a look at what was in sync, a rolling
 * restart left a busy collection to a node that could not carry it (ListingsTest).
 */
final class Takeover {
  /**
   * The share of its cores that a node can give to searches. Heat spreads those of a node that is
   * over half of this, so a wait for it ends by itself where there is room.
   */
  private static final double MOST_LOAD = 2 * FromPeer.Report.HOT_SHARE;

  private final CellView.Node stopping;
  private final Map<String, CellView.Node> nodes;

  /** By node, the cores that it would have to find. */
  private final Map<String, Double> added = new HashMap<>();

  private boolean stranded;

  Takeover(CellView.Node stopping, Map<String, CellView.Node> nodes) {
    this.stopping = stopping;
    this.nodes = nodes;
  }

  /** Hands each shard to its other copies, in proportion to the cores that they have to spare. */
  void add(CollectionView collection) {
    ShardSet held = collection.shardsOn(stopping.info().id());
    double cores = stopping.heat().getOrDefault(collection.catalog().spec().name(), 0L) / 1e6;
    for (int shard : held.stream().toArray()) {
      List<CellView.Node> heirs =
          collection.inSync().stream()
              .filter(copy -> copy.shards().contains(shard))
              .map(copy -> nodes.get(copy.node()))
              .filter(Objects::nonNull)
              .filter(this::canInherit)
              .toList();
      double spare = heirs.stream().mapToDouble(Takeover::spareCores).sum();
      if (heirs.isEmpty() || (cores > 0 && spare == 0)) {
        stranded = true;
      } else if (cores > 0) {
        for (CellView.Node heir : heirs) {
          added.merge(
              heir.info().id(), cores / held.size() * spareCores(heir) / spare, Double::sum);
        }
      }
    }
  }

  /** Nodes that had just restarted lost the searches left to them (journal/warming-up.md). */
  private boolean canInherit(CellView.Node other) {
    return !other.info().id().equals(stopping.info().id())
        && !(other.warming() && stopping.load() > 0);
  }

  boolean isSafe() {
    return !stranded
        && added.entrySet().stream()
            .allMatch(
                each ->
                    each.getValue()
                        <= spareCores(Objects.requireNonNull(nodes.get(each.getKey()))));
  }

  private static double spareCores(CellView.Node node) {
    return Math.max(0, MOST_LOAD - node.load()) * node.info().cores();
  }
}
