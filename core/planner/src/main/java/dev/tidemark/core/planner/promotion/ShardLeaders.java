package dev.tidemark.core.planner.promotion;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one leader for each shard in the catalog: the copy whose report promotion waits for. A
 * leader stays one until another copy is ready before it, it falls out of sync, or its node begins
 * to stop.
 */
record ShardLeaders(ReplicaSet collection) {

  /** Between versions, replaces the leaders that cannot serve current. */
  void review() {
    if (areInSync()) {
      return;
    }
    // After a failover the leaders may simply not have reported yet.
    boolean early =
        collection.now() < Timing.SILENCE_MS
            && collection.placement().leaders().stream()
                .anyMatch(leader -> !collection.of(leader).node().isLive());
    if (early) {
      collection.wakeAtNextTick();
    } else {
      List<Copy> leaders = handedTo(collection.withoutStopping(collection.inSync()));
      if (leaders != null) {
        Placement old = collection.placement();
        collection.record(
            new CatalogRecord.Placed(
                collection.name(),
                new Placement(old.serving(), old.moving(), old.leaving(), leaders)));
      }
    }
  }

  private boolean areInSync() {
    ShardSet led = ShardSet.EMPTY;
    for (Copy leader : collection.placement().leaders()) {
      if (collection.of(leader).node().isStopping()) {
        return false;
      }
      ShardSet inSync = collection.of(leader).shardsWhere(ReplicaState::isInSync);
      led = led.union(inSync.intersection(leader.shards()));
    }
    return led.equals(collection.allShards());
  }

  /** The shards whose leader is one of {@code copies}. */
  private ShardSet ledBy(List<Copy> copies) {
    ShardSet led = ShardSet.EMPTY;
    for (Copy leader : collection.placement().leaders()) {
      for (Copy copy : copies) {
        led =
            copy.node().equals(leader.node())
                ? led.union(copy.shards().intersection(leader.shards()))
                : led;
      }
    }
    return led;
  }

  /**
   * The leaders once each shard whose leader is not among {@code able} has gone to one that is, or
   * null if none would.
   */
  @Nullable List<Copy> handedTo(List<Copy> able) {
    ShardSet vacant = Copy.shardsOf(able).minus(ledBy(able));
    Placement placement = collection.placement();
    if (vacant.isEmpty()) {
      return null;
    }
    List<Copy> serving = placement.serving();
    for (Copy copy :
        able.stream().sorted(Comparator.comparing(copy -> !serving.contains(copy))).toList()) {
      if (copy.shards().intersects(vacant)) {
        placement = placement.lead(copy.node(), copy.shards().intersection(vacant));
        vacant = vacant.minus(copy.shards());
      }
    }
    return placement.leaders();
  }
}
