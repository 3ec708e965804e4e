package dev.tidemark.core.planner.session;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Tells nodes of the changes that wait for room, so that they can download them meanwhile. Changes
 * of several times the free memory would otherwise take as many rounds of their slowest load.
 */
final class PrefetchNews {
  private static final int MAX_CHANGES = 256;
  private static final int MAX_OBJECTS = 1_024;

  /** The last change that a collection's nodes were told of, and when. */
  private static final class Told {
    long through;
    long atMs;
    long lookAtMs = Long.MIN_VALUE;
  }

  private final BiConsumer<String, ToPeer> sendNow;
  private final Map<CollectionRuntime, Told> waiting = new HashMap<>();

  PrefetchNews(BiConsumer<String, ToPeer> sendNow) {
    this.sendNow = sendNow;
  }

  /** To be called after each pass. A collection that lacks room has one at every tick. */
  void note(CollectionRuntime runtime) {
    Shortage shortage = runtime.reservations().shortage();
    if (shortage == null || runtime.replicas().isDraft()) {
      forget(runtime);
    } else if (shortage.waitedMs() > 0) {
      Told told = waiting.computeIfAbsent(runtime, _ -> new Told());
      long nowMs = runtime.replicas().now();
      if (nowMs >= told.lookAtMs) {
        told.lookAtMs = nowMs + Timing.TICK_MS;
        tellIfDue(runtime, told, nowMs);
      }
    }
  }

  void forget(CollectionRuntime runtime) {
    waiting.remove(runtime);
  }

  private void tellIfDue(CollectionRuntime runtime, Told told, long nowMs) {
    List<Waiting> changes =
        runtime.state().waiting().stream()
            .filter(change -> !runtime.reservations().isReserved(change))
            .limit(MAX_CHANGES)
            .filter(change -> change.objects().stream().anyMatch(PrefetchNews::hasFile))
            .toList();
    long through = changes.stream().mapToLong(Waiting::number).max().orElse(0);
    if (through <= told.through && nowMs - told.atMs < ToPeer.Prefetch.LASTS_MS / 3) {
      return;
    }
    told.through = through;
    told.atMs = nowMs;
    for (ReplicaState replica : runtime.replicas().replicas()) {
      List<StoredObject> objects =
          changes.stream()
              .flatMap(change -> change.objectsFor(replica.activeShards()).stream())
              .filter(PrefetchNews::hasFile)
              .limit(MAX_OBJECTS)
              .toList();
      if (!objects.isEmpty()) {
        sendNow.accept(replica.node().id(), new ToPeer.Prefetch(objects));
      }
    }
  }

  private static boolean hasFile(StoredObject object) {
    return !object.isSmall() && !object.inLog();
  }
}
