package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.IndexSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One seed of a cluster that is hard to pack. Its nodes are small, nobody says how large a
 * collection will be, one shard may take a third of a node, and rewriting rows changes their size.
 * It is filled a batch at a time, worked on under faults, and must come to rest with all its
 * copies.
 */
final class PackedRun {
  private static final long BUDGET = 32 << 20;
  private static final long ROW_BYTES = 16 << 10;
  private static final int BATCH_ROWS = 16;
  private static final List<Integer> SHARDS = List.of(8, 16, 4, 32, 1, 8);

  final Simulation sim;
  private final Dice dice;
  private final List<String> names = new ArrayList<>();
  private int rows;
  private boolean healed;

  PackedRun(long seed) {
    dice = new Dice(seed);
    sim = new Simulation(dice, PlannerSettings.DEFAULTS);
    sim.engine.sizesVary = true;
  }

  void run() {
    fill();
    Traffic traffic = new Traffic(sim).start(300, () -> dice.pick(names));
    traffic.cursors = dice.pick(List.of(0.0, 0.5));
    var faults = new Faults(sim);
    repeat(dice.spread(100, 1_000), this::overwrite);
    repeat(dice.spread(2_000, 10_000), this::operate);
    repeat(
        dice.spread(2_000, 20_000), () -> faults.inject(dice.pick(List.of(Faults.Kind.values()))));
    sim.clock.run(dice.spread(5_000, 40_000));
    healed = true;
    traffic.stop();
    faults.heal();
    sim.clock.run(1_000);
    sim.clock.repeat(() -> 500, sim.convergence::endDrains);
    sim.convergence.require();
    names.forEach(name -> new PatientWriter(sim).save(name, rows, ROW_BYTES));
    sim.convergence.require();
  }

  private void fill() {
    int nodes = dice.between(4, 6);
    IntStream.range(0, nodes).forEach(_ -> sim.addNode(BUDGET));
    IntStream.range(0, 2).forEach(_ -> sim.addWorker());
    sim.clock.run(300);
    int first = dice.between(0, SHARDS.size() - 1);

    for (int i = 0; i <= nodes; i++) {
      int copies = dice.chance(0.2) ? 3 : 2;
      names.add("c" + (char) ('a' + i));
      int shards = SHARDS.get((first + i) % SHARDS.size());
      sim.call(new Call.Create(Client.spec(names.getLast(), shards, copies), 0));
    }
    double fill = dice.pick(List.of(0.8, 0.85));
    var writer = new PatientWriter(sim);
    for (; askedBytes() < fill * nodes * BUDGET; rows += BATCH_ROWS) {
      for (String name : names) {
        writer.save(name, () -> IntStream.range(rows, rows + BATCH_ROWS), ROW_BYTES);
      }
      sim.await(Convergence.SERVE_MS, sim.convergence::unserved);
      sim.clock.run(dice.between(0, 500));
      if (askedBytes() >= fill * nodes * BUDGET) {
        sim.convergence.require(); // Compaction may free some of it.
      }
    }
  }

  private long askedBytes() {
    long bytes = 0;
    for (CollectionState state : sim.log.catalog.collections()) {
      bytes += state.spec().copies() * Footprint.charge(state.current(), state.spec().allShards());
    }
    return bytes;
  }

  private void overwrite() {
    IntStream ids = IntStream.generate(() -> dice.between(0, rows - 1)).limit(dice.spread(1, 8));
    sim.client.write(dice.pick(names), sim.client.rows(ids.distinct(), ROW_BYTES, false));
  }

  private void operate() {
    String name = dice.pick(names);
    var analyzer = new IndexSettings.Text(dice.pick(List.of("standard", "english")));
    sim.client.order(
        dice.pick(
            List.<Call<?>>of(
                new Call.CompactAll(name),
                new Call.SetIndex(name, Client.TEXT, analyzer),
                new Call.Drain(dice.pick(sim.nodes).name, dice.chance(0.5)))));
  }

  private void repeat(long meanGapMs, Runnable action) {
    sim.repeatUntil(() -> healed, meanGapMs, action);
  }
}
