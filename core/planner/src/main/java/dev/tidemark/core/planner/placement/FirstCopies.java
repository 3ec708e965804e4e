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
import java.util.function.Consumer;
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
  public record Plan(Need need, List<List<Copy>> ways) {}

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
   * The copies of the first way that fits now. It throws if none does. An on-demand collection
   * arrives asleep, with no copy, and must only be able to wake.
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
    List<Copy> best =
        plan.ways().stream()
            .filter(way -> way.stream().allMatch(copy -> isOpenTo(need, copy)))
            .min(Comparator.comparingLong(way -> lack(need, way)))
            .orElseThrow(FirstCopies::nodesAreNotUp);
    if (lack(need, best) > 0) {
      throw noRoom(need, "the query nodes lack " + lack(need, best) + " bytes for its copies");
    }
    return best;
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
