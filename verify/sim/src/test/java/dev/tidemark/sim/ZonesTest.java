package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard's copies lie on different machines and in different zones, however full the nodes. */
class ZonesTest extends FullCluster {
  @Test
  void aFullClusterServesEveryShardWithoutAZone() {
    addNodes(NODES, 3);
    load(0.87, true);
    assertApart("loading");

    Runnable mend = cutOff("zone0");
    run(2 * SECOND);
    // Their inputs stay pinned by the entries that were cut off, so they free nothing for 20 s.
    names.stream().limit(NODES).forEach(name -> sim.client.order(new Call.CompactAll(name)));
    run(3 * SECOND);
    assertAllServedOutside("zone0");
    run(30 * SECOND);
    mend.run();
    run(3 * SECOND);

    awaitApart("the zone's return");
    cutOff("zone1");
    run(3 * SECOND);
    assertAllServedOutside("zone1");
  }

  @Test
  void aRewriteThatASilentEntryPinsLeavesRoomForSeals() {
    cluster(2, GB);
    collection(SHOP, 60, 2, 14 * MB);
    cutOff("zone0");

    sim.call(new Call.CompactAll(SHOP));
    run(5 * SECOND);

    served(SHOP, saved(write(SHOP, IntStream.range(60, 62), 10 * MB)), 2 * SECOND);
  }

  @Test
  void growthAndDrainsKeepCopiesApart() {
    addNodes(NODES, 3);
    load(0.85, false);
    awaitApart("unannounced growth");

    keepSearching(10, names.toArray(String[]::new));
    for (int node = 0; node < NODES / 18; node++) {
      sim.call(new Call.Drain(sim.nodes.get(node).name, true));
    }
    sim.await(120 * SECOND, sim.convergence::unsettled);

    awaitApart("drains");
    assertNoSearchWasRefused();
  }

  @Test
  void aFullClusterThatLearnsOfItsZonesSortsItselfOut() {
    addNodes(NODES, 1);
    load(0.87, true);
    for (SimNode node : sim.nodes) {
      node.restartIn("zone" + sim.nodes.indexOf(node) / 3 % 3);
    }
    assertThat(shardsInOne(NodeInfo::zone)).isPositive();
    // The moves would otherwise be over before the nodes are all back, and no search would meet
    // one.
    sim.store.slow = true;
    run(1_500);
    until(
        SECOND,
        "a move",
        () ->
            sim.log.catalog.collections().stream()
                .anyMatch(it -> !it.placement().moving().isEmpty()));
    keepSearching(10, names.toArray(String[]::new));

    awaitApart("relabelling");
    assertNoSearchWasRefused();
  }

  @Test
  void copiesShareAZoneOnlyWhileNoOtherHasRoomAndStatusSaysSo() {
    sim.addNode(GB, "a", "east");
    sim.addNode(GB, "b", "east");
    sim.addNode(MB, "c", "west");
    cluster(0, 0);
    collection(SHOP, 4, 2, 10 * MB);
    run(SECOND);

    assertThat(status(SHOP).state()).isEqualTo(State.SETTLED);
    assertThat(status(SHOP).waits())
        .extracting(Wait::message)
        .containsExactly("shards 0-3 have more than one copy in zone east");

    assertThat(sim.call(new Call.Cluster()).crowded()).isOne();

    sim.addNode(GB, "d", "west");
    awaitApart("a node with room");
    assertThat(status(SHOP).waits()).isEmpty();
    assertThat(sim.call(new Call.Cluster()).crowded()).isZero();
  }

  @Test
  void aSecondMachineTakesACopyOfEachShard() {
    sim.addNode(GB, "a", "");
    sim.addNode(GB, "a", "");
    cluster(0, 0);
    collection(SHOP, 4, 2, 10 * MB);
    keepSearching(10, SHOP);

    sim.addNode(GB, "b", "");

    until(5 * SECOND, "the move", () -> shardsInOne(NodeInfo::machine) == 0);
    settle();
    assertNoSearchWasRefused();
  }

  private void awaitApart(String after) {
    figure("shards in one zone after " + after, shardsInOne(NodeInfo::zone));
    figure("ms to part them", until(120 * SECOND, "zones", () -> shardsInOne(NodeInfo::zone) == 0));
    sim.await(120 * SECOND, sim.convergence::unsettled);
    assertApart(after);
  }

  private void assertApart(String after) {
    figure("copies after " + after, copies());
    assertThat(shardsInOne(NodeInfo::zone)).as("in one zone after " + after).isZero();
    assertThat(shardsInOne(NodeInfo::machine)).as("on one machine after " + after).isZero();
  }

  /** Every collection takes a seal, and then answers with it. */
  private void assertAllServedOutside(String zone) {
    var writes = new ArrayList<Client.Write>();
    names.forEach(name -> writes.add(write(name, IntStream.of(100_000), Row.BYTES)));
    run(2 * SECOND);
    List<SimSearch> searches = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      SimNode entry =
          sim.state(names.get(i)).placement().entries().stream()
              .map(sim::node)
              .filter(node -> !node.info.zone().equals(zone))
              .findFirst()
              .orElseThrow();
      var read = new Read.Current(0L, saved(writes.get(i)), false);
      searches.add(new SimSearch(sim, entry, names.get(i), read).start());
    }
    run(SECOND);
    assertThat(searches.stream().filter(search -> search.answer == null))
        .extracting(search -> search.collection + ": " + status(search.collection).waits())
        .isEmpty();
  }
}
