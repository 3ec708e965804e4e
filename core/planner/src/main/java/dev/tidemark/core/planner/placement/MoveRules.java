package dev.tidemark.core.planner.placement;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.EnumSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a move of one collection must keep to, however much it would lower the {@link Cost}. The
 * names in brackets are each rule's case in {@code MoveRulesTest}, unless they name another test.
 */
final class MoveRules {
  private final CollectionPlan collection;
  private final Cluster cluster;

  /** The most that any of its moves may take. */
  private final Room most;

  /** What a new collection may take of each node, in place of its {@link Room}. */
  private final @Nullable ToLongFunction<NodePlan> firstRoom;

  private final ToLongFunction<ShardSet> weight;

  /**
   * @param worst the most serious thing that is wrong with its own placement
   * @param onceParted whether shards weigh what they would in segments of their own
   */
  MoveRules(
      CollectionPlan collection,
      Cluster cluster,
      Cost.@Nullable Term worst,
      @Nullable ToLongFunction<NodePlan> firstRoom,
      boolean onceParted) {
    this.collection = collection;
    this.cluster = cluster;
    this.firstRoom = firstRoom;
    most = worst == Cost.Term.UNSERVED ? Room.ONLY_COPY : Room.NEEDED;
    boolean urgent =
        (worst != null && worst.room.isUrgent())
            || collection.serving().stream().anyMatch(copy -> cluster.node(copy).excess() > 0);
    boolean foresees = firstRoom != null || !(urgent || collection.spec().onDemand());
    weight = onceParted ? collection::parted : foresees ? collection::planned : collection::saved;
  }

  /**
   * Shards weigh what they are expected to grow to, unless a move is urgent. A hint that was too
   * large would otherwise leave a lost copy with nowhere to go (aHintHoldsUpNoRepair).
   */
  long weigh(ShardSet shards) {
    return weight.applyAsLong(shards);
  }

  /** Each room that a move to this node may turn out to have. */
  List<Long> rooms(NodePlan to) {
    return EnumSet.range(most, Room.OPTIONAL).stream()
        .map(room -> room(to, room))
        .distinct()
        .toList();
  }

  private long room(NodePlan node, Room room) {
    if (collection.spec().onDemand()) {
      // Others sleep to make room, but its own shards there are in no node's sum (SleepTest).
      return Room.NEEDED.on(node) + node.view().wakeRoom() - weigh(collection.heldOn(node));
    }
    if (firstRoom != null) {
      return firstRoom.applyAsLong(node);
    }
    ShardSet all = collection.spec().allShards();
    return room.on(node) - (room.sparesFeeds() ? collection.forWrites(all) : 0);
  }

  /** A first look, before it is known what the move gains. */
  boolean mayFit(Move move) {
    return fits(move, most);
  }

  private boolean fits(Move move, Room room) {
    NodePlan to = move.to();
    if (to == null) {
      return true;
    }
    ShardSet held = collection.heldOn(to);
    long toLoad = weigh(held.union(move.shards())) - weigh(held);
    long slot = room == Room.ONLY_COPY ? 0 : to.slotGrowth(collection, held.union(move.shards()));
    return toLoad == 0 || (double) toLoad + slot <= room(to, room);
  }

  boolean allow(Move.Weighed weighed) {
    Move move = weighed.move();
    Cost.Term gain = weighed.gain();
    NodePlan from = move.from();
    NodePlan to = move.to();
    if (to == null) {
      return !gain.isBalance(); // Heat would only place that copy again.
    }
    return to.canServe(collection)
        && !sharesAMachine(weighed)
        && !(gain == Cost.Term.MISSING && cluster.isKeptForCornered(to))
        && (gain.room != Room.OPTIONAL || isCalm(from, to))
        && !(from != null && (drainCannotFinish(from, gain) || splitsInVain(move, from, gain)))
        && fits(move, roomFor(from, gain));
  }

  /** Not even a full node is worth losing both copies with one machine (copiesNeverShare...). */
  private static boolean sharesAMachine(Move.Weighed move) {
    return move.change().of(Cost.Term.MACHINE) > 0;
  }

  /**
   * A move that only tidies up waits for the collection's other moves, whose room it could take
   * (PlacementTest.aStuckNodeLetsGo...), and for an outage to end (zonesAreMended...). It also
   * waits for a wake.
   */
  private boolean isCalm(@Nullable NodePlan from, NodePlan to) {
    return cluster.takesOptionalCopies(to)
        && (!collection.spec().onDemand()
            || collection.view().inSync().containsAll(collection.serving()))
        && (from == null || (!cluster.isOutage() && collection.placement().moving().isEmpty()));
  }

  /** Half a drain fills the other nodes, and frees none (AllocatorTest.aDrainThatDoesNotFit...). */
  private boolean drainCannotFinish(NodePlan from, Cost.Term gain) {
    return gain == Cost.Term.DRAINING && cluster.lackToDrain(from) > 0;
  }

  /**
   * A split costs every search a message, which only a node that is over half full is worth
   * (PlacementTest.aCopyIsNotSplit...).
   */
  private boolean splitsInVain(Move move, NodePlan from, Cost.Term gain) {
    return gain.isBalance()
        && !move.shards().equals(collection.servedOn(from))
        && 2 * from.planned() < from.budget();
  }

  /** Nobody loses a second copy for a node that may be back in a moment (secondCopiesGive...). */
  private static Room roomFor(@Nullable NodePlan from, Cost.Term gain) {
    boolean mayReturn = from != null && !from.isLive() && !from.view().lost();
    return gain.room == Room.ONLY_COPY && mayReturn ? Room.NEEDED : gain.room;
  }

  /**
   * A node loads only a few copies at once (PlacementTest.aNodeLoadsOnly...). That holds up no move
   * with nothing to load, and no shard that has no node at all.
   */
  boolean awaitsItsTurn(Move.Weighed weighed) {
    Move move = weighed.move();
    NodePlan to = move.to();
    boolean homeless = move.from() == null && weighed.gain() == Cost.Term.UNSERVED;
    return to != null && to.isSaturated() && firstRoom == null && !move.goesBack() && !homeless;
  }

  /**
   * The shards that a node may give up although they were asked for. That is only when nothing else
   * has helped (PlacementTest.secondCopiesGiveWay..., aSecondCopyWithoutRoom...), and never for one
   * that no other node can serve yet (aCorneredNodeKeeps...).
   */
  ShardSet lastResort(NodePlan from) {
    if (!from.view().cornered() && !collection.isCrampedOn(from)) {
      return ShardSet.EMPTY;
    }
    List<Copy> others =
        collection.serving().stream()
            .filter(copy -> !copy.node().equals(from.id()) && cluster.node(copy).isLive())
            .toList();
    List<Copy> inSync = others.stream().filter(collection.view().inSync()::contains).toList();
    ShardSet onlyHere =
        CollectionPlan.shardsOn(from, collection.view().active()).minus(Copy.shardsOf(inSync));
    return collection.servedOn(from).intersection(Copy.shardsOf(others)).minus(onlyHere);
  }
}
