package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.memory.Demand;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The adviser's picture of one collection, with the moves that it has just proposed. */
final class CollectionPlan {
  private final WriteRoom writeRoom = new WriteRoom();
  private final Map<ShardSet, Long> saved = new HashMap<>();
  private final Map<ShardSet, Long> largest = new HashMap<>();
  private Briefing.CollectionView view;
  private Placement placement;
  private List<Copy> asked = List.of();
  private Demand demand = Demand.NONE;
  private final List<ShardSet> toPart = new ArrayList<>(0);

  CollectionPlan(Briefing.CollectionView view) {
    this.view = view;
    placement = view.state().placement();
  }

  void update(Briefing.CollectionView newer) {
    view = newer;
    saved.clear();
    largest.clear();
    demand = Demand.NONE;
    place(newer.state().placement());
  }

  void place(Placement newer) {
    if (!newer.serving().equals(placement.serving())) {
      partNothing();
    }
    placement = newer;
    asked = placement.asked(copies());
  }

  /** Has the write that it was refused weigh as if it had been saved. */
  void countDemand() {
    demand = view.demand();
  }

  /**
   * Asks compaction to give these shards their own segments. Those asked for earlier keep theirs,
   * or two runs that each turn out too large to move would be cut off and joined again in turns.
   */
  void part(ShardSet shards) {
    toPart.add(shards);
  }

  void partNothing() {
    toPart.clear();
  }

  List<ShardSet> toPart() {
    return List.copyOf(toPart);
  }

  Briefing.CollectionView view() {
    return view;
  }

  CollectionSpec spec() {
    return view.state().spec();
  }

  String name() {
    return spec().name();
  }

  /** How many copies were asked for. */
  int copies() {
    return spec().copies();
  }

  Placement placement() {
    return placement;
  }

  List<Copy> serving() {
    return placement.serving();
  }

  /** The copies that were asked for. */
  List<Copy> asked() {
    return asked;
  }

  /** The fewest serving copies that any shard has. */
  int placedCopies() {
    return Coverage.of(serving()).fewest(spec().allShards());
  }

  boolean isWhole(Copy copy) {
    return copy.shards().size() == spec().shards();
  }

  ShardSet servedOn(NodePlan node) {
    return placement.servedBy(node.id());
  }

  ShardSet inSyncOn(NodePlan node) {
    return shardsOn(node, view.inSync());
  }

  /** The shards that serving copies on other nodes have in sync. */
  ShardSet inSyncBeside(NodePlan node) {
    return Copy.shardsOf(
        view.inSync().stream()
            .filter(copy -> !copy.node().equals(node.id()) && serving().contains(copy))
            .toList());
  }

  /** Whether its copy there has long lacked room. */
  boolean isCrampedOn(NodePlan node) {
    return troubleOf(new Copy(node.id(), servedOn(node))) == Briefing.Trouble.CRAMPED;
  }

  ShardSet askedOn(NodePlan node) {
    return shardsOn(node, asked);
  }

  /**
   * The shards that cost a node nothing more. A moving copy that never found room is not among
   * them, or shards would go back and forth between two nodes for free.
   */
  ShardSet heldOn(NodePlan node) {
    return servedOn(node)
        .union(shardsOn(node, view.active()).intersection(shardsOn(node, placement.moving())));
  }

  static ShardSet shardsOn(NodePlan node, List<Copy> copies) {
    ShardSet shards = ShardSet.EMPTY;
    for (Copy copy : copies) {
      shards = copy.node().equals(node.id()) ? shards.union(copy.shards()) : shards;
    }
    return shards;
  }

  Briefing.@Nullable Trouble troubleOf(Copy copy) {
    return view.troubles().get(copy);
  }

  /** What some shards come to with every saved seal, and with a refused one that counts. */
  long saved(ShardSet shards) {
    return shards.isEmpty()
        ? 0
        : saved.computeIfAbsent(shards, _ -> Footprint.saved(view.state(), shards))
            + uncharged(shards);
  }

  /** About what that would be if no segment had both these shards and others. */
  long parted(ShardSet shards) {
    long bytes = saved(shards);
    for (Piece piece : view.state().current().pieces()) {
      ShardSet its = piece.shards();
      if (its.intersects(shards)) {
        bytes -= piece.content().charge() * its.minus(shards).size() / its.size();
      }
    }
    return Math.max(0, bytes);
  }

  /**
   * The slot that some shards need on a node, which is the usual one unless a segment is larger.
   */
  long slotOf(ShardSet shards, NodePlan node) {
    long step = node.view().step();
    return shards.isEmpty() || spec().onDemand() || largestOf(spec().allShards()) <= step
        ? step
        : Math.max(step, largestOf(shards));
  }

  private long largestOf(ShardSet shards) {
    return largest.computeIfAbsent(shards, _ -> Footprint.largestSegment(view.state(), shards));
  }

  /** Takes in what its small writes have added since the last call. {@code step} is its nodes'. */
  void wrote(long bytes, long step, long nowMs) {
    ShardSet all = spec().allShards();
    long parts = Math.max(1, asked.size() / copies());
    writeRoom.follow(bytes, saved(all) - uncharged(all), parts * step, nowMs);
  }

  boolean isFed() {
    return writeRoom.bytes() > 0;
  }

  /** The {@link WriteRoom} of some shards. */
  long forWrites(ShardSet shards) {
    return writeRoom.bytes() * shards.size() / spec().shards();
  }

  /** What its serving copy adds to a node's {@linkplain NodePlan#load load}. */
  long loadOn(NodePlan node) {
    ShardSet served = servedOn(node);
    return planned(served) + forWrites(served);
  }

  /** The part of {@link #saved} which is in no ledger. */
  private long uncharged(ShardSet shards) {
    return demand.charge(shards) + view.unbuiltPerShard() * shards.size();
  }

  /** That, or what they are expected to grow to. */
  long planned(ShardSet shards) {
    return Math.max(saved(shards), view.expectedBytes() * shards.size() / spec().shards());
  }

  /** Whether it has next to nothing, and nothing says how large it will be. */
  boolean isEmpty() {
    return planned(spec().allShards()) < NodePlan.EMPTY_BYTES;
  }

  /** What it puts on a node. */
  NodePlan.Booking bookingOn(NodePlan node) {
    ShardSet served = servedOn(node);
    ShardSet held = heldOn(node);
    int incoming = served.isEmpty() || inSyncOn(node).containsAll(served) ? 0 : 1;
    if (!served.isEmpty() && askedOn(node).isEmpty()) {
      return new NodePlan.Booking(0, 0, 0, 0, 0, saved(held) + forWrites(held), incoming, 0);
    } else if (spec().onDemand()) {
      // A stream of wakes must not use up the budget of moves.
      return new NodePlan.Booking(0, 0, 0, 0, 0, 0, view.inSync().isEmpty() ? 0 : incoming, 0);
    }
    return new NodePlan.Booking(
        saved(held),
        uncharged(held),
        saved(held) - saved(served),
        planned(served) - saved(served),
        forWrites(served),
        0,
        incoming,
        isEmpty() ? 1 : 0);
  }

  /**
   * The longest start or end of {@code shards} that is at most so large, or its one outer shard.
   */
  static ShardSet longestRun(
      ShardSet shards, long bytes, boolean fromEnd, ToLongFunction<ShardSet> weigh) {
    int[] all = shards.stream().toArray();
    IntFunction<ShardSet> run =
        count ->
            shards.intersection(
                fromEnd
                    ? ShardSet.range(all[all.length - count], ShardSet.MAX_SHARDS)
                    : ShardSet.range(0, all[count - 1] + 1));
    int fits = 1;
    for (int tooMany = all.length + 1; tooMany - fits > 1; ) {
      int middle = (fits + tooMany) / 2;
      if (weigh.applyAsLong(run.apply(middle)) <= bytes) {
        fits = middle;
      } else {
        tooMany = middle;
      }
    }
    return run.apply(fits);
  }
}
