package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Copy;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ShardSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Sees moves through: load the new copy, switch the route, and only then release the old one. */
record Handover(PlannerState planner, Runtimes runtimes, Ledgers ledgers, AbsentCopies absent) {
  /**
   * Has nodes serve other shards. A copy for heat that is dropped waits for no replacement. As a
   * moving copy it would be kept, and its node would refuse writes ({@code HeadroomTest}).
   */
  void begin(CollectionRuntime runtime, List<Copy> assignments) {
    ReplicaSet collection = runtime.replicas();
    List<ReplicaState> changed =
        assignments.stream().map(copy -> collection.on(planner.node(copy.node()))).toList();
    absent.note(collection, assignments);
    Placement after = collection.placement().assign(assignments);
    ShardSet stillServed =
        Copy.shardsOf(collection.routable().stream().filter(after.serving()::contains).toList());
    for (Copy copy : collection.placement().serving()) {
      if (after.servedBy(copy.node()).isEmpty()
          && collection.of(copy).askedShards().isEmpty()
          && stillServed.containsAll(copy.shards())) {
        after = after.leave(copy);
      }
    }
    place(runtime, after, changed);
  }

  /** Takes the collection's moves a step further. */
  void advance(CollectionRuntime runtime) {
    ReplicaSet collection = runtime.replicas();
    if (collection.isDraft()) {
      placeBesideOwner(runtime);
    }
    absent.review(collection);
    List<Copy> wayBack = absent.wayBack(collection);
    if (!wayBack.isEmpty()) {
      begin(runtime, wayBack);
      return;
    }
    Placement before = collection.placement();
    if (before.moving().isEmpty() && before.leaving().isEmpty()) {
      return;
    }
    // One record for all, since a collection that has cooled lets go of many copies at once.
    Placement after = before;
    for (Copy copy : before.leaving()) {
      after = isReleased(runtime, copy) ? after.remove(copy) : after;
    }
    List<Copy> routable = collection.routable();
    // A slow follower of a busy collection is always a moment behind, old copy and new alike.
    Coverage ready =
        Coverage.of(
            before.serving().stream()
                .filter(copy -> routable.contains(copy) && !isFetching(collection.of(copy), copy))
                .toList());
    Coverage awaited =
        Coverage.of(
            before.serving().stream().filter(copy -> !isLost(collection.of(copy).node())).toList());
    for (Copy copy : before.moving()) {
      NodeState node = collection.of(copy).node();
      boolean useless =
          !routable.contains(copy)
              && (node.isLive() || isLost(node))
              && !absent.mayReturn(collection, copy);
      if (isReplaced(collection, copy, ready, useless ? new Coverage() : awaited)) {
        after = after.leave(copy);
      } else if (ledgers.of(node).stuckMs() >= Allocator.STUCK_MS) {
        after = cutDown(after, copy, Set.copyOf(collection.inSync()));
      }
    }
    if (!after.equals(before)) {
      place(runtime, after);
    }
  }

  /** One that is behind by a download may be so for long. */
  private static boolean isFetching(ReplicaState replica, Copy copy) {
    ReplicaReport report = replica.report();
    return !replica.isInSync(copy) && (report == null || report.missingBytes() > 0);
  }

  /** Whether no route uses a leaving copy any more. */
  private static boolean isReleased(CollectionRuntime runtime, Copy copy) {
    ReplicaState replica = runtime.replicas().of(copy);
    Placement placement = runtime.replicas().placement();
    boolean routedTo =
        replica.held().slices().stream()
            .map(slice -> new Copy(copy.node(), slice.id().shards()))
            // A route from before the shards changed names copies that the placement no longer has
            // (PublishedCopiesTest).
            .anyMatch(
                held ->
                    held.equals(copy) || (!replica.isEntry() && !placement.all().contains(held)));
    // The last copy's record is what tells a later planner to wait for this entry's pins.
    boolean pinning = !replica.isEntry() && !runtime.barrier().pinsOf(replica).isEmpty();
    return !routedTo
        && !pinning
        && (replica.node().isLive() || replica.node().presence() == NodeState.Presence.EXPIRED);
  }

  /**
   * A stuck node keeps only those shards of a moving copy that no other copy serves. Its
   * replacements may be on a slow node, or be waiting for the room that it holds (PlacementTest).
   */
  private static Placement cutDown(Placement placement, Copy moving, Set<Copy> inSync) {
    List<Copy> others =
        placement.following().stream()
            .filter(copy -> !copy.equals(moving) && inSync.contains(copy))
            .toList();
    ShardSet needed = moving.shards().minus(Copy.shardsOf(others));
    return needed.equals(moving.shards())
        ? placement
        : placement.leave(moving).keepMoving(new Copy(moving.node(), needed));
  }

  /** A draft has no moves of its own. It looks each tick where to be, and whether to give way. */
  private void placeBesideOwner(CollectionRuntime draft) {
    CollectionState owner = runtimes.get(DraftName.owner(draft.name())).state();
    Placement wanted = draft.replicas().placement().beside(owner, draft.state().spec().shards());
    if (!wanted.equals(draft.replicas().placement())) {
      wanted.serving().forEach(copy -> draft.replicas().on(planner.node(copy.node())));
      place(draft, wanted);
    }
    if (!draft.replicas().isAsleep()) {
      draft.replicas().wakeAtNextTick();
    }
  }

  /** Whether as many serving copies of its shards are ready as can be waited for. */
  private static boolean isReplaced(
      ReplicaSet collection, Copy moving, Coverage ready, Coverage awaited) {
    ReplicaState replica = collection.of(moving);
    if (replica.node().isLive() && !replica.active().contains(moving)) {
      return true; // It has no room, and would only compete for some with the copies that stay.
    }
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

  private static void place(CollectionRuntime runtime, Placement placement) {
    place(runtime, placement, runtime.replicas().replicas());
  }

  private static void place(
      CollectionRuntime runtime, Placement placement, Collection<ReplicaState> changed) {
    runtime.replicas().record(new CatalogRecord.Placed(runtime.name(), placement));
    runtime.accounts().book(changed);
    runtime.replicas().wake();
  }
}
