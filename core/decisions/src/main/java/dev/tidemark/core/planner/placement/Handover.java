package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Coverage;
import dev.tidemark.core.catalog.Placement;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.stream.IntStream;

/** Sees moves through: load the new copy, switch the route, and only then release the old one. */
record Handover(PlannerState planner, Runtimes runtimes, Ledgers ledgers) {
  /** Takes the collection's moves a step further. */
  void advance(CollectionRuntime runtime) {
    ReplicaSet collection = runtime.replicas();
    if (collection.isDraft()) {
      placeBesideOwner(runtime);
    }
    Placement placement = collection.placement();
    for (Copy copy : placement.leaving()) {
      ReplicaState replica = collection.of(copy);
      boolean routedTo =
          replica.held().slices().stream()
              .map(slice -> new Copy(copy.node(), slice.id().shards()))
              // A route from before the shards changed names copies that the placement no longer
              // has.
              .anyMatch(
                  held ->
                      held.equals(copy) || (!replica.isEntry() && !placement.all().contains(held)));
      // The last copy's record is what tells a later planner to wait for this entry's pins.
      boolean pinning = !replica.isEntry() && !runtime.barrier().pinsOf(replica).isEmpty();
      if (!routedTo
          && !pinning
          && (replica.node().isLive() || replica.node().presence() == NodeState.Presence.EXPIRED)) {
        place(runtime, collection.placement().remove(copy));
      }
    }
    for (Copy copy : placement.moving()) {
      if (isReplaced(collection, copy)) {
        place(runtime, collection.placement().leave(copy));
      } else if (ledgers.of(collection.of(copy).node()).stuckMs() >= Allocator.STUCK_MS) {
        cutDown(runtime, copy);
      }
    }
  }

  /**
   * A stuck node keeps only those shards of a moving copy that no other copy serves. Its
   * replacements may be on a slow node, or be waiting for the room that it holds (SeedsTest, seed
   * 1499).
   */
  private static void cutDown(CollectionRuntime runtime, Copy moving) {
    Placement placement = runtime.replicas().placement();
    List<Copy> others =
        runtime.replicas().inSync().stream()
            .filter(copy -> !copy.equals(moving) && placement.following().contains(copy))
            .toList();
    ShardSet needed = moving.shards().minus(Copy.shardsOf(others));
    if (!needed.equals(moving.shards())) {
      place(runtime, placement.leave(moving).keepMoving(new Copy(moving.node(), needed)));
    }
  }

  /** A draft has no moves of its own. It looks each tick where to be, and whether to give way. */
  private void placeBesideOwner(CollectionRuntime draft) {
    CollectionState owner = runtimes.get(DraftName.owner(draft.name())).state();
    Placement wanted = draft.replicas().placement().beside(owner, draft.state().spec().shards());
    if (!wanted.equals(draft.replicas().placement())) {
      wanted.serving().forEach(copy -> draft.replicas().on(planner.node(copy.node())));
      place(draft, wanted);
    }
    draft.replicas().wakeAtNextTick();
  }

  private boolean isReplaced(ReplicaSet collection, Copy moving) {
    List<Copy> inSync = collection.inSync();
    List<Copy> serving = collection.placement().serving();
    NodeState node = collection.of(moving).node();
    if (node.isLive() && !collection.of(moving).active().contains(moving)) {
      return true; // It has no room, and would only compete for some with the copies that stay.
    }
    boolean useless = !inSync.contains(moving) && (node.isLive() || isLost(node));
    Coverage ready = Coverage.of(serving.stream().filter(inSync::contains).toList());

    Coverage awaited =
        Coverage.of(
            useless
                ? List.of()
                : serving.stream().filter(copy -> !isLost(collection.of(copy).node())).toList());
    return ready.atLeast(1).containsAll(moving.shards())
        && IntStream.rangeClosed(2, collection.state().spec().copies())
            .allMatch(
                count ->
                    ready
                        .atLeast(count)
                        .containsAll(awaited.atLeast(count).intersection(moving.shards())));
  }

  /** Whether a node has been down for so long that its copies are made again elsewhere. */
  boolean isLost(NodeState node) {
    return !node.isLive() && node.downMs(planner.now()) >= planner.settings().replaceAfterMs();
  }

  static void place(CollectionRuntime runtime, Placement placement) {
    runtime.replicas().record(new CatalogRecord.Placed(runtime.name(), placement));
    runtime.accounts().book();
    runtime.replicas().wake();
  }
}
