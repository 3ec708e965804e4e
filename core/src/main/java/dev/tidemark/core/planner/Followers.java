package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import java.util.HashSet;
import java.util.List;

/** Decides which placed copies hold current and next. Their room comes before any change's. */
final class Followers {
  private final Promotion promotion;

  Followers(Promotion promotion) {
    this.promotion = promotion;
  }

  /**
   * Makes each placed copy follow current and next, if its node is live and has the room.
   *
   * @return whether any copy began to
   */
  boolean follow(Plan plan) {
    boolean began = false;
    plan.makingRoom = false;
    List<Copy> placed = plan.state.placement().following();
    for (Holder holder : plan.holders.values()) {
      if (holder.following.removeIf(copy -> !placed.contains(copy))) {
        plan.revision++;
      }
    }
    for (Copy copy : placed) {
      Holder holder = plan.holder(copy);
      if (!holder.node.live || holder.following.contains(copy)) {
        continue;
      }
      boolean needed = plan.missingFrom(plan.copiesWhere((_, _) -> true)).intersects(copy.shards());
      if (!needed && !holder.canServe(plan.state.current(), copy) && passesTurnLine(holder, copy)) {
        continue; // With its reserve gone, the node could load no compaction, and would block them
        // all.
      }
      if ((shortToFollow(holder, copy) > 0 || wouldUseLastReserve(holder, copy))
          && needed
          && !isCramped(holder, copy)) {
        // Serving current comes before loading anything newer.
        promotion.abandon(plan);
        plan.staged().forEach(plan::unreserve);
        plan.makingRoom |= shortToFollow(holder, copy) > 0;
      }
      if (shortToFollow(holder, copy) <= 0) {
        holder.following.add(copy);
        plan.revision++;
        began = true;
      }
    }
    return began;
  }

  /** What was reserved while a shard had no copy has been weighed against no node's lines. */
  private static boolean wouldUseLastReserve(Holder holder, Copy copy) {
    ShardSet shards = holder.shards().union(copy.shards());
    return passesTurnLine(holder, copy)
        && Footprint.settled(Footprint.withStaged(holder.plan), shards)
            > Footprint.settled(holder.plan.state.current(), shards);
  }

  /** Whether following would add to the node, and leave it without room to turn. */
  private static boolean passesTurnLine(Holder holder, Copy copy) {
    ShardSet shards = holder.shards().union(copy.shards());
    Version target = Footprint.withStaged(holder.plan);
    long growth = Footprint.settled(target, shards) - holder.settled;
    Ledger ledger = holder.node.ledger;
    return growth > 0
        && ledger.settled + growth > ledger.turnLine(Footprint.largestSegment(target, shards));
  }

  /** The bytes that a copy's node lacks to hold current, next and all that is staged. */
  static long shortToFollow(Holder holder, Copy copy) {
    CollectionState state = holder.plan.state;
    ShardSet shards = holder.shards().union(copy.shards());
    var objects = new HashSet<>(Footprint.objects(state.current(), shards));
    objects.addAll(Footprint.objects(state.newest(), shards));
    holder.plan.staged().forEach(change -> objects.addAll(change.objectsFor(shards)));
    return holder.chargeOfNew(objects) - holder.node.ledger.free();
  }

  /** Whether a copy's node would lack the room for current even with everything in passing gone. */
  static boolean isCramped(Holder holder, Copy copy) {
    return Footprint.charge(holder.plan.state.current(), holder.shards().union(copy.shards()))
            - holder.settled
        > holder.node.ledger.freeWhenSettled();
  }
}
