package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which placed copies are active: those that hold current, next and all that is staged. An
 * optional one is evicted here, whole, when its node has nothing to spare.
 */
public final class ReplicaAdmission {
  private final ReplicaSet collection;
  private final Reservations reservations;
  private final Accounts accounts;
  private final Ledgers ledgers;

  /** The copies on live nodes that wait for room. */
  private Map<Copy, Shortage> waiting = Map.of();

  /** What a node had built from the edits of some segments. */
  private record Built(Set<Long> segments, long bytes) {}

  /**
   * What each node had built when its copy of a draft was last evicted. A copy that fitted only
   * without those rows was loaded and evicted for ever ({@code EvictedPatchesTest}).
   */
  private final Map<NodeState, Built> evicted = new HashMap<>();

  private long newlyEvicted;

  public ReplicaAdmission(
      ReplicaSet collection, Reservations reservations, Accounts accounts, Ledgers ledgers) {
    this.collection = collection;
    this.reservations = reservations;
    this.accounts = accounts;
    this.ledgers = ledgers;
  }

  /**
   * Makes each placed copy active if its node is live and has the room.
   *
   * @param giveWay gives up next and all that is staged, since serving current comes first
   * @return false if a shard's only copy waits for room, before which nothing may be reserved
   */
  public boolean admit(Runnable giveWay) {
    boolean anyInactive = false;
    for (ReplicaState replica : collection.replicas()) {
      for (Copy copy : replica.active()) {
        if (!replica.follows(copy)) {
          replica.setActive(replica.active().stream().filter(replica::follows).toList());
        }
      }
      if (isInTheWay(replica)) {
        rememberPatched(replica);
        replica.setActive(List.of());
      }
      anyInactive |= replica.hasInactiveCopy();
    }
    Map<Copy, Shortage> before = waiting;
    waiting = Map.of();
    boolean clear = true;
    boolean booked = false;
    for (Copy copy : anyInactive ? collection.placement().following() : List.<Copy>of()) {
      ReplicaState replica = collection.of(copy);
      if (replica.node().isLive() && !replica.active().contains(copy)) {
        if (!booked) {
          accounts.book();
          booked = true;
        }
        clear &= admit(replica, copy, giveWay, before.get(copy));
      }
    }
    return clear;
  }

  private void rememberPatched(ReplicaState replica) {
    long patched = Math.max(unbuiltOfDraft(replica), Footprint.patched(replica));
    if (collection.isDraft() && patched > 0) {
      evicted.put(replica.node(), new Built(segmentsWithEdits(), patched));
      newlyEvicted = Math.max(newlyEvicted, patched);
    }
  }

  /**
   * The patched rows for which a node has found no room, if it cannot open a draft's current.
   * Patches become current there without a node, so {@link UnbuiltPatches} never sees them.
   */
  private long unbuiltOfDraft(ReplicaState replica) {
    if (!collection.isDraft()
        || replica.active().stream()
            .allMatch(copy -> replica.canServe(collection.state().current(), copy))) {
      return 0;
    }
    return replica.troubles().stream().mapToLong(ReplicaReport.Trouble::patchBytes).max().orElse(0);
  }

  /** A copy for heat stays while no other copy of its shards is in sync, as searches need it. */
  private boolean isInTheWay(ReplicaState replica) {
    if (unbuiltOfDraft(replica) > 0) {
      return true;
    }
    if (replica.share().optional() == 0 || ledgers.of(replica.node()).spare() >= 0) {
      return false;
    }
    collection.wakeAtNextTick();
    return collection.isDraft() || KeptShards.isDispensable(replica, List.of());
  }

  private boolean admit(
      ReplicaState replica, Copy copy, Runnable giveWay, @Nullable Shortage before) {
    Ledger ledger = ledgers.of(replica.node());
    boolean needed = collection.missingFrom(collection.active()).intersects(copy.shards());
    boolean only = needed && !collection.isDraft();
    Claim claim = only ? claimOfOnlyCopy(replica, copy, giveWay) : claimOfOtherCopy(replica, copy);
    // What its collection holds in passing will go by itself. Moving the copy for that would only
    // make it start again elsewhere, for ever (ReservationsTest).
    long lack = ledger.lack(claim.withLoad(0), replica);
    boolean lasting = lack > 0;
    if (!lasting) {
      long toBuild = reservations.footprint().toBuild(copy.shards()) - Footprint.patched(replica);
      claim = claim.withLoad(loadOf(replica, copy) + Math.max(0, toBuild));
    }
    long bytes = lasting ? lack : ledger.delay(claim, 0);
    if (bytes > 0) {
      long since =
          before != null && before.lasting() == lasting ? before.since() : collection.now();
      Shortage.Subject subject = only ? Shortage.Subject.ONLY_COPY : Shortage.Subject.COPY;
      var shortage =
          new Shortage(replica, copy.shards().first(), subject, claim, bytes, lasting, since);
      ledger.await(shortage);
      waiting = new HashMap<>(waiting);
      waiting.put(copy, shortage);
      collection.wakeAtNextTick();
      return !needed;
    }
    replica.setActive(Stream.concat(replica.active().stream(), Stream.of(copy)).toList());
    replica.hold(copy);
    reservations.staged().forEach(change -> replica.held().stage(change, replica.activeShards()));
    accounts.book(List.of(replica));
    return true;
  }

  /** Nothing newer can be promoted without this copy, so that would hold its room for good. */
  private Claim claimOfOnlyCopy(ReplicaState replica, Copy copy, Runnable giveWay) {
    Ledger ledger = ledgers.of(replica.node());
    Claim claim = claim(replica, copy, lineOf(replica, copy)).withLoad(loadOf(replica, copy));
    if (ledger.lack(claim, replica) == 0 && ledger.delay(claim, 0) == 0) {
      return claim;
    }
    giveWay.run();
    Ledger.Line line = lineOf(replica, copy);
    return claim(replica, copy, line == Ledger.Line.BUDGET ? line : lastLineOf(copy, ledger));
  }

  /**
   * A copy with a large tail leaves the slot to its flushes. Until it fits, those go on without it
   * ({@code FlushRoomTest}).
   */
  private Ledger.Line lastLineOf(Copy copy, Ledger ledger) {
    Ledger.Line line = ledger.lineOfOnlyCopy();
    boolean shrinks =
        collection.servedTail().hasServed()
            && reservations.footprint().tail().of(copy.shards()) > ledger.step();
    return shrinks && line == Ledger.Line.BUDGET ? Ledger.Line.DELETES : line;
  }

  private Claim claimOfOtherCopy(ReplicaState replica, Copy copy) {
    Claim claim = claim(replica, copy, lineOf(replica, copy));
    return KeptShards.of(collection).isOptional(replica) ? claim.asOptional() : claim;
  }

  /**
   * A copy that is not in service yet leaves the slot alone. Its node could otherwise load no
   * compaction, not even the one that would give the room back.
   */
  private Ledger.Line lineOf(ReplicaState replica, Copy copy) {
    boolean inService = replica.canServe(collection.state().current(), copy);
    return inService ? Ledger.Line.BUDGET : Ledger.Line.DELETES;
  }

  /** It has no load, which takes a pass over all segments and so waits until the rest fits. */
  private Claim claim(ReplicaState replica, Copy copy, Ledger.Line line) {
    ShardSet shards = replica.activeShards().union(copy.shards());
    Footprint footprint = reservations.footprint();
    long growth =
        footprint.steady(shards, reservations.reservedSeals(), reservations.reservedReplacements())
            + Math.max(footprint.patched(replica, shards), patchedBefore(replica))
            - replica.share().steady();
    boolean keptAndResident =
        line == Ledger.Line.BUDGET
            && !collection.isDraft()
            && replica.askedShards().intersects(copy.shards())
            && loadOf(replica, copy) == 0;
    long largest = footprint.ofNewest(shards).largestSegment();
    return new Claim(Claim.Kind.KEPT, line, 0, keptAndResident ? 0 : growth, largest, false);
  }

  /** It counts until one of those segments is compacted. */
  private long patchedBefore(ReplicaState replica) {
    Built built =
        evicted.computeIfPresent(
            replica.node(),
            (_, its) ->
                !its.segments().isEmpty() && segmentsWithEdits().containsAll(its.segments())
                    ? its
                    : null);
    return built == null ? 0 : built.bytes();
  }

  private Set<Long> segmentsWithEdits() {
    CollectionState state = collection.state();
    return Stream.concat(
            state.current().pieces().stream().map(Piece::segment),
            state.waiting().stream()
                .filter(Waiting.Seal.class::isInstance)
                .flatMap(seal -> seal.added().stream()))
        .filter(segment -> segment.content().editCount() > 0)
        .map(Segment::id)
        .collect(Collectors.toSet());
  }

  private long loadOf(ReplicaState replica, Copy copy) {
    CollectionState state = collection.state();
    ShardSet shards = replica.activeShards().union(copy.shards());
    var objects = new HashSet<StoredObject>();
    for (Version version : List.of(state.current(), state.newest())) {
      // After a failover every node has its slices already.
      ShardSet its = state.shardsIn(version, shards);
      if (replica.held().find(version, its) == null) {
        version.piecesOf(its).forEach(piece -> objects.addAll(piece.content().objects()));
      }
    }
    reservations.staged().forEach(change -> objects.addAll(change.objectsFor(shards)));
    return replica.held().bytesToAdd(objects);
  }

  /** The most bytes of patched rows that a copy was evicted with since this was last asked. */
  public long takeEvictedPatchBytes() {
    long bytes = newlyEvicted;
    newlyEvicted = 0;
    return bytes;
  }

  /** Whether a copy waits for room. */
  public boolean awaitsRoom() {
    return !waiting.isEmpty();
  }

  /** What a placed copy on a live node lacks to become active, if it is not. */
  public @Nullable Shortage shortageOf(Copy copy) {
    return waiting.get(copy);
  }

  public void checkInvariants() {
    for (Copy copy : collection.active()) {
      Invariant.check(collection.of(copy).node().isLive(), "an active copy's node is live");
      Invariant.check(
          collection.placement().following().contains(copy), "an active copy is placed");
    }
  }
}
