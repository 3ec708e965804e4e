package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a node for some shards of one collection. */
final class Homes {
  /** How many copies a node loads at once. This paces recovery and rebalancing. */
  private static final int MAX_INCOMING = 4;

  /** A node that is busier than this gets a copy only if no calmer one can take it. */
  private static final double BUSY = 0.5;

  /** {@code shards} may be only a part of what was asked for. */
  record Home(Node node, ShardSet shards, long bytes) {}

  private final Cell cell;
  private final Plan plan;
  private final @Nullable Node from;
  private final boolean paced;
  private @Nullable Boolean enoughMachines;

  /**
   * @param from the node that the shards are leaving, if any
   */
  Homes(Cell cell, Plan plan, @Nullable Node from, boolean paced) {
    this.cell = cell;
    this.plan = plan;
    this.from = from;
    this.paced = paced;
  }

  /**
   * The best home for all of {@code shards}, or else for as many of them as some node can take.
   * Fewer nodes to a copy means less fan-out.
   *
   * @param room the most that a node may be given
   */
  Optional<Home> find(ShardSet shards, Collection<Node> candidates, ToLongFunction<Node> room) {
    List<Node> ranked = rank(shards, candidates);
    long bytes = Footprint.planned(plan, shards);
    for (Node node : ranked) {
      if (bytes <= room.applyAsLong(node) && barred(node, shards).isEmpty() && hasCapacity(node)) {
        return Optional.of(new Home(node, shards, bytes));
      }
    }
    return ranked.stream()
        .filter(node -> !barred(node, shards).equals(shards) && hasCapacity(node))
        .limit(8)
        .flatMap(
            node -> part(node, shards.minus(barred(node, shards)), room.applyAsLong(node)).stream())
        .findFirst();
  }

  private List<Node> rank(ShardSet shards, Collection<Node> candidates) {
    Set<String> zones =
        peers(shards).map(copy -> plan.holder(copy).node.info.zone()).collect(Collectors.toSet());
    return candidates.stream()
        .filter(node -> node.open() && !node.equals(from))
        .sorted(
            Comparator.comparing((Node node) -> zones.contains(node.info.zone()))
                .thenComparing(node -> node.load > BUSY)
                .thenComparingDouble(node -> node.ledger.fill())
                .thenComparingInt(node -> node.holders.size()))
        .toList();
  }

  /** The other serving copies of {@code shards}. */
  private Stream<Copy> peers(ShardSet shards) {
    return plan.state.placement().serving().stream()
        .filter(
            copy ->
                copy.shards().intersects(shards)
                    && (from == null || !copy.node().equals(from.id())));
  }

  /** The shards that {@code node} may not take, as it or its machine has a copy of them. */
  private ShardSet barred(Node node, ShardSet shards) {
    List<Copy> clashes =
        peers(shards)
            .filter(
                copy ->
                    copy.node().equals(node.id())
                        || (plan.holder(copy).node.info.machine().equals(node.info.machine())
                            && hasEnoughMachines()))
            .toList();
    return Copy.shardsOf(clashes).intersection(shards);
  }

  private boolean hasEnoughMachines() {
    if (enoughMachines == null) {
      enoughMachines =
          cell.nodes.values().stream()
                  .map(node -> node.info.machine())
                  .distinct()
                  .limit(plan.wantedCopies())
                  .count()
              == plan.wantedCopies();
    }
    return enoughMachines;
  }

  private boolean hasCapacity(Node node) {
    return !paced
        || node.holders.values().stream().filter(Homes::isLoadingCopy).count() < MAX_INCOMING;
  }

  private static boolean isLoadingCopy(Holder holder) {
    CollectionState state = holder.plan.state;
    var copy = new Copy(holder.node.id(), state.placement().servedBy(holder.node.id()));
    return !copy.shards().isEmpty() && !holder.canServe(state.current(), copy);
  }

  /**
   * The larger of the longest prefix and the longest suffix that fit. Either ends where a segment
   * does.
   */
  private Optional<Home> part(Node node, ShardSet shards, long room) {
    List<Integer> order = shards.stream().boxed().toList();
    return Stream.of(order, order.reversed())
        .flatMap(direction -> longestRun(node, direction, room).stream())
        .max(Comparator.comparingLong(Home::bytes));
  }

  private Optional<Home> longestRun(Node node, List<Integer> shards, long room) {
    Home home = null;
    ShardSet run = ShardSet.EMPTY;
    for (int shard : shards) {
      run = run.union(ShardSet.of(shard));
      long bytes = Footprint.planned(plan, run);
      if (bytes > room) {
        break;
      }
      home = new Home(node, run, bytes);
    }
    return Optional.ofNullable(home);
  }

  /** What a node can take on and stay {@code margin} of its budget below its growth line. */
  static long room(Node node, double margin) {
    Ledger ledger = node.ledger;
    return ledger.growthLine(0)
        - (long) (margin * ledger.budget)
        - Math.max(ledger.planned, ledger.settled);
  }
}
