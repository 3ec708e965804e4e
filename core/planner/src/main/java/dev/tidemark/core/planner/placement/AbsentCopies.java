package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The copies that are being made again only because their nodes were down. Such a node may come
 * back with its disk, and then has its copy again in seconds, where the replacement may need many
 * minutes. So the old copy keeps its place until the new one is ready, and whichever is in sync
 * first stays ({@code ReturningNodeTest}).
 *
 * <p>This is not in the log. A new leader finds them again once their nodes' sessions have expired.
 */
final class AbsentCopies {
  private record Replacement(String from, String to, ShardSet shards) {}

  private final Map<ReplicaSet, List<Replacement>> underWay = new HashMap<>();

  /** Takes note of a move that is about to begin. */
  void note(ReplicaSet collection, List<Copy> assignments) {
    Placement before = collection.placement();
    for (Copy from : assignments) {
      if (!collection.of(from).node().isLive()) {
        ShardSet taken = before.servedBy(from.node()).minus(from.shards());
        for (Copy to : assignments) {
          ShardSet shards = to.shards().minus(before.servedBy(to.node())).intersection(taken);
          add(collection, new Replacement(from.node(), to.node(), shards));
        }
      }
    }
  }

  /** Takes the copies that are not in sync for the replacements of one whose node is long gone. */
  private void find(ReplicaSet collection, Copy gone) {
    List<Copy> inSync = collection.inSync();
    for (Copy to : collection.placement().serving()) {
      ShardSet shards = gone.shards().intersection(to.shards()).minus(shardsOn(to.node(), inSync));
      for (Replacement known : of(collection)) {
        if (known.from().equals(gone.node()) || known.to().equals(to.node())) {
          shards = shards.minus(known.shards());
        }
      }
      if (collection.of(to).node().isLive()) {
        add(collection, new Replacement(gone.node(), to.node(), shards));
      }
    }
  }

  private void add(ReplicaSet collection, Replacement replacement) {
    if (!replacement.shards().isEmpty()) {
      underWay.computeIfAbsent(collection, _ -> new ArrayList<>()).add(replacement);
    }
  }

  /**
   * Forgets the replacements that have ended, or that another move has overtaken, and finds an
   * earlier leader's.
   */
  void review(ReplicaSet collection) {
    List<Replacement> its = underWay.get(collection);
    if (its != null) {
      Placement now = collection.placement();
      its.removeIf(
          each ->
              !now.servedBy(each.to()).containsAll(each.shards())
                  || !shardsOn(each.from(), now.moving()).containsAll(each.shards()));
      if (its.isEmpty()) {
        forget(collection);
      }
    }
    for (Copy moving : collection.placement().moving()) {
      if (collection.of(moving).node().presence() == NodeState.Presence.EXPIRED) {
        find(collection, moving);
      }
    }
  }

  void forget(ReplicaSet collection) {
    underWay.remove(collection);
  }

  /** Whether a moving copy is one of these, and may yet be in sync first. */
  boolean mayReturn(ReplicaSet collection, Copy moving) {
    ReplicaState replica = collection.of(moving);
    return of(collection).stream().anyMatch(each -> each.from().equals(moving.node()))
        && !replica.node().isDraining()
        && !replica.isStalled();
  }

  /** The assignments that call one replacement off, if some old copy has won. Otherwise none. */
  List<Copy> wayBack(ReplicaSet collection) {
    for (Replacement each : of(collection)) {
      List<Copy> inSync = collection.inSync();
      if (mayReturn(collection, new Copy(each.from(), each.shards()))
          && shardsOn(each.from(), inSync).containsAll(each.shards())
          && !shardsOn(each.to(), inSync).containsAll(each.shards())) {
        Placement now = collection.placement();
        return List.of(
            new Copy(each.to(), now.servedBy(each.to()).minus(each.shards())),
            new Copy(each.from(), now.servedBy(each.from()).union(each.shards())));
      }
    }
    return List.of();
  }

  private List<Replacement> of(ReplicaSet collection) {
    return underWay.getOrDefault(collection, List.of());
  }

  private static ShardSet shardsOn(String node, List<Copy> copies) {
    return Copy.shardsOf(copies.stream().filter(copy -> copy.node().equals(node)).toList());
  }
}
