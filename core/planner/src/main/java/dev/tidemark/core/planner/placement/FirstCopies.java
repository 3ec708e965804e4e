package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.memory.Demand;
import dev.tidemark.core.planner.memory.DetachedFootprint;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Intake;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Need;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.AdviserQueue;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds nodes for a collection that arrives with all its rows, before the catalog has it. So one
 * that does not fit is refused, and takes no room from the collections that are being served.
 */
public record FirstCopies(
    PlannerState planner, Ledgers ledgers, Allocator allocator, AdviserQueue adviser) {
  /**
   * What a collection needs, and ways to place all its copies, best first. The nodes may have
   * changed since.
   */
  public record Plan(Need need, List<List<Copy>> ways) {
    /** Whether a way that was found earlier, perhaps for another backup, has the same copies. */
    private boolean mayTake(List<Copy> way) {
      return Copy.shardsOf(way).equals(need.spec().allShards())
          && ways.stream().anyMatch(its -> count(its) == count(way));
    }

    private static int count(List<Copy> way) {
      return way.stream().mapToInt(copy -> copy.shards().size()).sum();
    }
  }

  /**
   * Has the adviser make a plan, which is null while the nodes have yet to report. {@code state}
   * may say where its copies once were.
   */
  public void plan(CollectionState state, Consumer<@Nullable Plan> then) {
    Briefing nodes = allocator.briefingOfNodes();
    var cluster = new Cluster(planner.settings().replaceAfterMs());
    adviser.ask(
        () -> {
          cluster.update(nodes, _ -> {});
          return planIn(cluster, state);
        },
        plan ->
            then.accept(
                cluster.nodes().stream().anyMatch(NodePlan::isAboutToReport) ? null : plan));
  }

  /** Segments were cut where the copies were split, so on full nodes only that may fit again. */
  private static Plan planIn(Cluster cluster, CollectionState state) {
    Need saved = DetachedFootprint.needOf(state);
    // Current is loaded first, even if a smaller edition waits.
    var need =
        new Need(
            state.spec(),
            shards -> Math.max(saved.of(shards), Footprint.charge(state.current(), shards)),
            saved.largestSegment());
    ShardSet all = state.spec().allShards();
    long patchesPerShard = Math.max(0, saved.whole() - Footprint.saved(state, all)) / all.size();
    var collection =
        new CollectionPlan(
            new Briefing.CollectionView(
                state, List.of(), List.of(), Map.of(), 0, Demand.NONE, patchesPerShard));
    List<Copy> packed =
        Packing.of(cluster, List.of(collection)).getOrDefault(collection, List.of());
    return new Plan(
        need,
        Stream.of(packed, state.placement().serving())
            .filter(copies -> Copy.shardsOf(copies).equals(all))
            .toList());
  }

  /**
   * The copies of the first way that fits now. It throws if none does, and that counts as demand.
   * An on-demand collection arrives asleep, with no copy, and must only be able to wake.
   */
  public List<Copy> thatFit(@Nullable Plan plan) {
    if (plan == null || planner.nodes().stream().noneMatch(NodeState::isOpen)) {
      throw nodesAreNotUp();
    }
    Need need = plan.need();
    if (planner.nodes().stream().noneMatch(node -> node.info().canServe(need.spec()))) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "no query node has the engine " + need.spec().engine());
    }
    if (need.spec().onDemand()) {
      if (!ledgers.wakeRoom().allows(need, Intake.TOMBSTONES)) {
        throw noRoom(need, "it could not wake beside the collections that stay in memory");
      }
      return List.of();
    }
    Optional<List<Copy>> cleared =
        allocator
            .arrival()
            .filter(it -> plan.mayTake(it.way()))
            .map(Allocator.Arrival::way)
            .filter(way -> way.stream().allMatch(copy -> isOpenTo(need, copy)));
    List<Copy> best =
        Stream.concat(plan.ways().stream(), cleared.stream())
            .filter(way -> way.stream().allMatch(copy -> isOpenTo(need, copy)))
            .min(Comparator.comparingLong(way -> lack(need, way)))
            .orElseThrow(FirstCopies::nodesAreNotUp);
    long lack = lack(need, best);
    if (lack == 0) {
      return best;
    }
    List<Copy> way = cleared.orElse(best);
    if (!canBeCleared(need, way)) {
      throw noRoom(need, "the query nodes lack " + lack + " bytes for its copies");
    }
    Map<String, Long> bytes =
        way.stream().collect(Collectors.toMap(Copy::node, copy -> roomOf(need, copy)));
    allocator.await(new Allocator.Arrival(way, bytes));
    throw new TidemarkException(
        ErrorCode.BACKLOG,
        "there is no room yet: the query nodes lack %d bytes for the collection's copies, and other shards are moving out of their way. Try again, and add nodes if this lasts"
            .formatted(lack));
  }

  /** What a copy takes of a node, whose slot must hold its largest segment. */
  private long roomOf(Need need, Copy copy) {
    Ledger ledger = ledgers.of(planner.node(copy.node()));
    return need.of(copy.shards())
        + ledger.line(Ledger.Line.ROWS, 0)
        - ledger.line(Ledger.Line.ROWS, need.largestSegment());
  }

  /**
   * Whether each copy would fit its node alone, and the cell has the room for all of them. As for a
   * refused write, the writers' headroom does not count.
   */
  private boolean canBeCleared(Need need, List<Copy> way) {
    long room = 0;
    for (NodeState node : planner.nodes()) {
      Ledger ledger = ledgers.of(node);
      long line = ledger.line(Ledger.Line.ROWS, 0) - ledger.step();
      room += node.isOpen() ? Math.max(0, line - staying(node)) : 0;
    }
    for (Copy copy : way) {
      long bytes = roomOf(need, copy);
      if (bytes > ledgers.of(planner.node(copy.node())).line(Ledger.Line.ROWS, 0)) {
        return false;
      }
      room -= bytes;
    }
    return room >= 0;
  }

  /** What a node keeps, but for the old ends of moves. */
  private static long staying(NodeState node) {
    return node.replicas().stream()
        .filter(replica -> !replica.servedShards().isEmpty())
        .mapToLong(replica -> replica.share().firm())
        .sum();
  }

  private boolean isOpenTo(Need need, Copy copy) {
    return planner
        .findNode(copy.node())
        .filter(node -> node.isOpen() && node.info().canServe(need.spec()))
        .isPresent();
  }

  /** Its deletes may have taken it past the line for rows, so it gets the line for those. */
  private long lack(Need need, List<Copy> way) {
    long lack = 0;
    for (Copy copy : way) {
      long bytes = need.of(copy.shards());
      Ledger ledger = ledgers.of(planner.node(copy.node()));
      lack +=
          Math.clamp(bytes - ledger.room(Ledger.Line.TOMBSTONES, need.largestSegment()), 0, bytes);
    }
    return lack;
  }

  private static TidemarkException nodesAreNotUp() {
    return new TidemarkException(
        ErrorCode.UNAVAILABLE, "the query nodes that would hold the collection are not up");
  }

  private static TidemarkException noRoom(Need need, String why) {
    return new TidemarkException(
        ErrorCode.NO_ROOM,
        "there is no room: one copy of the collection takes %d bytes, and %s. Add nodes, or drop another collection"
            .formatted(need.whole(), why));
  }

  /** Places the copies and charges them to their nodes, or keeps the room for a sleeper's wake. */
  public void place(CollectionRuntime runtime, List<Copy> copies) {
    if (copies.isEmpty()) {
      ledgers.wakeRoom().keep(runtime.footprint().toWake());
      runtime.replicas().wake();
    } else {
      allocator.place(runtime, copies);
    }
  }
}
