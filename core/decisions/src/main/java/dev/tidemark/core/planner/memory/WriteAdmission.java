package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Share;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves a write, a publish or a rollback only with its room in hand. A refusal counts as demand for
 * a while: its nodes compact what they can, and shards move as if it had been saved.
 */
public final class WriteAdmission {
  /** Bounds the refusals that are remembered. */
  private static final int MAX_REFUSED = 16;

  /** Stands for the keys of a publish or rollback, since no write has an empty one. */
  private static final List<String> SWITCH = List.of("");

  private static final String CANNOT_WAKE =
      "with these rows the collection could not wake beside those that stay in memory";

  /** A write or a switch that found no room. */
  private record Refused(List<String> keys, Demand demand, Intake intake, long until) {}

  private final ReplicaSet collection;
  private final Footprint footprint;
  private final UnbuiltPatches unbuilt;
  private final Ledgers ledgers;
  private final Deque<Refused> refused = new ArrayDeque<>(0);

  public WriteAdmission(ReplicaSet collection, Reservations reservations, Ledgers ledgers) {
    this.collection = collection;
    this.footprint = reservations.footprint();
    this.unbuilt = reservations.unbuiltPatches();
    this.ledgers = ledgers;
  }

  /**
   * Charges a new seal to its nodes.
   *
   * @param keys those of the writes that it holds
   * @throws TidemarkException with NO_ROOM if one of them lacks the room
   */
  public void admit(List<String> keys, List<Content> contents, Intake intake) {
    requireRoom(keys, contents, intake);
    if (isOnDemand()) {
      ledgers.wakeRoom().keep(needWith(contents));
    }
    if (!refused.isEmpty()) {
      // This may be one of them under a new key, which would then weigh twice (sim HeatTest).
      long saved = charge(demandOf(contents));
      refused.removeIf(each -> charge(each.demand()) <= saved);
    }
    KeptShards kept = KeptShards.of(collection);
    for (ReplicaState replica : collection.replicas()) {
      long bytes = Footprint.charge(contents, footprint.inNewestSpec(kept.on(replica)));
      if (bytes > 0) {
        long patchRoom = footprint.patchRoom(contents, kept.on(replica));
        ledgers.of(replica.node()).add(replica, Share.ofSaved(bytes, patchRoom));
        if (intake != Intake.ROWS && replica.share().owed() == 0) {
          ledgers.of(replica.node()).tookDeletes();
        }
      }
    }
  }

  /**
   * Spares a write that was refused from being built again, until there is room for it.
   *
   * @throws TidemarkException with NO_ROOM if there still is none
   */
  public void admitAgain(String key) {
    refused.stream()
        .filter(each -> each.keys().equals(List.of(key)))
        .findFirst()
        .ifPresent(it -> requireRoom(it.keys(), it.demand().contents(), it.intake()));
  }

  private void requireRoom(List<String> keys, List<Content> contents, Intake intake) {
    if (!refused.isEmpty()) {
      refused.removeIf(each -> each.keys().equals(keys));
    }
    if (!isOnDemand() && !collection.isCoveredBy(collection.placement().following())) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE, collection.name() + " is still being placed on nodes");
    }
    String lack = lack(contents, intake, (ledger, bytes) -> ledger.refused(bytes, intake));
    if (lack != null) {
      remember(keys, demandOf(contents), intake);
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          lack
              + "; compactions and moves are making what room they can. If this lasts, "
              + remedy(intake));
    }
  }

  /** What cures a refusal. */
  public String remedy(Intake intake) {
    boolean deletes =
        collection.replicas().stream().allMatch(it -> ledgers.of(it.node()).takesDeletes());
    String more = "add a node, give the nodes a larger memory budget, ";
    if (!deletes) {
      return more + "or drop a collection";
    }
    return more
        + switch (intake) {
          case ROWS -> "delete rows, or write smaller batches";
          case TOMBSTONES -> "or first delete rows that exist, in batches of their own";
          case DELETES -> "or delete in smaller batches";
        };
  }

  private void remember(List<String> keys, Demand demand, Intake intake) {
    if (refused.size() == MAX_REFUSED) {
      refused.removeFirst();
    }
    refused.add(new Refused(keys, demand, intake, collection.now() + Ledger.DEMAND_MS));
    collection.wake();
  }

  private Demand demandOf(List<Content> contents) {
    ShardSet all = collection.allShards();
    return new Demand(contents, Math.ceilDiv(footprint.patchRoom(contents, all), all.size()));
  }

  /** Which node would lack the room for these rows now, and how much. It changes nothing. */
  public @Nullable String lack(List<Content> contents, Intake intake) {
    return lack(contents, intake, (_, _) -> {});
  }

  /** The ledgers of all those nodes. */
  public List<Ledger> lacking(List<Content> contents, Intake intake) {
    var full = new ArrayList<Ledger>();
    lack(contents, intake, (ledger, _) -> full.add(ledger));
    return full;
  }

  private @Nullable String lack(
      List<Content> contents, Intake intake, ObjLongConsumer<Ledger> full) {
    if (isOnDemand()) {
      return ledgers.wakeRoom().allows(needWith(contents), intake) ? null : CANNOT_WAKE;
    }
    String lack = null;
    KeptShards kept = KeptShards.of(collection);
    for (ReplicaState replica : collection.replicas()) {
      ShardSet shards = footprint.inNewestSpec(kept.on(replica));
      long bytes = intake == Intake.ROWS ? footprint.patchRoom(contents, kept.on(replica)) : 0;
      long largest = 0;
      for (Content content : contents) {
        long charge = content.shards().intersects(shards) ? content.charge() : 0;
        bytes += charge;
        largest = Math.max(largest, charge);
      }
      if (bytes == 0) {
        continue;
      }
      Ledger ledger = ledgers.of(replica.node());
      if (intake != Intake.ROWS && ledger.isInDebt() && replica.share().owed() > 0) {
        bytes += waitingDeletes(contents, shards);
      }
      long missing = bytes - ledger.roomFor(intake, largest);
      if (missing > 0 && counts(replica.node())) {
        full.accept(ledger, bytes);
        lack = "node %s lacks %d bytes for these rows".formatted(replica.node().id(), missing);
        if (ledger.wakeRoom() > 0) {
          lack +=
              ", beside the %d that it keeps for on-demand collections to wake in"
                  .formatted(ledger.wakeRoom());
        }
      }
    }
    return lack;
  }

  private boolean isOnDemand() {
    return collection.state().spec().onDemand();
  }

  private Need needWith(List<Content> contents) {
    return footprint
        .toWake()
        .plus(
            shards ->
                Footprint.charge(contents, footprint.inNewestSpec(shards))
                    + footprint.patchRoom(contents, shards),
            contents.stream().mapToLong(Content::charge).max().orElse(0));
  }

  /** Keeps the room to wake with one more tail entry, if it needs any. False if there is none. */
  public boolean keepsWakeRoomFor(TailEntry entry) {
    return !isOnDemand()
        || keepsWakeRoom(
            footprint.toWake().plus(shards -> footprint.tail().added(entry, shards), 0),
            Intake.ROWS);
  }

  /**
   * The same for a replacement that is to become current without a node. One that keeps its index
   * settings grows only by the overhead of a split, which may have to come before dead rows can go.
   * So it waits only if it would cost the collection its last copy ({@code SleepTest}).
   */
  public boolean keepsWakeRoomFor(Waiting replacement) {
    if (!grows(replacement)) {
      return true;
    }
    Need before = footprint.toWake();
    Need after =
        before.plus(
            shards -> footprint.growth(replacement, shards), footprint.largestWith(replacement));
    WakeRoom room = ledgers.wakeRoom();
    return keepsWakeRoom(after, Intake.TOMBSTONES)
        || (isOwnSplit(replacement)
            && (room.hasRoomForOneCopy(after) || !room.hasRoomForOneCopy(before)));
  }

  private boolean isOwnSplit(Waiting change) {
    CollectionState state = collection.state();
    return state.isOwn(change)
        && change instanceof Waiting.Compaction compaction
        && change.added().stream()
            .map(Segment::content)
            .allMatch(
                output ->
                    !output.isSummary()
                        && output.indexes().stream()
                            .allMatch(
                                index ->
                                    ChangeRules.keepsSettings(state, compaction.inputs(), index)));
  }

  /** Whether a replacement takes more than it frees. The rows of patches have room of their own. */
  public boolean grows(Waiting replacement) {
    ShardSet all = collection.allShards();
    return footprint.growth(replacement, all)
        > (replacement instanceof Waiting.Swap ? 0 : footprint.storedPatchRoom(all));
  }

  private boolean keepsWakeRoom(Need need, Intake intake) {
    boolean allowed = ledgers.wakeRoom().allows(need, intake);
    if (allowed) {
      ledgers.wakeRoom().keep(need);
    }
    return allowed;
  }

  /**
   * About what the deletes take that wait behind a seal without room. They can load only with it,
   * so they count against more of their kind and against nothing else. Once merged with rows they
   * are known only by number, and taken to be as long as the new ones.
   */
  private long waitingDeletes(List<Content> fresh, ShardSet shards) {
    long each = fresh.stream().mapToLong(content -> content.lengthOf(1)).min().orElse(0);
    return collection.backlog().seals().stream()
        .flatMap(seal -> seal.segments().stream())
        .map(Segment::content)
        .filter(content -> content.shards().intersects(shards))
        .mapToLong(it -> Math.min(it.lengthOf(it.deleteCount()), each * it.deleteCount()))
        .sum();
  }

  /** A node that is down stops no write. One that a new planner has yet to hear from may be up. */
  static boolean counts(NodeState node) {
    return node.isLive() || node.presence() == NodeState.Presence.UNHEARD;
  }

  private long charge(Demand demand) {
    return demand.charge(collection.allShards());
  }

  /** Whether a write was lately refused that needed room for patched rows. */
  public boolean refusesPatches() {
    return refused.stream()
        .filter(each -> each.until() > collection.now())
        .flatMap(each -> each.demand().contents().stream())
        .anyMatch(content -> PatchedSizes.patchesIn(content) > 0);
  }

  /** The most that was lately refused. */
  public Demand demand() {
    if (refused.isEmpty()) {
      return Demand.NONE;
    }
    refused.removeIf(each -> each.until() <= collection.now());
    return refused.stream()
        .map(Refused::demand)
        .max(Comparator.comparingLong(this::charge))
        .orElse(Demand.NONE);
  }

  /**
   * Checks that the patches which wait keep their room under other index settings, by which their
   * rows would be built. For one that lacks room already, other settings may be the cure ({@code
   * PatchBeforeRebuildTest}).
   *
   * @throws TidemarkException with NO_ROOM otherwise
   */
  public void admitSettings(Map<String, IndexSettings> wanted) {
    if (unbuilt.bytesPerShard() > 0) {
      return;
    }
    KeptShards kept = KeptShards.of(collection);
    for (ReplicaState replica : collection.replicas()) {
      long more = footprint.morePatchRoom(wanted, kept.on(replica));
      long missing = more - ledgers.of(replica.node()).room(Ledger.Line.ROWS, 0);
      if (more > 0 && missing > 0 && counts(replica.node())) {
        throw new TidemarkException(
            ErrorCode.NO_ROOM,
            ("node %s may lack %d bytes to index the newest writes by these settings; try again"
                    + " once they are served and stored. If this lasts, pause the patches")
                .formatted(replica.node().id(), missing));
      }
    }
  }

  /**
   * A switch was refused, since its draft lacks room beside this collection. A draft has no moves
   * of its own, so the collection's shards move as if they had its bytes too ({@code DraftsTest}).
   */
  public void demandRoomFor(ReplicaSet draft, Footprint its) {
    long bytesPerShard = 0;
    for (Copy copy : collection.placement().serving()) {
      ShardSet shards =
          copy.shards().scaled(collection.state().spec().shards(), draft.state().spec().shards());
      long bytes = its.saved(shards);
      bytesPerShard = Math.max(bytesPerShard, Math.ceilDiv(bytes, copy.shards().size()));
      Ledger ledger = ledgers.of(collection.of(copy).node());
      if (bytes > ledger.room(Ledger.Line.ROWS, 0)) {
        ledger.refused();
      }
    }
    refused.removeIf(each -> each.keys().equals(SWITCH));
    remember(SWITCH, new Demand(List.of(), bytesPerShard), Intake.ROWS);
  }

  /** A switch still waits for its draft to load, so no move may take the room that it was made. */
  public void renewDemandOfSwitch() {
    long until = collection.now() + Ledger.DEMAND_MS;
    refused.stream()
        .filter(each -> each.keys().equals(SWITCH))
        .findFirst()
        .filter(refused::remove)
        .ifPresent(it -> refused.add(new Refused(SWITCH, it.demand(), it.intake(), until)));
  }

  /**
   * Checks that a publish or rollback can be loaded beside current, and fits once that has gone. A
   * node that is down counts too, since a switch that it cannot load would block on its return.
   *
   * @throws TidemarkException with NO_ROOM otherwise
   */
  public void admitEdition(Waiting.Seal edition) {
    refused.removeIf(each -> each.keys().equals(SWITCH));
    if (isOnDemand()) {
      requireWakeRoom(edition);
      return;
    }
    String lack = null;
    long bytesPerShard = 0;
    KeptShards kept = KeptShards.of(collection);
    for (ReplicaState replica : collection.replicas()) {
      Ledger ledger = ledgers.of(replica.node());
      ShardSet shards = kept.on(replica);
      var both = new HashSet<>(edition.objectsFor(shards));
      collection
          .state()
          .current()
          .piecesOf(shards)
          .forEach(piece -> both.addAll(piece.content().objects()));
      long own = footprint.saved(shards);
      long largest = Footprint.largest(edition.segments(), ShardSet.all(ShardSet.MAX_SHARDS));
      long growth = edition.chargeFor(shards) - own;
      long beside = both.stream().mapToLong(StoredObject::charge).sum() - own;
      long missing =
          Math.max(
              growth <= 0 ? 0 : growth - ledger.room(Ledger.Line.ROWS, largest),
              beside - ledger.room(Ledger.Line.BUDGET, 0));
      if (missing > 0 && !shards.isEmpty()) {
        ledger.refused();
        bytesPerShard = Math.max(bytesPerShard, Math.ceilDiv(beside, shards.size()));
        lack = "node %s lacks %d bytes".formatted(replica.node().id(), missing);
      }
    }
    if (lack != null) {
      remember(SWITCH, new Demand(List.of(), bytesPerShard), Intake.ROWS);
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          lack
              + " to load these rows beside the ones that they replace; compactions and moves are"
              + " making what room they can. If this lasts, add a node, or give it a larger budget");
    }
  }

  /**
   * One that cannot be loaded beside current puts its collection to sleep, and is served from
   * there.
   */
  private void requireWakeRoom(Waiting.Seal edition) {
    var need =
        new Need(
            collection.state().spec(),
            edition::chargeFor,
            Footprint.largest(edition.segments(), ShardSet.all(ShardSet.MAX_SHARDS)));
    if (need.whole() > footprint.toWake().whole() && !keepsWakeRoom(need, Intake.ROWS)) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM, CANNOT_WAKE + "; add a node, or give the nodes a larger budget");
    }
  }
}
