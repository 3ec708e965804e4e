package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Where some nodes' searches would go if they stopped. With only a look at what was in sync, a
 * rolling restart left a busy collection to a node that could not carry it (ListingsTest).
 */
final class Takeover {
  /**
   * The share of its cores that a node can give to searches. Heat spreads those of a node that is
   * over half of this, so a wait for it ends by itself where there is room.
   */
  private static final double MOST_LOAD = 2 * FromPeer.Report.HOT_SHARE;

  private final Map<String, CellView.Node> nodes = new HashMap<>();
  private final Map<String, List<CollectionView>> held = new HashMap<>();

  Takeover(List<CellView.Node> all, List<CollectionView> collections) {
    all.forEach(node -> nodes.put(node.info().id(), node));
    for (CollectionView collection : collections) {
      collection.catalog().placement().all().stream()
          .map(Copy::node)
          .distinct()
          .forEach(id -> held.computeIfAbsent(id, _ -> new ArrayList<>()).add(collection));
    }
  }

  Optional<CellView.Node> node(String id) {
    return Optional.ofNullable(nodes.get(id));
  }

  List<CollectionView> heldBy(CellView.Node node) {
    return held.getOrDefault(node.info().id(), List.of());
  }

  /** Whether other nodes have all their shards in sync, and the cores for their searches. */
  boolean isSafe(List<CellView.Node> stopping) {
    Set<String> ids = stopping.stream().map(node -> node.info().id()).collect(Collectors.toSet());
    var addedCores = new HashMap<String, Double>();
    for (CellView.Node node : stopping) {
      if (node.strandsSleepers()) {
        return false;
      }
      for (CollectionView collection : heldBy(node)) {
        if (needsHeir(collection, node) && !handOn(collection, node, ids, addedCores)) {
          return false;
        }
      }
    }
    return addedCores.entrySet().stream()
        .allMatch(each -> each.getValue() <= spareCores(node(each.getKey()).orElseThrow()));
  }

  /** An on-demand collection that nobody searches there would simply wake elsewhere. */
  private static boolean needsHeir(CollectionView collection, CellView.Node node) {
    CollectionState state = collection.catalog();
    return state.spec().onDemand()
        ? !state.isAsleep() && node.heat().containsKey(state.spec().name())
        : !collection.isDraft();
  }

  /**
   * Hands each shard to its other copies, in proportion to the cores that they have to spare, and
   * says whether each has one.
   */
  private boolean handOn(
      CollectionView collection,
      CellView.Node from,
      Set<String> stopping,
      Map<String, Double> addedCores) {
    ShardSet shards = collection.shardsOn(from.info().id());
    double cores = from.heat().getOrDefault(collection.catalog().spec().name(), 0L) / 1e6;
    for (int shard : shards.stream().toArray()) {
      List<CellView.Node> heirs =
          collection.inSync().stream()
              .filter(copy -> copy.shards().contains(shard) && !stopping.contains(copy.node()))
              .flatMap(copy -> node(copy.node()).stream())
              .filter(other -> canInherit(other, from))
              .toList();
      double spare = heirs.stream().mapToDouble(Takeover::spareCores).sum();
      if (heirs.isEmpty() || (cores > 0 && spare == 0)) {
        return false;
      } else if (cores > 0) {
        for (CellView.Node heir : heirs) {
          addedCores.merge(
              heir.info().id(), cores / shards.size() * spareCores(heir) / spare, Double::sum);
        }
      }
    }
    return true;
  }

  /** Nodes that had just restarted lost the searches left to them (journal/warming-up.md). */
  private static boolean canInherit(CellView.Node heir, CellView.Node from) {
    return !heir.stopping() && !(heir.warming() && from.load() > 0);
  }

  private static double spareCores(CellView.Node node) {
    return Math.max(0, MOST_LOAD - node.load()) * node.info().cores();
  }
}
