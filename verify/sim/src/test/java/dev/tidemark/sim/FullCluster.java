package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Scripts on a cluster of Tidewell's shape: three zones, three nodes to a machine, and four
 * collections of uneven sizes to a node. The property {@code sim.nodes} sets its size.
 */
abstract class FullCluster extends Script {
  static final int NODES = Integer.getInteger("sim.nodes", 18);
  static final long BUDGET = 500 * MB;

  final List<String> names = IntStream.range(0, 4 * NODES).mapToObj(i -> "shop" + i).toList();

  /** The bytes of the rows that each collection was loaded with. */
  final Map<String, Long> sizes = new HashMap<>();

  void addNodes(int count, int zones) {
    for (int i = 0; i < count; i++) {
      int machine = sim.nodes.size() / 3;
      sim.addNode(BUDGET, "machine" + machine, "zone" + machine % zones);
    }
    run(SECOND);
  }

  /** Fills the nodes to {@code fill}, with or without telling the planner what is coming. */
  void load(double fill, boolean announced) {
    IntStream.range(0, Math.max(2, NODES / 8)).forEach(_ -> sim.addWorker());
    int[] shards = names.stream().mapToInt(_ -> sim.dice.between(16, 64)).toArray();
    int[] weights = names.stream().mapToInt(_ -> sim.dice.between(1, 10)).toArray();
    double each =
        fill
            * BUDGET
            * NODES
            / 2
            / IntStream.range(0, shards.length).map(i -> shards[i] * weights[i]).sum();
    for (int i = 0; i < shards.length; i++) {
      String name = names.get(i);
      int count = shards[i];
      long bytes = (long) (each * weights[i]);
      sizes.put(name, count * bytes);
      sim.client.call(
          new Call.Create(Client.spec(name, count, 2), announced ? count * bytes : 0),
          _ ->
              sim.client.load(name, () -> sim.client.rows(IntStream.range(0, count), bytes, false)),
          why -> {
            throw why;
          });
      run(announced ? 1 : 50);
    }
    sim.await(600 * SECOND, sim.convergence::unsettled);
    figure(
        "fill",
        sim.nodes.stream().mapToLong(node -> node.memory().bytes()).sum() / (1.0 * NODES * BUDGET));
  }

  /** How many shards have all their serving copies in one zone, or on one machine. */
  long shardsInOne(Function<NodeInfo, String> place) {
    long count = 0;
    for (CollectionState state : sim.log.catalog.collections()) {
      List<Copy> serving = state.placement().serving();
      count +=
          state.spec().allShards().stream()
              .filter(
                  shard ->
                      serving.stream()
                              .filter(copy -> copy.shards().contains(shard))
                              .map(copy -> place.apply(sim.node(copy.node()).info))
                              .distinct()
                              .count()
                          < 2)
              .count();
    }
    return count;
  }

  long copies() {
    return sim.log.catalog.collections().stream()
        .mapToLong(state -> state.placement().serving().size())
        .sum();
  }

  /** Cuts a zone's nodes off from every other process, and returns the way to mend that. */
  Runnable cutOff(String zone) {
    List<SimNode> inside =
        sim.nodes.stream().filter(node -> node.info.zone().equals(zone)).toList();
    var outside = new ArrayList<>(sim.servers());
    outside.removeAll(inside);
    sim.network.cut(inside, outside);
    sim.network.cut(outside, inside);
    return sim.network::heal;
  }
}
