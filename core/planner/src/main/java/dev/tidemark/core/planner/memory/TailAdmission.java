package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Share;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Charges a small write to its nodes. If all of them have ample room at this very moment, that
 * needs no reservation, no eviction and no pass. Otherwise {@link WriteAdmission} decides: by that
 * same charge if the write is slight, and else once a worker has built it as a seal, which takes
 * less.
 */
public record TailAdmission(ReplicaSet collection, Footprint footprint, Ledgers ledgers) {

  /** So many slight writes fit between two of a ledger's lines. */
  static final int SLIGHT_PER_STEP = 16;

  /** What an entry adds to one whole copy. */
  public long chargeOf(TailEntry entry) {
    return footprint.tail().added(entry, collection.allShards());
  }

  /** The segment that an entry counts as, if it is slight on each of its nodes. */
  public Optional<Content> asSegment(TailEntry entry) {
    for (ReplicaState replica : collection.replicas()) {
      if (!isSlight(entry, replica)) {
        return Optional.empty();
      }
    }
    return Optional.of(asSegment(entry, shards -> footprint.tail().added(entry, shards)));
  }

  private boolean isSlight(TailEntry entry, ReplicaState replica) {
    long bytes = entry.chargeOf(replica.placedShards()) + roomToFlush(entry, replica);
    return SLIGHT_PER_STEP * bytes <= ledgers.of(replica.node()).step();
  }

  private long roomToFlush(TailEntry entry, ReplicaState replica) {
    ShardSet shards = replica.placedShards();
    return footprint.roomToFlush(entry.patchesOf(shards), shards, ledgers.of(replica.node()));
  }

  /** An entry as a segment that has some charge for its shards. */
  public static Content asSegment(TailEntry entry, ToLongFunction<ShardSet> charge) {
    ShardSet shards = ShardSet.EMPTY;
    for (ShardLines lines : entry.lines()) {
      shards = shards.union(ShardSet.of(lines.shard()));
    }
    var object = new StoredObject("", 0, entry.heapBytes(), 0, null, charge.applyAsLong(shards));
    return new Content(shards, entry.rows(), 0, object, List.of());
  }

  /**
   * The ledger of a node where some slight entry would have to {@linkplain #awaitsFlushes wait}.
   */
  public @Nullable Ledger fullOfTails() {
    if (collection.isDropped()) {
      return null;
    }
    for (ReplicaState replica : collection.replicas()) {
      Ledger ledger = ledgers.of(replica.node());
      if (ledger.isFullOfTails() && replica.share().optional() == 0) {
        return ledger;
      }
    }
    return null;
  }

  /**
   * Whether an entry lacks ample room only because of tails that are being freed. Its writer should
   * then wait. In the headroom it would set off moves, and rewrites that free next to nothing.
   */
  public boolean awaitsFlushes(TailEntry entry) {
    for (ReplicaState replica : collection.replicas()) {
      Ledger ledger = ledgers.of(replica.node());
      long room = ledger.roomBesideTails();
      if (room < ledger.step() && replica.share().optional() == 0) {
        long charge = footprint.tail().added(entry, replica.placedShards());
        if (charge > Math.max(0, room) && isSlight(entry, replica)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Counts an entry against its collection's share of each nearly full node, unless it has had that
   * on one of them. That node is then to compact.
   */
  public boolean tryTakeShare(TailEntry entry) {
    for (ReplicaState replica : collection.replicas()) {
      Ledger ledger = ledgers.of(replica.node());
      if (isNearlyFull(ledger, replica)
          && ledger
              .headroom()
              .isPastShare(collection.name(), ledger.room(Ledger.Line.ROWS, 0), collection.now())) {
        ledger.refused();
        return false;
      }
    }
    for (ReplicaState replica : collection.replicas()) {
      Ledger ledger = ledgers.of(replica.node());
      if (isNearlyFull(ledger, replica)) {
        ledger
            .headroom()
            .took(collection.name(), entry.chargeOf(replica.placedShards()), collection.now());
      }
    }
    return true;
  }

  private boolean isNearlyFull(Ledger ledger, ReplicaState replica) {
    return replica.share().optional() == 0
        && !collection.maySleep()
        && WriteAdmission.counts(ledger.node())
        && ledger.room(Ledger.Line.ROWS, 0) < 2 * ledger.step();
  }

  /** Charges an entry if its nodes have ample room, and says whether they had. */
  public boolean tryAdmit(TailEntry entry) {
    ShardSet covered = ShardSet.EMPTY;
    boolean keepsRoomToFlush = false;
    for (ReplicaState replica : collection.replicas()) {
      ShardSet shards = replica.placedShards();
      covered = covered.union(shards);
      long toFlush = roomToFlush(entry, replica);
      keepsRoomToFlush |= toFlush > 0;
      long charge = footprint.tail().added(entry, shards) + toFlush;
      if (charge > 0
          && charge > ledgers.of(replica.node()).roomForTails(replica)
          && KeptShards.of(collection).needsRoomOn(replica)) {
        return false;
      }
    }
    if (!covered.containsAll(collection.allShards())) {
      return false;
    }
    for (ReplicaState replica : collection.replicas()) {
      long loaded = footprint.tail().added(entry, replica.activeShards());
      boolean optional = replica.share().optional() > 0;
      long kept = optional ? 0 : footprint.tail().added(entry, replica.placedShards());
      ledgers
          .of(replica.node())
          .add(
              replica,
              new Share(loaded, 0, loaded, optional ? loaded : 0, kept, 0, 0, 0, loaded, 0));
    }
    if (keepsRoomToFlush) {
      collection.wake();
    }
    return true;
  }
}
