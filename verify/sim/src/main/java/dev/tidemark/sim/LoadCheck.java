package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ShardSet;
import dev.tidemark.sim.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks after each commit that all that was acknowledged can still load or wake.
 *
 * <p>It weighs the writers' own rows, as {@link History} has them, and none of the ledger's
 * figures. No index, mark or hidden row counts, so no correct ledger can fail it. A node counts
 * with the largest budget that it has had, since an operator may take memory away.
 */
final class LoadCheck {
  /**
   * What one collection's live rows take, in one copy and on each node that serves some.
   *
   * @param extraByNode the part of {@code byNode} whose nodes serve no shard that was asked for
   */
  private record Need(
      CollectionState state, long bytes, Map<String, Long> byNode, Map<String, Long> extraByNode) {}

  private final Simulation sim;
  private final Map<String, Need> needs = new HashMap<>();
  private final Map<String, Long> budgets = new HashMap<>();

  /** Of the collections that are always in memory. */
  private final Map<String, Long> residentByNode = new HashMap<>();

  /** How much of that is in copies for heat. */
  private final Map<String, Long> extraByNode = new HashMap<>();

  LoadCheck(Simulation sim) {
    this.sim = sim;
  }

  @SuppressWarnings("ReferenceEquality") // A state that has not changed is the same object.
  void committed() {
    var changed = new ArrayList<Need>();
    for (CollectionState state : sim.log.catalog.collections()) {
      Need old = needs.get(state.spec().name());
      if (!DraftName.isDraft(state.spec().name()) && (old == null || old.state != state)) {
        Need need = needOf(state);
        needs.put(state.spec().name(), need);
        if (old != null) {
          count(old, -1);
        }
        count(need, 1);
        changed.add(need);
      }
    }
    needs.values().removeIf(this::forgetIfDropped);
    if (!changed.isEmpty()) {
      sim.nodes.forEach(node -> budgets.merge(node.name, node.info.budgetBytes(), Math::max));
      changed.stream().filter(need -> !sleeps(need)).forEach(this::requireLoad);
      requireWakes();
    }
  }

  private Need needOf(CollectionState state) {
    long[] byShard = sim.history.liveBytes(state.spec());
    var byNode = new HashMap<String, Long>();
    // While the number of shards changes, the placement names those of the rows before.
    if (byShard.length == state.spec().shards()) {
      for (Copy copy : state.placement().serving()) {
        byNode.put(copy.node(), SimEngine.sum(byShard, copy.shards()));
      }
    }
    var extra = new HashMap<>(byNode);
    state.placement().asked(state.spec().copies()).forEach(copy -> extra.remove(copy.node()));
    return new Need(state, SimEngine.sum(byShard, ShardSet.all(byShard.length)), byNode, extra);
  }

  private boolean forgetIfDropped(Need need) {
    boolean dropped = sim.log.catalog.collection(need.state.spec().name()).isEmpty();
    if (dropped) {
      count(need, -1);
    }
    return dropped;
  }

  private void count(Need need, int sign) {
    if (!sleeps(need)) {
      need.byNode.forEach((node, bytes) -> residentByNode.merge(node, sign * bytes, Long::sum));
      need.extraByNode.forEach((node, bytes) -> extraByNode.merge(node, sign * bytes, Long::sum));
    }
  }

  /** A write needs no room on a copy that is down, so one copy of each shard is enough. */
  private void requireLoad(Need need) {
    List<Copy> copies = need.state.placement().serving();
    ShardSet fitting =
        Copy.shardsOf(copies.stream().filter(copy -> fits(need, copy.node())).toList());
    ShardSet without = Copy.shardsOf(copies).minus(fitting);
    if (!need.byNode.isEmpty() && !without.isEmpty()) {
      throw new Violation(
          Kind.BUDGET,
          "no copy of shards %s of %s can load, since the nodes' rows take %s of %s"
              .formatted(without, need.state.spec().name(), residentByNode, budgets));
    }
  }

  /** Other collections' copies for heat are evicted to make its room (seed 3099). */
  private boolean fits(Need need, String node) {
    long evicted = extraByNode.getOrDefault(node, 0L) - need.extraByNode.getOrDefault(node, 0L);
    return residentByNode.getOrDefault(node, 0L) - evicted <= budgets.getOrDefault(node, 0L);
  }

  /** Sleepers take turns, so each needs one copy beside those that stay. */
  private void requireWakes() {
    long free = 0;
    for (var node : budgets.entrySet()) {
      free += Math.max(0, node.getValue() - residentByNode.getOrDefault(node.getKey(), 0L));
    }
    for (Need need : needs.values()) {
      if (sleeps(need) && need.bytes > free) {
        throw new Violation(
            Kind.BUDGET,
            "%s cannot wake, since its rows take %d bytes and %d are left"
                .formatted(need.state.spec().name(), need.bytes, free));
      }
    }
  }

  private static boolean sleeps(Need need) {
    return need.state.spec().onDemand();
  }
}
