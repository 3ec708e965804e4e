package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.Coverage;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds one collection's best move: of those that keep the hard constraints, the cheapest. */
final class MoveSearch {
  /** A new collection's copy is split so that no node gives it over this part of its budget. */
  private static final int FIRST_SHARE = 3;

  /** Of the gap between two nodes, a move takes a little under the half that would close it. */
  private static final double SHARE_OF_GAP = 0.4;

  /** Which constraints apply beyond those that always do. */
  enum Mode {
    RUNNING,
    /** A new collection is spread for its expected size, all at once. */
    NEW,
    /** It is too large for that, and takes what room there is. */
    NEW_LARGE,
    /** That size was only a hint, and an empty copy fits anywhere. */
    NEW_ANYWHERE
  }

  private final CollectionPlan collection;
  private final Layout layout;
  private final Cluster cluster;
  private final Mode mode;
  private final Coverage coverage;
  private final Cost before;

  /**
   * Whether shards weigh what they are expected to. A move that is needed goes by what there is.
   */
  private final boolean foresees;

  private Move.@Nullable Weighed best;

  /** The best move that only the budget of moves rules out. */
  private Move.@Nullable Weighed deferred;

  private long effort;

  MoveSearch(CollectionPlan collection, Layout layout, Cluster cluster, Mode mode) {
    this.collection = collection;
    this.layout = layout;
    this.cluster = cluster;
    this.mode = mode;
    coverage = Coverage.of(collection.serving());
    before = layout.cost(collection.serving());
    Cost.Term worst = before.worst();
    foresees =
        mode != Mode.RUNNING
            || ((worst == null || worst.urgency != Cost.Urgency.NEEDED)
                && collection.serving().stream()
                    .allMatch(copy -> cluster.node(copy).excess() <= 0));
  }

  /** A zone that has room and is loading as much as it may is waited for. */
  Optional<Move.Weighed> best() {
    boolean waits =
        best != null
            && deferred != null
            && deferred.gain().compareTo(best.gain()) <= 0
            && Cost.compareHarm(deferred.change(), best.change()) < 0;
    return waits ? Optional.empty() : Optional.ofNullable(best);
  }

  /** The work so far: each move that was tried, times the copies that it was weighed against. */
  long effort() {
    return effort;
  }

  /** Whether a move is waiting for its turn. */
  boolean waits() {
    return deferred != null;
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

  /** Tries to take shards from a node: to another, or for good where they have other copies. */
  void tryRelieving(NodePlan from, List<NodePlan> targets) {
    ShardSet served = collection.servedOn(from);
    ShardSet spare = served.intersection(coverage.atLeast(collection.copies() + 1));
    tryRuns(from, null, spare);
    // Shards that have a copy to spare give way by going, unless all their copies are failing.
    if (!spare.equals(served) || before.of(Cost.Term.UNSERVED) + before.of(Cost.Term.FAILING) > 0) {
      targets.forEach(to -> tryRuns(from, to, served));
    }
    // The copies that the user asked for give way to no write, and only when nothing else helped.
    if (from.view().cornered() || isCramped(from)) {
      tryRuns(from, null, served.intersection(servedWithout(from)));
    }
  }

  private boolean isCramped(NodePlan node) {
    var copy = new Copy(node.id(), collection.servedOn(node));
    return collection.troubleOf(copy) == Briefing.Trouble.CRAMPED;
  }

  /** The shards that would still be served if a node gave them up for good. */
  private ShardSet servedWithout(NodePlan from) {
    Predicate<Copy> elsewhere =
        copy -> !copy.node().equals(from.id()) && cluster.node(copy).isLive();
    List<Copy> others = collection.serving().stream().filter(elsewhere).toList();
    List<Copy> inSync = others.stream().filter(collection.view().inSync()::contains).toList();
    ShardSet onlyHere =
        CollectionPlan.shardsOn(from, collection.view().active()).minus(Copy.shardsOf(inSync));
    return Copy.shardsOf(others).minus(onlyHere);
  }

  /** Tries all of the shards, and from either end the runs of the sizes that could be best. */
  private void tryRuns(@Nullable NodePlan from, @Nullable NodePlan to, ShardSet offered) {
    ShardSet shards = to == null ? offered : offered.minus(collection.servedOn(to));
    if (shards.isEmpty() || (to != null && to.equals(from))) {
      return;
    }
    var runs = new LinkedHashSet<>(List.of(shards));
    if (to != null) {
      runs.add(shards.intersection(collection.heldOn(to)));
      // The others' copies decide where each shard may go.
      for (Copy other : collection.asked()) {
        runs.add(shards.minus(other.shards()));
        runs.add(shards.intersection(other.shards()));
      }
    }
    List<Long> sizes = sizes(from, to);
    for (ShardSet run : List.copyOf(runs)) {
      for (long bytes : sizes) {
        if (run.size() > 1 && bytes > 0 && bytes < weigh(run)) {
          runs.add(CollectionPlan.longestRun(run, bytes, false, this::weigh));
          runs.add(CollectionPlan.longestRun(run, bytes, true, this::weigh));
        }
      }
    }
    effort += (long) runs.size() * (1 + collection.serving().size());
    runs.stream().filter(run -> !run.isEmpty()).forEach(run -> tryMove(from, to, run));
  }

  /** What fits the target, what the source must lose, and what would about even the two out. */
  private List<Long> sizes(@Nullable NodePlan from, @Nullable NodePlan to) {
    var sizes = new ArrayList<Long>();
    if (to != null) {
      Stream.of(Cost.Urgency.values()).forEach(urgency -> sizes.add(room(to, urgency)));
      sizes.add(before.of(Cost.Term.UNSERVED) > 0 ? roomForOnlyCopy(to) : 0);
    }
    if (from != null) {
      ShardSet served = collection.servedOn(from);
      LongStream.of(from.excess(), from.inHeadroom())
          .filter(past -> past > 0)
          .forEach(past -> sizes.add(past + weigh(served) / served.size()));
    }
    if (from != null && to != null) {
      double apart = (double) from.planned() / from.budget() - (double) to.planned() / to.budget();
      sizes.add((long) (SHARE_OF_GAP * apart * Math.min(from.budget(), to.budget())));
    }
    return sizes;
  }

  private void tryMove(@Nullable NodePlan from, @Nullable NodePlan to, ShardSet shards) {
    ShardSet held = to == null ? ShardSet.EMPTY : collection.heldOn(to);
    long toLoad = to == null ? 0 : weigh(held.union(shards)) - weigh(held);
    boolean unserved = before.of(Cost.Term.UNSERVED) > 0;
    if (to != null
        && toLoad > 0
        && toLoad > (unserved ? roomForOnlyCopy(to) : room(to, Cost.Urgency.NEEDED))) {
      return;
    }
    var plain = new Move(collection, from, to, shards);
    Cost change = costOf(plain);
    Cost.Term gain = change.worst();
    if (gain == null || change.of(gain) >= 0) {
      return;
    }
    var move = new Move.Weighed(plain, change, reluctance(from, to, shards));
    if (to == null ? gain.isBalance() : !mayGo(move, to, toLoad)) {
      return;
    }
    boolean overBudget =
        to != null
            && !held.containsAll(shards)
            && mode == Mode.RUNNING
            && to.isSaturated()
            && !(from == null && gain == Cost.Term.UNSERVED);
    if (overBudget) {
      deferred = better(deferred, move);
    } else {
      best = better(best, move);
    }
  }

  private Cost costOf(Move move) {
    List<Copy> serving = collection.placement().assign(move.assignments()).serving();
    Cost change = layout.cost(serving).minus(before);
    NodePlan from = move.from();
    NodePlan to = move.to();
    if (from != null && from.isLive() && !collection.askedOn(from).isEmpty()) {
      ShardSet served = collection.servedOn(from);
      change.addNode(from, weigh(served.minus(move.shards())) - weigh(served));
    }
    // Moves that each wait for the room that another holds end by going back, where that is free
    // (PlacementTest).
    if (to != null
        && !(from != null && isCramped(from) && collection.heldOn(to).containsAll(move.shards()))) {
      ShardSet served = collection.servedOn(to);
      change.addNode(to, weigh(served.union(move.shards())) - weigh(served));
    }
    long budget = Objects.requireNonNull(to == null ? from : to).budget();
    int parts = serving.size() - collection.serving().size();
    change.add(Cost.Term.IMBALANCE, Cost.PRICE_OF_A_PART * budget * parts);
    return change;
  }

  /** Whether a move that lowers the cost keeps the hard constraints. */
  private boolean mayGo(Move.Weighed move, NodePlan to, long toLoad) {
    Cost.Term gain = move.gain();
    NodePlan from = move.move().from();
    boolean optional = gain.urgency == Cost.Urgency.OPTIONAL;
    if (move.change().of(Cost.Term.MACHINE) > 0 || (optional && !cluster.takesOptionalCopies(to))) {
      return false;
    }
    if (from != null) {
      boolean unsettled = cluster.isOutage() || !collection.placement().moving().isEmpty();
      // A split costs every search a message, which only a node that is over half full is worth.
      boolean splitsInVain =
          !move.move().shards().equals(collection.servedOn(from))
              && 2 * from.planned() < from.budget();
      if ((optional && unsettled)
          || (gain == Cost.Term.DRAINING && cluster.lackToDrain(from) > 0)
          || (gain.isBalance() && (!from.isLive() || splitsInVain))) {
        return false;
      }
    }
    boolean displaces =
        gain == Cost.Term.UNSERVED && (from == null || from.isLive() || from.view().lost());
    return toLoad == 0 || toLoad <= (displaces ? roomForOnlyCopy(to) : room(to, gain.urgency));
  }

  private long room(NodePlan node, Cost.Urgency urgency) {
    return switch (mode) {
      case RUNNING ->
          switch (urgency) {
            case NEEDED -> node.room();
            case CAN_WAIT -> node.spareRoom();
            case OPTIONAL -> node.unusedRoom();
          };
      case NEW ->
          Math.min(
              node.spareRoom(), node.budget() / FIRST_SHARE - weigh(collection.servedOn(node)));
      case NEW_LARGE -> node.spareRoom();
      case NEW_ANYWHERE -> Long.MAX_VALUE;
    };
  }

  /** One copy of every shard comes before anyone's second. */
  private long roomForOnlyCopy(NodePlan node) {
    long room = room(node, Cost.Urgency.NEEDED);
    for (CollectionPlan other :
        mode == Mode.RUNNING ? node.collections() : List.<CollectionPlan>of()) {
      List<Copy> elsewhere =
          other.view().inSync().stream()
              .filter(copy -> !copy.node().equals(node.id()) && other.serving().contains(copy))
              .toList();
      ShardSet asked = other.askedOn(node);
      room += other.saved(asked) - other.saved(asked.minus(Copy.shardsOf(elsewhere)));
    }
    return room;
  }

  private Move.Reluctance reluctance(
      @Nullable NodePlan from, @Nullable NodePlan to, ShardSet shards) {
    if (to != null) {
      boolean fromLive = from != null && from.isLive();
      return cluster.hasFailed(to)
          ? Move.Reluctance.USES_A_FAILED_NODE
          : fromLive ? Move.Reluctance.MOVES_A_LIVE_COPY : Move.Reluctance.NONE;
    }
    // One that was cut down a moment ago is as much in sync as the copy that it was cut from.
    NodePlan node = Objects.requireNonNull(from);
    boolean inSync = CollectionPlan.shardsOn(node, collection.view().inSync()).containsAll(shards);
    if (!inSync) {
      return Move.Reluctance.NONE;
    }
    return collection.askedOn(node).intersects(shards)
        ? Move.Reluctance.DROPS_AN_ASKED_COPY
        : Move.Reluctance.DROPS_AN_EXTRA_COPY;
  }

  private static Move.Weighed better(Move.@Nullable Weighed old, Move.Weighed move) {
    return old == null || Move.Weighed.BEST_FIRST.compare(move, old) < 0 ? move : old;
  }

  private long weigh(ShardSet shards) {
    return foresees ? collection.planned(shards) : collection.saved(shards);
  }
}
