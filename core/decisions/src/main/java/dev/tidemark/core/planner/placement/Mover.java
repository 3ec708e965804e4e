package dev.tidemark.core.planner.placement;

import dev.tidemark.model.Copy;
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

/** Makes, one at a time, the best move for a collection or a node. It counts its effort. */
final class Mover {
  /** The {@link MoveSearch#effort} of one answer, after which no further search begins. */
  private static final long EFFORT = 20_000;

  /** What came of a search. */
  enum Outcome {
    MOVED,
    /** Nothing is wrong, or a move waits for others to end. */
    RESTING,
    HOPELESS
  }

  private final Cluster cluster;
  private final Heat heat;
  private long effortLeft;

  Mover(Cluster cluster, Heat heat) {
    this.cluster = cluster;
    this.heat = heat;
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

  /** Spreads a new collection for its expected size, and puts what is left anywhere. */
  void placeNew(CollectionPlan collection) {
    for (MoveSearch.Mode mode :
        List.of(MoveSearch.Mode.NEW, MoveSearch.Mode.NEW_LARGE, MoveSearch.Mode.NEW_ANYWHERE)) {
      while (search(collection, mode).best().map(this::apply).isPresent()) {
        // Each move places more shards, or nothing was proposed.
      }
    }
  }

  Outcome improve(CollectionPlan collection) {
    MoveSearch search = search(collection, MoveSearch.Mode.RUNNING);
    if (search.best().map(this::apply).isPresent()) {
      return Outcome.MOVED;
    }
    Cost.Term worst = search.worst();
    return worst == null || search.waits() || clearFor(collection, worst)
        ? Outcome.RESTING
        : Outcome.HOPELESS;
  }

  private MoveSearch search(CollectionPlan collection, MoveSearch.Mode mode) {
    var search = new MoveSearch(collection, layout(collection), cluster, mode);
    Cost.Term worst = search.worst();
    if (worst != null) {
      List<NodePlan> targets = targets(collection, worst, mode);
      search.tryAdding(targets);
      for (Copy copy : mode == MoveSearch.Mode.RUNNING ? collection.serving() : List.<Copy>of()) {
        search.tryRelieving(cluster.node(copy), targets);
      }
      effortLeft -= search.effort() + cluster.nodes().size();
    }
    return search;
  }

  /** Its own nodes, and unless it only has too many copies, the emptiest of each zone. */
  private List<NodePlan> targets(CollectionPlan collection, Cost.Term worst, MoveSearch.Mode mode) {
    var targets = new LinkedHashSet<NodePlan>();
    List<NodePlan> own = collection.placement().all().stream().map(cluster::node).toList();
    boolean running = mode == MoveSearch.Mode.RUNNING;
    if (worst != Cost.Term.SURPLUS) {
      List<NodePlan> open = cluster.byFill();
      Set<String> machines = own.stream().map(Domain.MACHINE::of).collect(Collectors.toSet());
      targets.addAll(Cluster.firstOfEachZone(open, _ -> true));
      targets.addAll(
          Cluster.firstOfEachZone(
              open,
              node ->
                  !machines.contains(Domain.MACHINE.of(node))
                      && !heat.isBusy(node)
                      && !(running && node.isSaturated())));
      open.stream()
          .max(Comparator.comparingLong(running ? NodePlan::room : NodePlan::spareRoom))
          .ifPresent(targets::add);
    }
    own.stream().filter(cluster::takesCopies).forEach(targets::add);
    return List.copyOf(targets);
  }

  /** The nodes that overflow, and in a new round those that are far fuller than another. */
  List<NodePlan> nodesToRelieve(boolean round) {
    List<NodePlan> open = round && !cluster.isOutage() ? cluster.byFill() : List.of();
    return cluster.nodes().stream()
        .filter(NodePlan::isLive)
        .filter(
            node ->
                (node.excess() > 0 && (round || node.total().refused() > 0))
                    || (!open.isEmpty() && Cost.isUneven(node, open.getFirst())))
        .sorted(Comparator.comparingDouble(node -> (double) node.excess() / node.budget()))
        .toList();
  }

  /** Moves something off a node, and says whether it did. */
  boolean relieve(NodePlan node) {
    effortLeft -= cluster.nodes().size();
    boolean overflows = node.excess() > 0;
    List<NodePlan> targets =
        Cluster.firstOfEachZone(
            cluster.byFill(),
            target -> overflows ? target.room() > 0 : Cost.isUneven(node, target));
    var moves = new ArrayList<Move.Weighed>();
    for (CollectionPlan collection : node.collections()) {
      // A hot collection is in many parts, and balance is not worth weighing them all.
      if (overflows || collection.asked().size() == collection.serving().size()) {
        var search =
            new MoveSearch(collection, layout(collection), cluster, MoveSearch.Mode.RUNNING);
        search.tryRelieving(node, targets);
        effortLeft -= search.effort();
        search.best().ifPresent(moves::add);
      }
    }
    if (moves.stream().min(Move.Weighed.BEST_FIRST).map(this::apply).isPresent()) {
      return true;
    } else if (overflows) {
      clear(NodePlan::room, node.collections().stream().flatMap(it -> wantsToLeave(it, node)));
    }
    return false;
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
    return switch (term.urgency) {
      case NEEDED -> clear(NodePlan::room, wants);
      case CAN_WAIT -> clear(NodePlan::spareRoom, wants);
      case OPTIONAL -> false;
    };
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

  private boolean clear(ToLongFunction<NodePlan> room, Stream<Clearing.Want> wants) {
    Optional<Clearing.Plan> found =
        cluster.isOutage() ? Optional.empty() : new Clearing(cluster, room).plan(wants);
    found.ifPresent(
        plan -> {
          cluster.noteCleared(plan.home());
          plan.moves()
              .forEach(move -> cluster.propose(move.collection(), move.assignments(), false));
        });
    return found.isPresent();
  }

  private Move apply(Move.Weighed weighed) {
    Move move = weighed.move();
    CollectionPlan collection = move.collection();
    NodePlan from = move.from();
    if (from != null) {
      cluster.noteIfFailing(collection, from);
    }
    cluster.propose(collection, move.assignments(), weighed.gain() == Cost.Term.UNSERVED);
    return move;
  }

  private Layout layout(CollectionPlan collection) {
    return new Layout(cluster, heat, collection);
  }
}
