package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A collection that turns hot gains copies at once, on full nodes, and loses them again. */
class HeatTest extends FullCluster {
  @Test
  void copiesFollowAHotSpotThatMoves() {
    addNodes(NODES, 3);
    load(0.87, true);
    sim.store.slow = true;
    long before = copies();
    var delays = new ArrayList<Long>();
    var hot = new ArrayList<>(names.subList(0, Math.max(3, NODES / 30)));

    for (String name : hot) {
      run(sim.dice.between(0, 1_000));
      Traffic traffic = heat(name);
      delays.add(until(30 * SECOND, name + " to double", () -> offered(name) >= 4));
      run(10 * SECOND);
      figure("copies of " + name, offered(name));
      traffic.stop();
    }

    delays.sort(Comparator.naturalOrder());
    figure("ms from turning hot until twice the copies serve", delays);
    assertThat(delays).allMatch(ms -> ms < 2_500);
    figure(
        "ms until all have gone",
        until(
            120 * SECOND,
            "the copies to go",
            () -> hot.stream().allMatch(name -> placed(name) == 2)));
    settle();
    figure("copies before and after", List.of(before, copies()));
    assertThat(shardsInOne(NodeInfo::zone)).isZero();
    assertNoSearchWasRefused();
  }

  /** Each is the next to turn hot, while the last still has its copies. */
  @Test
  void searchesThatRiseToFourNodesWorthBesideAFeedAreAllAnsweredAgainWithinThreeSeconds() {
    addNodes(NODES, 3);
    load(0.833, true);
    run(10 * SECOND);
    sim.store.slow = true;
    sim.client.appends = true;
    // A small cell's reserve does not hold the largest whole, on four nodes at once.
    long most = NODES < 100 ? BUDGET / 8 : BUDGET / 4;
    List<String> largest =
        names.stream()
            .filter(name -> sizes.get(name) <= most)
            .sorted(Comparator.comparing(sizes::get).reversed())
            .limit(3)
            .toList();

    for (String name : largest) {
      long endMs = sim.clock.nowMs() + 5 * SECOND;
      sim.repeatUntil(
          () -> sim.clock.nowMs() > endMs,
          100,
          () -> write(name, IntStream.of(100_000 + sim.dice.between(0, 39)), 40 * Row.BYTES));
      long troubledMs = flood(name, 4, 5 * SECOND);
      figure("ms until all searches of " + name + " are answered in time", troubledMs);
      assertThat(troubledMs).isLessThan(3 * SECOND);
    }
    assertThat(sim.tally.refusedWrites).isZero();
  }

  @Test
  void nodesThatGetFewOfTheirCoresAreHotAlthoughTheirSearchesTakeLittleCpu() {
    cluster(6, GB);
    collection(SHOP, 4, 2, MB);
    sim.state(SHOP).placement().entries().forEach(node -> sim.node(node).coreShare = 0.1);

    long troubledMs = flood(SHOP, 0.3, 8 * SECOND);

    assertThat(placed(SHOP)).isGreaterThan(2);
    assertThat(troubledMs).isLessThan(4 * SECOND);
  }

  /**
   * Searches with so many nodes' worth of cores. It returns how long after the first the last one
   * began that was refused, or took over a second.
   */
  private long flood(String name, double nodes, long forMs) {
    long startMs = sim.clock.nowMs();
    var troubled = new HashMap<SimSearch, Long>();
    Traffic traffic = keepSearching(2, name);
    traffic.price = SimCores.Price.of((long) (nodes * 8 * 2_000));
    traffic.watch =
        search -> {
          long beganMs = sim.clock.nowMs();
          troubled.put(search, beganMs - startMs);
          search.then =
              _ ->
                  troubled.compute(
                      search, (_, at) -> sim.clock.nowMs() > beganMs + SECOND ? at : null);
        };
    run(forMs);
    traffic.stop();
    run(SECOND + 1);
    return troubled.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  @Test
  void newCopiesGoToMachinesThatHaveNone() {
    addNodes(18, 3);
    cluster(0, 0);
    collection(SHOP, 4, 2, MB);

    heat(SHOP);
    until(3 * SECOND, "more copies", () -> placed(SHOP) > 2);

    assertThat(machines(SHOP)).hasSize(sim.state(SHOP).placement().serving().size());
  }

  @Test
  void aSilentEntryThatPinsAHotCollectionHoldsUpNoWrite() {
    addNodes(NODES, 3);
    load(0.87, true);
    String name = names.getFirst();
    heat(name);
    until(10 * SECOND, "more copies", () -> offered(name) >= 6);
    List<Copy> serving = sim.state(name).placement().serving();
    sim.node(serving.getLast().node()).kill();

    Tally tally = sim.resetTally();
    sim.call(new Call.CompactAll(name));
    int shards = sim.state(name).spec().shards();
    for (int id = 0; id < 100; id++) {
      write(name, IntStream.range(shards, 2 * shards), 15_000);
      run(150);
    }

    assertThat(tally.refusedWrites).isZero();
    assertThat(tally.freshnessMs).hasSize(100).allMatch(ms -> ms < SECOND);
  }

  @Test
  void aWriteEvictsTheCopiesForHeatThatAreInItsWay() {
    cluster(2, GB);
    collection("hot", 30, 1, 10 * MB);
    // Its one shard cannot move out of the way instead.
    collection(SHOP, 1, 1, 0);
    served(SHOP, saved(write(SHOP, IntStream.range(0, 30), 10 * MB)), 10 * SECOND);
    heat("hot");
    until(10 * SECOND, "another copy", () -> offered("hot") == 2);

    served(SHOP, saved(write(SHOP, IntStream.range(40, 80), 10 * MB)), 10 * SECOND);

    assertNoSearchWasRefused();
  }

  /** Enough searches to use all the cores of two nodes. */
  private Traffic heat(String name) {
    Traffic traffic = keepSearching(10, name);
    traffic.micros = 160_000;
    return traffic;
  }

  private Set<String> machines(String name) {
    return sim.state(name).placement().entries().stream()
        .map(node -> sim.node(node).info.machine())
        .collect(Collectors.toSet());
  }

  private long placed(String name) {
    return sim.state(name).placement().all().stream().mapToLong(copy -> copy.shards().size()).sum()
        / sim.state(name).spec().shards();
  }

  /** The fewest copies of any shard that are in sync. */
  private long offered(String name) {
    List<Copy> inSync =
        status(name).placement().stream()
            .filter(copy -> copy.readable() > 0)
            .map(copy -> new Copy(copy.node(), copy.shards()))
            .toList();
    return sim.state(name).spec().allShards().stream()
        .mapToLong(shard -> inSync.stream().filter(copy -> copy.shards().contains(shard)).count())
        .min()
        .orElseThrow();
  }
}
