package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Full nodes are left about the same room, once their small writes have what they need. */
class BalanceTest extends FullCluster {
  private static final long ROW_BYTES = 100 * Row.BYTES;

  /** What the simulator's segments take over their rows. */
  private static final double OVERHEAD = 1.02;

  private Map<String, List<Copy>> seen = Map.of();
  private boolean feeds = true;

  @Test
  void theFullestNodeIsCloseToTheMedianAlsoAfterADoublingAndADrain() {
    addNodes(NODES, 3);
    load(0.833, true);
    long parts = copies();
    assertEven(sim.nodes);

    addNodes(NODES, 3);
    rest();
    sim.nodes.subList(0, NODES).forEach(node -> sim.client.order(new Call.Drain(node.name, true)));
    assertEven(sim.nodes.subList(NODES, 2 * NODES));

    assertThat(copies()).as("parts").isLessThanOrEqualTo(parts + parts / 50);
    assertThat(movesIn(60 * SECOND)).isZero();
  }

  @Test
  void aSwapThatLosesItsLeaderIsFinishedByTheNext() {
    addNodes(NODES, 3);
    load(0.833, true);
    addNodes(NODES, 3);
    sim.store.slow = true;
    sim.nodes.subList(0, NODES).forEach(node -> sim.client.order(new Call.Drain(node.name, true)));

    for (int times = 0; times < 8; times++) {
      run(sim.dice.between(500, 2_000));
      failOver();
    }

    assertEven(sim.nodes.subList(NODES, 2 * NODES));
  }

  @Test
  void aSteadyFeedMovesLittleOnceItHasRoom() {
    addNodes(NODES, 3);
    load(0.833, true);
    rest();
    String name = names.getFirst();

    feed(name);
    figure("moves for the feed", movesIn(30 * SECOND));
    Tally tally = sim.resetTally();

    assertThat(movesIn(40 * SECOND)).isLessThanOrEqualTo(4);
    assertThat(tally.refusedWrites).isZero();
    double median = median(sim.nodes);
    assertThat(sim.state(name).placement().entries())
        .allSatisfy(node -> assertThat(besideFeed(node)).isLessThan(median - 0.015));
  }

  @Test
  void copiesThatAreMadeAgainAfterALostZoneLeaveAFeedItsRoom() {
    addNodes(NODES, 3);
    load(0.833, true);
    String name = names.getFirst();
    feed(name);
    run(20 * SECOND);

    sim.nodes.stream().filter(node -> node.info.zone().equals("zone0")).forEach(SimNode::kill);
    run(45 * SECOND);

    List<SimNode> left = sim.nodes.stream().filter(SimNode::up).toList();
    assertThat(fills(left).getAverage()).as("they were made again").isGreaterThan(0.9);
    for (SimNode node : left) {
      CollectionState fed = sim.state(name);
      double share = 1.0 * fed.placement().servedBy(node.name).size() / fed.spec().shards();
      assertThat(0.94 - besideFeed(node.name)).isGreaterThan(0.02 * share);
    }
  }

  @Test
  void aCopyForHeatGivesWayToAFeedThatBeginsBesideIt() {
    cluster(2, BUDGET);
    collection("hot", 10, 1, 15 * MB);
    collection(SHOP, 1, 1, 0);
    served(SHOP, saved(write(SHOP, IntStream.range(0, 30), 10 * MB)), 10 * SECOND);
    keepSearching(10, "hot").micros = 80_000;
    until(10 * SECOND, "another copy", () -> sim.state("hot").placement().serving().size() == 2);

    feed(SHOP);

    until(10 * SECOND, "it to go", () -> sim.state("hot").placement().serving().size() == 1);
    assertThat(sim.tally.refusedWrites).isZero();
    assertThat(movesIn(20 * SECOND)).isZero();
  }

  @Test
  void aSecondCopyThatIsAskedForWaitsUntilAFeedNoLongerNeedsItsRoom() {
    cluster(2, BUDGET);
    List.of("other", SHOP).forEach(name -> collection(name, 1, 1, 0));
    served("other", saved(write("other", IntStream.range(0, 30), 5 * MB)), 10 * SECOND);
    served(SHOP, saved(write(SHOP, IntStream.range(0, 30), 10 * MB)), 10 * SECOND);
    feed(SHOP);
    run(10 * SECOND);

    sim.call(new Call.SetCopies("other", 2));
    run(5 * SECOND);
    assertThat(sim.state("other").placement().serving()).hasSize(1);

    feeds = false;
    until(300 * SECOND, "its copy", () -> sim.state("other").placement().serving().size() == 2);
  }

  /** Writes the same few rows again and again, about a hundredth of a node's worth each second. */
  private void feed(String name) {
    sim.client.appends = true;
    sim.repeatUntil(
        () -> !feeds,
        50,
        () -> write(name, IntStream.of(100_000 + sim.dice.between(0, 39)), ROW_BYTES));
  }

  /** The fill of a node without the rows that a feed has written. */
  private double besideFeed(String node) {
    long bytes = 0;
    for (String each : names) {
      var shards = sim.state(each).placement().servedBy(node);
      bytes += sizes.get(each) * shards.size() / sim.state(each).spec().shards();
    }
    return OVERHEAD * bytes / BUDGET;
  }

  private void assertEven(List<SimNode> nodes) {
    rest();
    DoubleSummaryStatistics fills = fills(nodes);
    figure("fills", fills);
    assertThat(fills.getAverage()).isBetween(0.84, 0.86);
    assertThat(fills.getMax() - median(nodes)).isLessThan(0.03);
    assertThat(median(nodes) - fills.getMin()).as("the reserve").isGreaterThan(0.08);
  }

  /** The few nodes that keep the reserve for heat pull the mean down, and not this. */
  private static double median(List<SimNode> nodes) {
    long[] bytes = nodes.stream().mapToLong(node -> node.memory().bytes()).sorted().toArray();
    return 1.0 * bytes[bytes.length / 2] / BUDGET;
  }

  private static DoubleSummaryStatistics fills(List<SimNode> nodes) {
    return nodes.stream()
        .mapToDouble(node -> 1.0 * node.memory().bytes() / BUDGET)
        .summaryStatistics();
  }

  private void rest() {
    for (int tries = 0; movesIn(5 * SECOND) > 0; tries++) {
      assertThat(tries).as("moves end").isLessThan(24);
    }
  }

  /** Runs for some time, and counts how often a collection's serving copies changed. */
  private int movesIn(long ms) {
    int moves = 0;
    look();
    for (long left = ms; left > 0; left -= 100) {
      run(100);
      moves += look();
    }
    return moves;
  }

  private int look() {
    Map<String, List<Copy>> before = seen;
    seen = new HashMap<>();
    sim.log
        .catalog
        .collections()
        .forEach(it -> seen.put(it.spec().name(), it.placement().serving()));
    return (int) seen.keySet().stream().filter(it -> !seen.get(it).equals(before.get(it))).count();
  }
}
