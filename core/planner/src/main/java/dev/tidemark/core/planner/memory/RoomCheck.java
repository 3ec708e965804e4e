package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Says whether a collection could still be served after a record. One that stays in memory must fit
 * where its copies are, and one on demand must be able to wake. Asking changes nothing.
 */
record RoomCheck(ReplicaSet collection, Footprint footprint, Ledgers ledgers) {

  /** Why a record does not fit. */
  sealed interface Lack {
    String describe();
  }

  /** A copy of {@code shards} asks its node for {@code bytes}, of which some are missing. */
  record OnNode(Ledger ledger, ShardSet shards, long bytes, long missing) implements Lack {
    @Override
    public String describe() {
      String lack = "node %s lacks %d bytes for these rows".formatted(ledger.node().id(), missing);
      if (ledger.wakeRoom() > 0) {
        lack +=
            ", beside the %d that it keeps for on-demand collections to wake in"
                .formatted(ledger.wakeRoom());
      }
      return lack + ledger.rememberedDeletes().map(it -> ", and " + it.describe()).orElse("");
    }
  }

  record ToWake() implements Lack {
    @Override
    public String describe() {
      return "with these rows the collection could not wake beside those that stay in memory";
    }
  }

  /** It is empty if the record fits. */
  List<Lack> lacks(Growth growth) {
    if (collection.state().spec().onDemand()) {
      return canWake(growth) ? List.of() : List.of(new ToWake());
    }
    var lacks = new ArrayList<Lack>(0);
    KeptShards kept = KeptShards.of(collection);
    for (ReplicaState replica : collection.replicas()) {
      ShardSet shards = kept.on(replica);
      if (!shards.isEmpty()) {
        OnNode lack = on(replica, shards, growth);
        if (lack.missing() > 0) {
          lacks.add(lack);
        }
      }
    }
    return lacks;
  }

  private OnNode on(ReplicaState replica, ShardSet shards, Growth growth) {
    Ledger ledger = ledgers.of(replica.node());
    long largest = growth.largestSegment().applyAsLong(shards);
    return switch (growth) {
      case Growth.Write write -> {
        boolean mayRefuse =
            ledger.mayRefuse(write.intake()) || KeptShards.of(collection).needsRoomOn(replica);
        long bytes = mayRefuse ? write.bytes().applyAsLong(shards) : 0;
        if (bytes > 0 && ledger.isInDebt() && replica.share().owed() > 0) {
          bytes += write.behindDebt().applyAsLong(shards);
        }
        yield new OnNode(ledger, shards, bytes, missing(ledger, bytes, write.intake(), largest));
      }
      case Growth.Rewrite rewrite -> {
        long bytes = rewrite.bytes().applyAsLong(shards);
        yield new OnNode(ledger, shards, bytes, missing(ledger, bytes, Intake.ROWS, largest));
      }
      case Growth.Synonyms synonyms -> {
        long bytes = ledger.synonyms().growth(replica, synonyms.groups());
        yield new OnNode(ledger, shards, bytes, missing(ledger, bytes, Intake.ROWS, largest));
      }
      case Growth.Edition edition -> {
        long own = footprint.saved(shards) + replica.share().patchRoom();
        long stays = edition.after().applyAsLong(shards) - own - Footprint.patched(replica);
        long passes = edition.withCurrent().applyAsLong(shards) - own;
        yield new OnNode(
            ledger,
            shards,
            Math.max(stays, passes),
            Math.max(
                missing(ledger, stays, Intake.ROWS, largest),
                passes - ledger.room(Ledger.Line.BUDGET, 0)));
      }
    };
  }

  private static long missing(Ledger ledger, long bytes, Intake intake, long largestSegment) {
    return bytes <= 0 ? 0 : bytes - ledger.roomFor(intake, largestSegment);
  }

  private boolean canWake(Growth growth) {
    WakeRoom room = ledgers.wakeRoom();
    Need before = footprint.toWake();
    Need after = after(before, growth);
    Intake intake = growth instanceof Growth.Write write ? write.intake() : Intake.ROWS;
    return switch (intake) {
      case ROWS, TOMBSTONES ->
          room.allows(intake == Intake.ROWS ? rewritten(after, growth) : after, intake)
              || (after.whole() <= before.whole()
                  && (!(growth instanceof Growth.Edition) || room.hasRoomForOneCopy(after)));
      case REVISED_DELETES -> room.keepsLastCopy(before, after);
      case DELETES -> true;
    };
  }

  /**
   * What a sleeper needs once its segments have indexes for its added fields. Without that room no
   * rewrite could free what its deletes add, and it stopped waking ({@code WakeRoomTest}).
   */
  private Need rewritten(Need need, Growth growth) {
    return growth instanceof Growth.Edition
        ? need
        : need.plus(shards -> footprint.missingIndexRoom(need.spec(), shards), 0);
  }

  /** Keeps the room that an on-demand collection needs to wake after a record that fits. */
  void keepWakeRoom(Growth growth) {
    if (collection.state().spec().onDemand()) {
      Need before = footprint.toWake();
      Need after = after(before, growth);
      // The record may yet be refused for another reason, so no room is given up for it.
      ledgers.wakeRoom().keep(after.whole() > before.whole() ? after : before);
    }
  }

  private Need after(Need before, Growth growth) {
    long largest = growth.largestSegment().applyAsLong(collection.allShards());
    return switch (growth) {
      case Growth.Write write -> before.plus(write.bytes(), largest);
      case Growth.Rewrite rewrite -> before.plus(rewrite.bytes(), largest);
      case Growth.Synonyms synonyms ->
          before.plus(_ -> HeldSynonyms.weigh(synonyms.groups()) - footprint.ownSynonyms(), 0);
      case Growth.Edition edition -> new Need(before.spec(), edition.after(), largest);
    };
  }
}
