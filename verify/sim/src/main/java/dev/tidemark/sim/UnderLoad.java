package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks promise 5 while writes and searches go on. Such a cluster never comes to rest, so the
 * check names what is saved or superseded at one moment, and waits for that.
 */
final class UnderLoad {
  private final Simulation sim;

  UnderLoad(Simulation sim) {
    this.sim = sim;
  }

  /**
   * Requires within two minutes that every seal saved by now is served, and that every shard has
   * all its copies in sync. What is superseded by then must be freed within one more.
   *
   * @return how long the first of those took
   */
  long require() {
    var saved = new HashMap<String, Long>();
    collections().forEach(state -> saved.put(state.spec().name(), state.counters().seal()));
    var behind = new ArrayList<>(collections().stream().map(s -> s.spec().name()).toList());
    long tookMs =
        sim.await(
            Convergence.SERVE_MS,
            () -> {
              behind.removeIf(name -> lag(name, saved.getOrDefault(name, 0L)) == null);
              return behind.isEmpty()
                  ? null
                  : lag(behind.getFirst(), saved.getOrDefault(behind.getFirst(), 0L));
            });
    Map<SimNode, Set<StoredObject>> superseded = superseded();
    sim.await(Convergence.FREE_MS, () -> unfreed(superseded));
    return tookMs;
  }

  /** Requires within two minutes that one copy of every shard has current open. */
  void requireOneCopy() {
    sim.await(
        Convergence.SERVE_MS,
        () ->
            collections().stream()
                .filter(state -> !shardsWithFewer(1, state).isEmpty())
                .map(state -> "one copy of every shard of " + state.spec().name())
                .findFirst()
                .orElse(null));
  }

  private @Nullable String lag(String name, long seal) {
    CollectionState state = sim.state(name);
    if (state.current().through() < seal) {
      return name + " to serve seal " + seal + " under load";
    }
    ShardSet lacking = shardsWithFewer(state.spec().copies(), state);
    return lacking.isEmpty()
        ? null
        : "the copies of shards " + lacking + " of " + name + " to catch up under load";
  }

  /** A copy on a slow node counts as it is: that node may rightly be left behind. */
  private ShardSet shardsWithFewer(int copies, CollectionState state) {
    int[] inSync = new int[state.spec().shards()];
    for (Copy copy : state.placement().all()) {
      SimNode node = sim.node(copy.node());
      if (node.up() && (node.slowness > 1 || sim.barrier.hasOpen(copy, state))) {
        copy.shards().stream().forEach(shard -> inSync[shard]++);
      }
    }
    return state.spec().allShards().stream()
        .filter(shard -> inSync[shard] < copies)
        .mapToObj(ShardSet::of)
        .reduce(ShardSet.EMPTY, ShardSet::union);
  }

  private Map<SimNode, Set<StoredObject>> superseded() {
    var wanted = new HashSet<StoredObject>();
    for (CollectionState state : collections()) {
      state.current().pieces().forEach(piece -> wanted.addAll(piece.content().objects()));
      state.waiting().forEach(each -> wanted.addAll(each.objectsFor(state.spec().allShards())));
    }
    var superseded = new LinkedHashMap<SimNode, Set<StoredObject>>();
    for (SimNode node : sim.nodes) {
      var objects = new HashSet<>(node.memory().charged());
      objects.removeAll(wanted);
      superseded.put(node, objects);
    }
    return superseded;
  }

  private static @Nullable String unfreed(Map<SimNode, Set<StoredObject>> superseded) {
    superseded.forEach((node, objects) -> objects.retainAll(node.memory().charged()));
    return superseded.entrySet().stream()
        .filter(held -> held.getKey().up() && !held.getValue().isEmpty())
        .map(held -> held.getKey() + " to free superseded data under load")
        .findFirst()
        .orElse(null);
  }

  private List<CollectionState> collections() {
    return List.copyOf(sim.log.catalog.collections());
  }
}
