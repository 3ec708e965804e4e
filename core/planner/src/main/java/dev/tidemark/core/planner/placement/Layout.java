package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The terms of the {@link Cost} that depend on one collection's copies alone. */
final class Layout {
  /** A shard with no live copy gets a new one this soon after its nodes fall silent. */
  private static final long ORPHAN_MS = 3_000;

  private final Cluster cluster;
  private final CollectionPlan collection;
  private final int copies;
  private final int wanted;

  /** The nodes whose serving copy should be made again elsewhere. */
  private final Set<NodePlan> failing = new HashSet<>();

  Layout(Cluster cluster, Heat heat, CollectionPlan collection) {
    this.cluster = cluster;
    this.collection = collection;
    copies = collection.copies();
    wanted = heat.wantedCopies(collection);
    for (Copy copy : collection.serving()) {
      if (cluster.node(copy).view().lost() || isFailing(collection.troubleOf(copy))) {
        failing.add(cluster.node(copy));
      }
    }
  }

  static boolean isFailing(Briefing.@Nullable Trouble trouble) {
    return trouble == Briefing.Trouble.FAILING || trouble == Briefing.Trouble.CRAMPED;
  }

  /** Whether a node has been silent for too long to be a shard's only hope. */
  private boolean isGone(NodePlan node) {
    // One that has not yet spoken to this planner may only be starting, with the whole cluster.
    return node.view().presence() != NodeState.Presence.UNHEARD
        && node.view().downMs() >= ORPHAN_MS
        && !cluster.isOutage();
  }

  /** The shards that should be placed, or placed elsewhere, to lower a term. */
  Stream<Clearing.Want> wants(Cost.Term term) {
    List<Copy> serving = collection.serving();
    ShardSet missing = collection.spec().allShards().minus(Coverage.of(serving).atLeast(copies));
    if (!missing.isEmpty()) {
      return Stream.of(new Clearing.Want(collection, ShardSet.of(missing.first()), null));
    }
    return serving.stream()
        .filter(
            copy ->
                term == Cost.Term.DRAINING
                    ? cluster.node(copy).view().draining()
                    : failing.contains(cluster.node(copy)))
        .map(
            copy ->
                new Clearing.Want(
                    collection, ShardSet.of(copy.shards().first()), cluster.node(copy)));
  }

  /** The cost if these were the serving copies. */
  Cost cost(List<Copy> serving) {
    var cost = new Cost();
    var placed = new Coverage();
    var sound = new Coverage();
    var soundCopies = new ArrayList<Copy>();
    ShardSet unserved = collection.spec().allShards();
    for (Copy copy : collection.placement().moving()) {
      if (collection.view().active().contains(copy) && collection.troubleOf(copy) == null) {
        unserved = unserved.minus(copy.shards());
      }
    }
    for (Copy copy : serving) {
      NodePlan node = cluster.node(copy);
      // Draining a node that is down says that it will not be back.
      placed.add(node.view().draining() && node.view().lost() ? ShardSet.EMPTY : copy.shards());
      if (!failing.contains(node)) {
        sound.add(copy.shards());
        soundCopies.add(copy);
        unserved = isGone(node) ? unserved : unserved.minus(copy.shards());
        cost.add(Cost.Term.DRAINING, node.view().draining() ? copy.shards().size() : 0);
      }
    }
    cost.add(Cost.Term.UNSERVED, unserved.size());
    cost.add(Cost.Term.MISSING, copies * collection.spec().shards() - placed.total(copies));
    cost.add(Cost.Term.FAILING, placed.total(copies) - sound.total(copies));
    cost.add(Cost.Term.MACHINE, crowding(Domain.MACHINE, soundCopies, sound));
    cost.add(Cost.Term.ZONE, crowding(Domain.ZONE, soundCopies, sound));
    Coverage all = Coverage.of(serving);
    cost.add(Cost.Term.SURPLUS, all.total(Integer.MAX_VALUE) - all.total(wanted));
    return cost;
  }

  /**
   * A shard should be in as many machines, and zones, as its spec has copies, or else in all that
   * there are. Copies beyond that, such as those for heat, may be anywhere.
   */
  private int crowding(Domain domain, List<Copy> serving, Coverage count) {
    int apart = Math.min(copies, cluster.count(domain));
    return apart < 2 ? 0 : count.total(apart) - spread(byPlace(domain, serving)).total(apart);
  }

  private Map<String, List<Copy>> byPlace(Domain domain, List<Copy> serving) {
    var places = new LinkedHashMap<String, List<Copy>>();
    for (Copy copy : serving) {
      places.computeIfAbsent(domain.of(cluster.node(copy)), _ -> new ArrayList<>(2)).add(copy);
    }
    return places;
  }

  /** In how many places each shard is. */
  private static Coverage spread(Map<String, List<Copy>> places) {
    var spread = new Coverage();
    places.values().forEach(its -> spread.add(Copy.shardsOf(its)));
    return spread;
  }

  /** Where copies share a machine or a zone although the cluster has others. */
  List<Crowding> crowded() {
    var found = new ArrayList<Crowding>();
    for (Domain domain : Domain.values()) {
      Map<String, List<Copy>> places = byPlace(domain, collection.serving());
      ShardSet apart = spread(places).atLeast(Math.max(1, Math.min(copies, cluster.count(domain))));
      places.forEach(
          (place, its) -> {
            ShardSet shards = Coverage.of(its).atLeast(2).minus(apart);
            if (!shards.isEmpty()) {
              found.add(new Crowding(domain, place, its.getFirst().node(), shards));
            }
          });
    }
    return found;
  }
}
