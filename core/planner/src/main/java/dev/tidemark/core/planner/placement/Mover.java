package dev.tidemark.core.planner.placement;

import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes, one at a time, the best move for a collection or a node. It counts its effort. */
final class Mover {
  /** The {@link MoveSearch#effort} of one answer, after which no further search begins. */
  private static final long EFFORT = 20_000;

  /** A new collection's copy is split so that no node gives it over this part of its budget. */
  private static final int FIRST_SHARE = 3;

  /** A swap needs two copies of just the right sizes, and is cheap to weigh, so it tries more. */
  private static final int PARTNERS_PER_ZONE = 32;

  /** What came of a search. */
  enum Outcome {
    MOVED,
    /** Nothing is wrong, or a move waits for others to end. */
    RESTING,
    HOPELESS
  }

  private final Cluster cluster;
  private final Heat heat;
  private final Swaps swaps;
  private long effortLeft;

  Mover(Cluster cluster, Heat heat, Swaps swaps) {
    this.cluster = cluster;
    this.heat = heat;
    this.swaps = swaps;
  }

  void begin() {
    effortLeft = EFFORT;
  }

  boolean hasEffortLeft() {
    return effortLeft > 0;
  }

  boolean isMisplaced(CollectionPlan collection) {
    return collection.serving().stream().anyMatch(copy -> !cluster.node(copy).isLive())
        || layout(collection).cost(collection.serving()).worst() != null;
  }

  /**
   * Spreads a new collection for its expected size, all at once. If it is too large for that, it
   * takes what room there is, the reserve last. The size was only a hint, so what is still left
   * goes anywhere.
   */
  private boolean placeNew(CollectionPlan collection) {
    ToLongFunction<NodePlan> share =
        node -> node.budget() / FIRST_SHARE - collection.planned(collection.servedOn(node));
    ToLongFunction<NodePlan> besideReserve = node -> Room.CAN_WAIT.on(node) - node.reserved();
    List<ToLongFunction<NodePlan>> rooms =
        List.of(
            node -> Math.min(besideReserve.applyAsLong(node), share.applyAsLong(node)),
            besideReserve,
            Room.CAN_WAIT::on,
            _ -> Long.MAX_VALUE);
    for (ToLongFunction<NodePlan> room : rooms) {
      while (apply(search(collection, room).best())) {
        // Each move places more shards.
      }
    }
    return !collection.serving().isEmpty();
  }

  /** Makes the move that does most for the collection's own terms of the cost. */
  Outcome improve(CollectionPlan collection) {
    if (collection.placement().all().isEmpty()) {
      return placeNew(collection) ? Outcome.MOVED : Outcome.HOPELESS;
    }
    MoveSearch search = search(collection, null);
    if (apply(search.best())) {
      return Outcome.MOVED;
    }
    Cost.Term worst = search.worst();
    return worst == null || search.waits() || clearFor(collection, worst)
        ? Outcome.RESTING
        : Outcome.HOPELESS;
  }

  private MoveSearch search(
      CollectionPlan collection, @Nullable ToLongFunction<NodePlan> firstRoom) {
    var search = new MoveSearch(collection, layout(collection), cluster, firstRoom);
    if (search.worst() != null) {
      List<NodePlan> targets = targets(collection, firstRoom == null ? Room.NEEDED : Room.CAN_WAIT);
      search.tryAdding(targets);
      if (firstRoom == null) {
        collection.serving().forEach(copy -> search.tryRelieving(cluster.node(copy), targets));
      }
      effortLeft -= search.effort() + cluster.nodes().size();
    }
    return search;
  }

  /**
   * The emptiest nodes of each zone, and its own. Those may all be on its own machines, or be small
   * ones, so the emptiest on other machines and the roomiest are tried too ({@code MoveRulesTest}).
   */
  private List<NodePlan> targets(CollectionPlan collection, Room room) {
    List<NodePlan> byFill = collection.isEmpty() ? cluster.byFillOnceGrown() : cluster.byFill();
    List<NodePlan> open = byFill.stream().filter(it -> it.canServe(collection)).toList();
    List<NodePlan> own = collection.placement().all().stream().map(cluster::node).toList();
    Set<String> machines = own.stream().map(Domain.MACHINE::of).collect(Collectors.toSet());
    var targets = new LinkedHashSet<>(Cluster.firstOfEachZone(open, _ -> true));
    targets.addAll(
        Cluster.firstOfEachZone(
            open, node -> !machines.contains(Domain.MACHINE.of(node)) && !node.isSaturated()));
    open.stream().max(Comparator.comparingLong(room::on)).ifPresent(targets::add);
    own.stream().filter(cluster::takesCopies).forEach(targets::add);
    return List.copyOf(targets);
  }

  /**
   * The nodes that overflow, and in a new round those that are short of room or far fuller than
   * another, the fullest last. One that has refused a write waits for no round.
   */
  List<NodePlan> nodesToRelieve(boolean round) {
    List<NodePlan> open = round && !cluster.isOutage() ? cluster.byFill() : List.of();
    double mean = open.isEmpty() ? 1 : cluster.meanFill();
    return cluster.nodes().stream()
        .filter(NodePlan::isLive)
        .filter(
            node ->
                (node.excess() > 0 && (round || node.total().refused() > 0))
                    || (!open.isEmpty()
                        && !cluster.isTrading(node)
                        && (Cost.isShort(node, mean) || Cost.isUneven(node, open.getFirst()))))
        .sorted(
            Comparator.comparingDouble(
                    (NodePlan node) -> (double) Math.max(0, node.excess()) / node.budget())
                .thenComparingDouble(NodePlan::fill))
        .toList();
  }

  /** Moves something off a node, and says whether it did. */
  boolean relieve(NodePlan node) {
    effortLeft -= cluster.nodes().size();
    boolean overflows = node.excess() > 0;
    if (cluster.isTrading(node) && !overflows) {
      return false;
    }
    List<NodePlan> byFill = cluster.byFill();
    List<NodePlan> targets =
        Cluster.firstOfEachZone(
            byFill,
            target ->
                overflows
                    ? Room.NEEDED.on(target) > 0
                    : Cost.isUneven(node, target) && isFree(target));
    var moves = new ArrayList<Move.Weighed>();
    for (CollectionPlan collection : node.collections()) {
      var search = new MoveSearch(collection, layout(collection), cluster, null);
      search.tryRelieving(node, targets);
      effortLeft -= search.effort();
      search.best().ifPresent(moves::add);
    }
    Optional<Move.Weighed> best = moves.stream().min(Move.Weighed.BEST_FIRST);
    if ((!overflows && swap(node, byFill, best)) || apply(best)) {
      return true;
    } else if (overflows
        && !clear(Room.NEEDED, node.collections().stream().flatMap(it -> wantsToLeave(it, node)))) {
      part(node, targets);
    }
    return false;
  }

  private boolean isFree(NodePlan target) {
    return cluster.takesOptionalCopies(target) && !target.isSaturated();
  }

  /** Begins a swap if the node is short of room, and one does more for it than the best move. */
  private boolean swap(NodePlan node, List<NodePlan> byFill, Optional<Move.Weighed> move) {
    if (move.filter(it -> it.gain() != Cost.Term.IMBALANCE).isPresent()
        || cluster.isOutage()
        || !node.isOpen()
        || !isFree(node)
        || !Cost.isShort(node, cluster.meanFill())) {
      return false;
    }
    double toBeat = move.map(it -> it.change().of(Cost.Term.IMBALANCE)).orElse(0.0);
    List<NodePlan> emptier =
        byFill.stream().filter(it -> it.isOpen() && isFree(it) && it.fill() < node.fill()).toList();
    var targets =
        new LinkedHashSet<>(Cluster.firstOfEachZone(emptier, PARTNERS_PER_ZONE, _ -> true));
    // A node whose copies are all large can trade only with one that has much room.
    emptier.stream().filter(it -> it.reserved() > 0).forEach(targets::add);
    Optional<Swaps.Swap> swap = swaps.best(node, targets).filter(it -> it.change() < toBeat);
    effortLeft -= swaps.takeEffort();
    swap.ifPresent(swaps::begin);
    return swap.isPresent();
  }

  /**
   * A move takes every segment that has any of its shards, and frees only those that have no
   * others. With hundreds of shards on small nodes no move fitted, and writes were refused beside
   * nodes with 8% free. So the shards that would fit are first cut off ({@code PackingTest}).
   */
  private void part(NodePlan node, List<NodePlan> targets) {
    var moves = new ArrayList<Move.Weighed>();
    for (CollectionPlan collection : node.collections()) {
      if (collection.spec().opaque()) {
        continue; // Only its pipeline can cut its segments.
      }
      var search = MoveSearch.onceParted(collection, layout(collection), cluster);
      search.tryRelieving(node, targets);
      effortLeft -= search.effort();
      if (search.allowsParted()) {
        return;
      }
      search.best().filter(it -> it.gain() == Cost.Term.OVERFLOW).ifPresent(moves::add);
    }
    moves.stream()
        .min(Move.Weighed.BEST_FIRST)
        .ifPresent(best -> best.move().collection().part(best.move().shards()));
  }

  /** What must be served, or has its copies missing or failing, may have others moved for it. */
  private boolean clearFor(CollectionPlan collection, Cost.Term term) {
    Stream<Clearing.Want> wants =
        layout(collection)
            .wants(term)
            .filter(
                want ->
                    term != Cost.Term.DRAINING
                        || cluster.lackToDrain(Objects.requireNonNull(want.from())) == 0);
    return term.room != Room.OPTIONAL
        && clear(term.room == Room.ONLY_COPY ? Room.NEEDED : term.room, wants);
  }

  /** The fewest of a copy's first shards whose going would make room. */
  private static Stream<Clearing.Want> wantsToLeave(CollectionPlan collection, NodePlan node) {
    ShardSet asked = collection.askedOn(node);
    return asked.stream()
        .mapToObj(last -> asked.intersection(ShardSet.range(0, last + 1)))
        .filter(first -> collection.saved(asked.minus(first)) < collection.saved(asked))
        .limit(1)
        .map(first -> new Clearing.Want(collection, first, node));
  }

  private boolean clear(Room room, Stream<Clearing.Want> wants) {
    Optional<Clearing.Plan> found =
        cluster.isOutage() ? Optional.empty() : new Clearing(cluster, room).plan(wants);
    found.ifPresent(
        plan -> {
          cluster.noteCleared(plan);
          plan.moves()
              .forEach(move -> cluster.propose(move.collection(), move.assignments(), false));
        });
    return found.isPresent();
  }

  /** Says whether there was a move. */
  private boolean apply(Optional<Move.Weighed> found) {
    found.ifPresent(
        weighed -> {
          Move move = weighed.move();
          if (move.from() != null) {
            cluster.noteIfFailing(move.collection(), move.from());
          }
          boolean overdraws = weighed.gain().room == Room.ONLY_COPY;
          cluster.propose(move.collection(), move.assignments(), overdraws);
        });
    return found.isPresent();
  }

  private Layout layout(CollectionPlan collection) {
    return new Layout(cluster, heat, collection);
  }
}
