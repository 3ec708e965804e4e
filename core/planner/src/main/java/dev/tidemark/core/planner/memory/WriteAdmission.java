package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Share;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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

  /** A write or a switch that found no room. */
  private record Refused(List<String> keys, Demand demand, Intake intake, long until) {}

  private final ReplicaSet collection;
  private final Footprint footprint;
  private final UnbuiltPatches unbuilt;
  private final Ledgers ledgers;
  private final RoomCheck room;
  private final Deque<Refused> refused = new ArrayDeque<>(0);

  public WriteAdmission(ReplicaSet collection, Reservations reservations, Ledgers ledgers) {
    this.collection = collection;
    this.footprint = reservations.footprint();
    this.unbuilt = reservations.unbuiltPatches();
    this.ledgers = ledgers;
    this.room = new RoomCheck(collection, footprint, ledgers);
  }

  /**
   * Charges a new seal to its nodes.
   *
   * @param keys those of the writes that it holds
   * @throws TidemarkException with NO_ROOM if one of them lacks the room
   */
  public void admit(List<String> keys, List<Content> contents, Intake intake) {
    requireRoom(keys, contents, intake);
    room.keepWakeRoom(growthBy(contents, intake));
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
    List<RoomCheck.Lack> lacks = room.lacks(growthBy(contents, intake));
    if (!lacks.isEmpty()) {
      onNodes(lacks).forEach(lack -> lack.ledger().refused(lack.bytes(), intake));
      if (isOnDemand() && intake != Intake.ROWS) {
        // While it is awake, only this has it compact the little waste that deletes have made.
        collection.replicas().forEach(replica -> ledgers.of(replica.node()).refusedDeletes());
      }
      remember(keys, demandOf(contents), intake);
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          lacks.getLast().describe()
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
    if (intake.mayStay() && isFullOfRevisions()) {
      return more + RememberedDeletes.ADVICE;
    }
    return more
        + switch (intake) {
          case ROWS -> "delete rows, or write smaller batches";
          case TOMBSTONES -> "or first delete rows that exist, in batches of their own";
          case REVISED_DELETES, DELETES -> "or delete in smaller batches";
        };
  }

  private boolean isFullOfRevisions() {
    return collection.replicas().stream()
        .map(replica -> ledgers.of(replica.node()))
        .anyMatch(ledger -> ledger.isInDemand() && ledger.rememberedDeletes().isPresent());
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
    return describe(room.lacks(growthBy(contents, intake)));
  }

  /** The ledgers of all those nodes. */
  public List<Ledger> lacking(List<Content> contents, Intake intake) {
    return onNodes(room.lacks(growthBy(contents, intake))).stream()
        .map(RoomCheck.OnNode::ledger)
        .toList();
  }

  private static @Nullable String describe(List<RoomCheck.Lack> lacks) {
    return lacks.isEmpty() ? null : lacks.getLast().describe();
  }

  private static List<RoomCheck.OnNode> onNodes(List<RoomCheck.Lack> lacks) {
    return lacks.stream()
        .filter(RoomCheck.OnNode.class::isInstance)
        .map(RoomCheck.OnNode.class::cast)
        .toList();
  }

  private Growth growthBy(List<Content> contents, Intake intake) {
    boolean rows = intake == Intake.ROWS;
    return new Growth.Write(
        intake,
        shards ->
            rows
                ? footprint.withPatchRoom(contents, shards)
                : Footprint.charge(contents, footprint.inNewestSpec(shards)),
        shards -> footprint.largestCharge(contents, shards),
        shards -> rows ? 0 : waitingDeletes(contents, footprint.inNewestSpec(shards)));
  }

  private boolean isOnDemand() {
    return collection.state().spec().onDemand();
  }

  /** Says why a record does not fit, or else keeps the room to wake after it. */
  private @Nullable String tryAdmit(Growth growth) {
    String lack = describe(room.lacks(growth));
    if (lack == null) {
      room.keepWakeRoom(growth);
    }
    return lack;
  }

  /**
   * Says why the output of a merge of waiting seals does not fit, or null if it does. A merge keeps
   * a row with its patches as text, which made vectors ten times their size, and saved writes could
   * then never load ({@code RoomCheckTest}).
   */
  public @Nullable String tryAdmitMerge(List<Content> inputs, List<Content> outputs) {
    return tryAdmit(footprint.ofMerge(inputs, outputs));
  }

  /** Keeps the room to wake with one more tail entry, if it needs any. False if there is none. */
  public boolean keepsWakeRoomFor(TailEntry entry, Intake intake) {
    return !isOnDemand()
        || tryAdmit(
                new Growth.Write(
                    intake, shards -> footprint.addedToWake(entry, shards), _ -> 0, _ -> 0))
            == null;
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
    WakeRoom wakeRoom = ledgers.wakeRoom();
    if (wakeRoom.allows(after, Intake.TOMBSTONES)) {
      wakeRoom.keep(after);
      return true;
    }
    return isOwnSplit(replacement) && wakeRoom.keepsLastCopy(before, after);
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

  /**
   * Whether a replacement takes more than it frees. The rows of patches have room of their own, and
   * a flush only adds what a compaction frees again.
   */
  public boolean grows(Waiting replacement) {
    ShardSet all = collection.allShards();
    return !replacement.flushesTail()
        && footprint.growth(replacement, all)
            > (replacement instanceof Waiting.Swap ? 0 : footprint.storedPatchRoom(all));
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

  /** Whether a node is up. One that a new planner has yet to hear from may be. */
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
    String lack =
        tryAdmit(new Growth.Rewrite(shards -> footprint.morePatchRoom(wanted, shards), _ -> 0));
    if (lack != null) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          ("the nodes may lack room to index the newest writes by these settings (%s); try again"
                  + " once they are served and stored. If this lasts, pause the patches")
              .formatted(lack));
    }
  }

  /**
   * Checks that the collection's segments can be rewritten with the fields of {@code wanted}.
   *
   * @throws TidemarkException with NO_ROOM otherwise
   */
  public void admitFields(CollectionSpec wanted) {
    CollectionSpec has = collection.state().spec();
    String lack =
        tryAdmit(
            new Growth.Rewrite(
                shards ->
                    footprint.missingIndexRoom(wanted, shards)
                        - footprint.missingIndexRoom(has, shards),
                _ -> 0));
    if (lack != null) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "the nodes lack room for this field's indexes (%s); add a node, give the nodes a larger memory budget, or delete rows"
              .formatted(lack));
    }
  }

  /**
   * Checks that the collection can be served with other synonyms.
   *
   * @throws TidemarkException with NO_ROOM otherwise
   */
  public void admitSynonyms(List<List<String>> groups) {
    if (tryAdmit(new Growth.Synonyms(groups)) != null) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "the nodes lack room for these synonyms, which take %d bytes; shorten them, add a node, or give the nodes a larger memory budget"
              .formatted(HeldSynonyms.weigh(groups)));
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
   * Checks that a publish or rollback can be loaded beside current, and fits once that has gone. An
   * on-demand collection need only be able to wake with it.
   *
   * @param draft the draft that has these rows, if one does
   * @throws TidemarkException with NO_ROOM otherwise
   */
  public void admitEdition(SavedRows rows, @Nullable ReplicaSet draft) {
    refused.removeIf(each -> each.keys().equals(SWITCH));
    Growth growth = footprint.ofEdition(rows, draft);
    List<RoomCheck.Lack> lacks = room.lacks(growth);
    if (lacks.isEmpty()) {
      room.keepWakeRoom(growth);
      return;
    }
    long bytesPerShard = 0;
    for (RoomCheck.OnNode lack : onNodes(lacks)) {
      lack.ledger().refused();
      bytesPerShard = Math.max(bytesPerShard, Math.ceilDiv(lack.bytes(), lack.shards().size()));
    }
    if (bytesPerShard > 0) {
      remember(SWITCH, new Demand(List.of(), bytesPerShard), Intake.ROWS);
    }
    throw new TidemarkException(
        ErrorCode.NO_ROOM,
        lacks.getLast().describe()
            + "; they load beside the ones that they replace, and compactions and moves are making"
            + " what room they can. If this lasts, add a node, or give the nodes a larger budget");
  }
}
