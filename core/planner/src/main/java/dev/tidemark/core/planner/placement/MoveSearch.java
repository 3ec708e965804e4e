package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one collection's best move. A move adds shards to a node, drops them from one, or both.
 * There are three stages:
 *
 * <ol>
 *   <li>For each pair of nodes, a few runs of shards are candidates ({@link #runs}).
 *   <li>Each is priced by what it changes in the {@link Cost}, which it must lower ({@link
 *       #price}).
 *   <li>Of those that {@link MoveRules} allows, the first in {@link Move.Weighed#BEST_FIRST} wins.
 * </ol>
 */
final class MoveSearch {
  /** Of the gap between two nodes, a move takes a little under the half that would close it. */
  private static final double SHARE_OF_GAP = 0.4;

  private final CollectionPlan collection;
  private final Layout layout;
  private final Cluster cluster;
  private final MoveRules rules;
  private final Coverage coverage;
  private final Cost before;

  private Move.@Nullable Weighed best;
  private boolean waits;
  private boolean allowsParted;
  private long effort;

  /** {@code firstRoom} is null unless the collection is new: see {@link MoveRules}. */
  MoveSearch(
      CollectionPlan collection,
      Layout layout,
      Cluster cluster,
      @Nullable ToLongFunction<NodePlan> firstRoom) {
    this(collection, layout, cluster, firstRoom, false);
  }

  /** Finds the move that would be best if its shards had segments of their own. */
  static MoveSearch onceParted(CollectionPlan collection, Layout layout, Cluster cluster) {
    return new MoveSearch(collection, layout, cluster, null, true);
  }

  private MoveSearch(
      CollectionPlan collection,
      Layout layout,
      Cluster cluster,
      @Nullable ToLongFunction<NodePlan> firstRoom,
      boolean onceParted) {
    this.collection = collection;
    this.layout = layout;
    this.cluster = cluster;
    coverage = Coverage.of(collection.serving());
    before = layout.cost(collection.serving());
    rules = new MoveRules(collection, cluster, before.worst(), firstRoom, onceParted);
  }

  Optional<Move.Weighed> best() {
    return Optional.ofNullable(best);
  }

  /** The work so far: each move that was tried, times the copies that it was weighed against. */
  long effort() {
    return effort;
  }

  /** Whether a move is waiting for its turn. */
  boolean waits() {
    return waits;
  }

  /**
   * Whether it found a move for shards that are {@linkplain CollectionPlan#toPart being parted}.
   */
  boolean allowsParted() {
    return allowsParted;
  }

  /** The most serious thing that is wrong with the collection's own placement, if anything is. */
  Cost.@Nullable Term worst() {
    return before.worst();
  }

  /** Tries new copies of the shards that have the fewest. */
  void tryAdding(List<NodePlan> targets) {
    if (before.of(Cost.Term.MISSING) > 0) {
      ShardSet all = collection.spec().allShards();
      ShardSet lacking = all.minus(coverage.atLeast(coverage.fewest(all) + 1));
      targets.forEach(to -> tryRuns(null, to, lacking));
    }
  }

  /** Tries to take shards from a node: to another, or for good. */
  void tryRelieving(NodePlan from, List<NodePlan> targets) {
    ShardSet served = collection.servedOn(from);
    tryRuns(from, null, served.intersection(coverage.atLeast(collection.copies() + 1)));
    targets.stream().filter(to -> !to.equals(from)).forEach(to -> tryRuns(from, to, served));
    tryRuns(from, null, rules.lastResort(from));
  }

  private void tryRuns(@Nullable NodePlan from, @Nullable NodePlan to, ShardSet offered) {
    ShardSet shards = to == null ? offered : offered.minus(collection.servedOn(to));
    if (!shards.isEmpty()) {
      Set<ShardSet> runs = runs(from, to, shards);
      effort += (long) runs.size() * (1 + collection.serving().size());
      runs.forEach(run -> tryMove(new Move(collection, from, to, run)));
    }
  }

  /**
   * All of the shards; those that the target still holds, which go back for free; those that each
   * other copy has or lacks, since that decides where a shard may go; and of each of these, from
   * either end, as many as come to one of the {@link #sizes}.
   */
  private Set<ShardSet> runs(@Nullable NodePlan from, @Nullable NodePlan to, ShardSet shards) {
    var runs = new LinkedHashSet<>(List.of(shards));
    if (to != null) {
      runs.add(shards.intersection(collection.heldOn(to)));
      for (Copy other : collection.asked()) {
        runs.add(shards.minus(other.shards()));
        runs.add(shards.intersection(other.shards()));
      }
    }
    runs.remove(ShardSet.EMPTY);
    List<Long> sizes = sizes(from, to);
    for (ShardSet run : List.copyOf(runs)) {
      for (long bytes : sizes) {
        if (run.size() > 1 && bytes > 0 && bytes < rules.weigh(run)) {
          runs.add(CollectionPlan.longestRun(run, bytes, false, rules::weigh));
          runs.add(CollectionPlan.longestRun(run, bytes, true, rules::weigh));
        }
      }
    }
    collection.toPart().stream().filter(shards::containsAll).forEach(runs::add);
    return runs;
  }

  /** What fits the target, what the source must lose, and what would about even the two out. */
  private List<Long> sizes(@Nullable NodePlan from, @Nullable NodePlan to) {
    var sizes = new ArrayList<Long>(to == null ? List.of() : rules.rooms(to));
    if (from != null) {
      ShardSet served = collection.servedOn(from);
      LongStream.of(from.excess(), from.inHeadroom())
          .filter(past -> past > 0)
          .forEach(past -> sizes.add(past + rules.weigh(served) / served.size()));
    }
    if (from != null && to != null) {
      double apart = from.fill() - to.fill();
      sizes.add((long) (SHARE_OF_GAP * apart * Math.min(from.capacity(), to.capacity())));
    }
    return sizes;
  }

  private void tryMove(Move plain) {
    if (!rules.mayFit(plain)) {
      return; // On full nodes most runs do not, and a price is dear to work out.
    }
    Cost change = price(plain);
    Cost.Term gain = change.worst();
    if (gain == null || change.of(gain) >= 0) {
      return;
    }
    var move = new Move.Weighed(plain, change, reluctance(plain));
    if (!rules.allow(move)) {
      return;
    }
    allowsParted |= collection.toPart().contains(plain.shards());
    if (rules.awaitsItsTurn(move)) {
      waits = true;
    } else if (best == null || Move.Weighed.BEST_FIRST.compare(move, best) < 0) {
      best = move;
    }
  }

  /** What a move changes in the collection's own terms, and in those of its nodes. */
  private Cost price(Move move) {
    List<Copy> serving = collection.placement().assign(move.assignments()).serving();
    Cost change = layout.cost(serving).minus(before);
    NodePlan from = move.from();
    NodePlan to = move.to();
    // A node that is down gains nothing, and a copy for heat was never counted.
    if (from != null && from.isLive() && !collection.askedOn(from).isEmpty()) {
      addNode(change, from, collection.servedOn(from).minus(move.shards()));
    }
    // Two moves may each wait for the room that the other's old copy holds. They end by going back,
    // however full that node is (PlacementTest.aMoveWhoseRoomHasGone...).
    if (to != null && !(from != null && collection.isCrampedOn(from) && move.goesBack())) {
      addNode(change, to, collection.servedOn(to).union(move.shards()));
    }
    // Where nothing else has a price, the smallest node would always be the cheapest.
    long budget =
        rules.weigh(collection.spec().allShards()) == 0
            ? 1
            : Objects.requireNonNull(to == null ? from : to).budget();
    int parts = serving.size() - collection.serving().size();
    change.add(Cost.Term.IMBALANCE, Cost.PRICE_OF_A_PART * budget * parts);
    return change;
  }

  private void addNode(Cost change, NodePlan node, ShardSet after) {
    if (collection.spec().onDemand()) {
      return; // No node keeps its bytes.
    }
    ShardSet served = collection.servedOn(node);
    change.addNode(
        node,
        rules.weigh(after) - rules.weigh(served),
        collection.forWrites(after) - collection.forWrites(served),
        node.slotGrowth(collection, after));
  }

  private Move.Reluctance reluctance(Move move) {
    NodePlan from = move.from();
    NodePlan to = move.to();
    if (to != null && cluster.hasFailed(to)) {
      return Move.Reluctance.USES_A_FAILED_NODE;
    } else if (from == null || !from.isLive()) {
      return Move.Reluctance.NONE;
    } else if (to != null) {
      return Move.Reluctance.MOVES_A_LIVE_COPY;
    } else if (!collection.inSyncOn(from).containsAll(move.shards())) {
      return Move.Reluctance.NONE;
    }
    return collection.askedOn(from).intersects(move.shards())
        ? Move.Reluctance.DROPS_AN_ASKED_COPY
        : Move.Reluctance.DROPS_AN_EXTRA_COPY;
  }
}
