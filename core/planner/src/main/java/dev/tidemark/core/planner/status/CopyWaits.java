package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.placement.Allocator;
import dev.tidemark.core.planner.placement.Crowding;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.status.Findings.Place;
import dev.tidemark.core.planner.status.Findings.Weight;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.Wait.Cause;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** The waits that concern placement: copies that are down, missing, moving or crowded. */
record CopyWaits(CollectionRuntime runtime, Allocator allocator, Findings findings) {
  void add(List<Crowding> crowding) {
    copies();
    moves();
    copyCount();
    for (Crowding each : crowding) {
      String noun = each.domain().noun();
      findings.add(
          Weight.NOTE,
          Cause.MOVING,
          "shards %s have more than one copy in %s %s".formatted(each.shards(), noun, each.place()),
          "if this lasts, start or add a node with room in another " + noun,
          Place.at(each.shards().first(), each.node()),
          0,
          0);
    }
  }

  private void copies() {
    ReplicaSet collection = runtime.replicas();
    ShardSet homeless = collection.missingFrom(collection.placement().following());
    if (!homeless.isEmpty()) {
      findings.add(
          Weight.BLOCKING,
          Cause.NO_COPY,
          "no node has room for shards " + homeless,
          "add a node",
          Place.at(homeless.first(), null),
          runtime.footprint().planned(homeless),
          0);
    }
    ShardSet orphans = collection.missingFrom(collection.active());
    for (Copy copy : collection.placement().following()) {
      ReplicaState replica = collection.of(copy);
      boolean needed = copy.shards().intersects(orphans);
      ShardSet shards = needed ? copy.shards().intersection(orphans) : copy.shards();
      var place = Place.at(shards.first(), copy.node());
      if (!replica.node().isLive()) {
        String message =
            needed
                ? "shards %s have no live copy: node %s is down".formatted(shards, copy.node())
                : "node %s is down, so shards %s have a copy fewer".formatted(copy.node(), shards);
        // Until it expires it may only be restarting, and nobody knows what it has left to load.
        boolean expired = replica.node().presence() == NodeState.Presence.EXPIRED;
        findings.add(
            expired && !needed ? Weight.NOTE : Weight.blockingIf(needed),
            Cause.NO_COPY,
            message,
            "start the node, or add one with room for a new copy",
            place,
            0,
            replica.node().downMs(collection.now()));
      } else if (!replica.active().contains(copy)) {
        Shortage shortage = runtime.admission().shortageOf(copy);
        long bytes = shortage == null ? 1 : shortage.bytes();
        boolean awaitsSleepers = collection.isWaking() && (shortage == null || !shortage.lasting());
        findings.add(
            Weight.blockingIf(needed && !awaitsSleepers),
            Cause.MEMORY,
            "node %s lacks %d bytes for its copy of shards %s"
                .formatted(copy.node(), bytes, copy.shards()),
            shortage == null ? "add a node" : Waits.remedyFor(runtime, shortage),
            place,
            bytes,
            shortage == null ? 0 : shortage.waitedMs());
      }
    }
  }

  private void moves() {
    Placement placement = runtime.replicas().placement();
    for (Copy copy : placement.all()) {
      NodeState node = runtime.replicas().of(copy).node();
      var place = Place.at(copy.shards().first(), copy.node());
      if (!placement.serving().contains(copy)) {
        findings.add(
            Weight.PASSING,
            Cause.MOVING,
            "shards %s are moving off node %s".formatted(copy.shards(), copy.node()),
            "nothing: it goes once its replacement serves",
            place,
            0,
            0);
      } else if (node.isDraining()) {
        long lack = allocator.lackToDrain(node);
        String message =
            "shards %s wait for a node to take them from %s, which is draining"
                .formatted(copy.shards(), copy.node());
        findings.add(
            Weight.NOTE,
            Cause.MOVING,
            lack == 0
                ? message
                : "%s; the other nodes lack %d bytes for its copies".formatted(message, lack),
            "add a node with room if this lasts",
            place,
            lack,
            0);
      }
    }
  }

  private void copyCount() {
    int shards = runtime.state().spec().shards();
    int placed = Coverage.of(runtime.replicas().placement().serving()).total(Integer.MAX_VALUE);
    int wanted = allocator.wantedCopies(runtime);
    if (placed != wanted * shards && !runtime.replicas().isDraft()) {
      boolean stays = allocator.isUnhelped(runtime);
      String average =
          BigDecimal.valueOf(placed)
              .divide(BigDecimal.valueOf(shards), 3, RoundingMode.HALF_EVEN)
              .stripTrailingZeros()
              .toPlainString();
      findings.add(
          stays ? Weight.NOTE : Weight.PASSING,
          Cause.MOVING,
          "each shard should have %d copies, and the average is %s".formatted(wanted, average),
          stays ? "add a node with room, on another machine" : "nothing");
    }
  }
}
