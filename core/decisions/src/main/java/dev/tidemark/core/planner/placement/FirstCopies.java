package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.planner.memory.Demand;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.AdviserQueue;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds nodes for a collection that arrives with all its rows, before the catalog has it. So one
 * that does not fit is refused, and takes no room from the collections that are being served.
 */
public record FirstCopies(
    PlannerState planner, Ledgers ledgers, Allocator allocator, AdviserQueue adviser) {
  /** A copy, with what it takes of its node. */
  public record Weighed(Copy copy, long bytes, long largestSegment) {}

  /** Ways to place all of a collection's copies, best first. The nodes may have changed since. */
  public record Plan(List<List<Weighed>> ways) {
    private static final Plan NONE = new Plan(List.of());
  }

  /** Has the adviser make a plan. {@code state} may say where its copies once were. */
  public void plan(CollectionState state, Consumer<Plan> then) {
    Briefing nodes = allocator.briefingOfNodes();
    var cluster = new Cluster(planner.settings().replaceAfterMs());
    adviser.ask(
        () -> {
          cluster.update(nodes, _ -> {});
          return planIn(cluster, state);
        },
        plan -> then.accept(Objects.requireNonNullElse(plan, Plan.NONE)));
  }

  /** Segments were cut where the copies were split, so on full nodes only that may fit again. */
  private static Plan planIn(Cluster cluster, CollectionState state) {
    if (cluster.nodes().stream().anyMatch(NodePlan::isAboutToReport)) {
      return Plan.NONE;
    }
    var collection =
        new CollectionPlan(
            new Briefing.CollectionView(state, List.of(), List.of(), Map.of(), 0, Demand.NONE, 0));
    List<Copy> packed =
        Packing.of(cluster, List.of(collection)).getOrDefault(collection, List.of());
    return new Plan(
        Stream.of(packed, state.placement().serving())
            .filter(copies -> Copy.shardsOf(copies).equals(state.spec().allShards()))
            .map(copies -> copies.stream().map(copy -> weigh(state, copy)).toList())
            .toList());
  }

  private static Weighed weigh(CollectionState state, Copy copy) {
    // Current is loaded first, even if a smaller edition waits.
    long current = Footprint.charge(state.current(), copy.shards());
    return new Weighed(
        copy,
        Math.max(current, Footprint.saved(state, copy.shards())),
        Footprint.largestSegment(state, copy.shards()));
  }

  /** The copies of the first way that fits now. It throws if none does. */
  public List<Copy> thatFit(Plan plan) {
    List<Weighed> best =
        plan.ways().stream()
            .filter(way -> way.stream().allMatch(this::isOnOpenNode))
            .min(Comparator.comparingLong(this::lack))
            .orElseThrow(
                () ->
                    new TidemarkException(
                        ErrorCode.UNAVAILABLE, "no query node is ready to hold the collection"));
    if (lack(best) > 0) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "there is no room: the collection's copies take %d bytes, and the query nodes lack %d of those. Add nodes, or drop another collection"
              .formatted(best.stream().mapToLong(Weighed::bytes).sum(), lack(best)));
    }
    return best.stream().map(Weighed::copy).toList();
  }

  private boolean isOnOpenNode(Weighed each) {
    return planner.findNode(each.copy().node()).filter(NodeState::isOpen).isPresent();
  }

  /** Its deletes may have taken it past the line for rows, so it gets the line for those. */
  private long lack(List<Weighed> way) {
    long lack = 0;
    for (Weighed each : way) {
      Ledger ledger = ledgers.of(planner.node(each.copy().node()));
      long room = ledger.room(Ledger.Line.TOMBSTONES, each.largestSegment());
      lack += Math.clamp(each.bytes() - room, 0, each.bytes());
    }
    return lack;
  }

  /** Places the copies, and charges them to their nodes. */
  public void place(CollectionRuntime runtime, List<Copy> copies) {
    allocator.place(runtime, copies);
  }
}
