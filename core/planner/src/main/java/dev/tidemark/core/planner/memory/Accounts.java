package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Share;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Keeps one collection's shares in its nodes' ledgers. Each is worked out afresh from the state.
 */
public record Accounts(ReplicaSet collection, Reservations reservations, Ledgers ledgers) {

  public void book() {
    book(collection.replicas());
  }

  /** Books only some replicas. The next pass does the rest. */
  public void book(Collection<ReplicaState> replicas) {
    CollectionSpec spec = collection.state().spec();
    List<List<String>> synonyms = collection.maySleep() ? List.of() : spec.synonyms();
    replicas.forEach(replica -> ledgers.of(replica.node()).synonyms().hold(replica, synonyms));
    forEachShare(
        replicas,
        (replica, share) ->
            ledgers
                .of(replica.node())
                .book(replica, share, share.kept() == 0 ? 0 : largestSegment(replica)));
  }

  /** An optional replica's does not count, or it would lower the lines for claims above it. */
  private long largestSegment(ReplicaState replica) {
    return reservations.footprint().ofNewest(replica.activeShards()).largestSegment();
  }

  /** Leaves every queue. Whatever still finds no room joins it again, in its old place. */
  public void stopWaiting() {
    for (ReplicaState replica : collection.replicas()) {
      if (replica.waitsForRoom()) {
        replica.waitsForRoom(false);
        ledgers.of(replica.node()).waitlist().remove(collection);
      }
    }
  }

  /** Takes a replica out of its node's ledger. */
  public void close(ReplicaState replica) {
    ledgers.of(replica.node()).waitlist().remove(collection);
    ledgers.of(replica.node()).close(replica);
  }

  private void forEachShare(
      Collection<ReplicaState> replicas, BiConsumer<ReplicaState, Share> action) {
    Footprint footprint = reservations.footprint();
    List<Waiting> replacements = reservations.reservedReplacements();
    List<Waiting.Seal> ahead = reservations.reservedSeals();
    KeptShards keptShards = KeptShards.of(collection);
    List<Waiting> loading =
        collection.state().tail().isEmpty()
            ? List.of()
            : Stream.of(collection.backlog().inNext(), replacements, ahead)
                .<Waiting>flatMap(List::stream)
                .toList();
    boolean anyPatched = false;
    for (ReplicaState each : collection.replicas()) {
      anyPatched |= Footprint.patched(each) > 0;
    }
    for (ReplicaState replica : replicas) {
      ShardSet active = replica.activeShards();
      ShardSet kept = keptShards.on(replica);
      long patched = anyPatched ? footprint.patched(replica, active) : 0;
      long toBuild = 0;
      long toStore = 0;
      long rebuilt = 0;
      for (Waiting change : loading) {
        long bytes = footprint.toBuild(change, active);
        toBuild += bytes;
        toStore += change.flushesTail() ? bytes : 0;
        rebuilt += footprint.rebuilt(change, replica);
      }
      long steady =
          footprint.steady(active, ahead, replacements)
              + (active.isEmpty() ? 0 : patched)
              + toBuild;
      long patchRoom =
          kept.isEmpty()
              ? 0
              : footprint.patchRoom(patched, kept) + roomToFlush(replica, kept) + toBuild + toStore;
      long saved =
          kept.isEmpty()
              ? 0
              : footprint.saved(kept) + patched + patchRoom + footprint.ownSynonyms();
      // What a replacement will free is counted on only once it is in next.
      long growth = 0;
      for (Waiting change : replacements) {
        growth += Math.max(0, footprint.growth(change, kept));
      }
      action.accept(
          replica,
          new Share(
              replica.held().bytes() + patched + footprint.tail().of(active) + toBuild + rebuilt,
              replica.held().replacementBytes() + rebuilt,
              steady,
              kept.isEmpty() ? steady : 0,
              saved + growth,
              patchRoom,
              kept.isEmpty() ? 0 : owed(replica, kept, ahead),
              Math.max(0, footprint.expected(kept) - saved),
              footprint.tail().of(active.isEmpty() ? kept : active),
              kept.isEmpty() ? 0 : footprint.indexRoom(kept)));
    }
  }

  private long roomToFlush(ReplicaState replica, ShardSet kept) {
    Footprint footprint = reservations.footprint();
    return footprint.roomToFlush(
        footprint.tail().mostPatches(kept), kept, ledgers.of(replica.node()));
  }

  /** What waits for room that will not come by itself: inactive copies, and the seals' backlog. */
  private long owed(ReplicaState replica, ShardSet kept, List<Waiting.Seal> ahead) {
    Footprint footprint = reservations.footprint();
    boolean lacksCopy =
        replica.waitsForRoom() && ledgers.of(replica.node()).waitlist().lacksCopyOf(collection);
    ShardSet loads = lacksCopy ? replica.activeShards() : kept;
    if (reservations.sealLacksRoom()) {
      return Math.max(0, footprint.saved(kept) - footprint.steady(loads, ahead, List.of()));
    }
    return lacksCopy ? footprint.saved(kept) - footprint.saved(loads) : 0;
  }

  public void checkInvariants() {
    reservations.footprint().checkInvariants();
    forEachShare(
        collection.replicas(),
        (replica, share) -> {
          replica.held().checkInvariants();
          Ledger ledger = ledgers.of(replica.node());
          ledger.checkInvariants();
          Invariant.check(
              share.equals(replica.share()), "each ledger has the replica's present share");
        });
  }
}
