package dev.tidemark.sim;

import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.IndexSettings;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A large cluster without faults: collections of 16 to 64 shards and two copies, in segments of up
 * to 512 MB that fill 85% of every node, under skewed seals, searches and a rolling index rebuild.
 * Every check of a random seed applies.
 */
public record Tidewell(int nodes, int collections, int sealsPerSecond) {

  private static final long BUDGET_BYTES = 64L << 30;
  private static final double FILL = 0.85;

  /** The ids of each shard that small seals write, after the one that stands for its bulk. */
  private static final int SMALL_IDS = 8;

  /**
   * What was measured while the seals ran.
   *
   * @param plannerMicros real time inside the planner for each seal, with all its other work
   * @param p99Ms simulated time from the offer of a seal until a version with it became current
   * @param failoverMs from the leader's crash until a seal offered then was current
   * @param failoverMicros real time inside the new planner meanwhile
   */
  public record Result(
      long seals,
      long refusedSeals,
      long answers,
      long refusals,
      double fill,
      long plannerMicros,
      long p50Ms,
      long p99Ms,
      long maxMs,
      long failoverMs,
      long failoverMicros) {}

  /** Loads the cluster, runs it, fails its leader over, and requires it to settle. */
  public Result run(long seed, int seconds) {
    var sim = new Simulation(new Dice(seed), PlannerSettings.DEFAULTS);
    sim.store.slow = true;
    load(sim);
    double fill =
        sim.nodes.stream().mapToLong(node -> node.memory().bytes()).average().orElseThrow()
            / BUDGET_BYTES;

    Tally tally = sim.resetTally();
    Traffic traffic = new Traffic(sim).start(1, () -> skewed(sim));
    long endMs = sim.clock.nowMs() + 1_000L * seconds;
    for (int i = 0; i < sealsPerSecond * seconds; i++) {
      sim.clock.after(sim.dice.between(0, 1_000 * seconds), () -> seal(sim, skewed(sim)));
    }
    sim.clock.repeat(() -> 5_000, () -> sim.clock.nowMs() < endMs && rebuild(sim));
    sim.clock.run(1_000L * seconds);
    long plannerNanos = tally.plannerNanos;
    traffic.stop();
    sim.await(Convergence.SERVE_MS, sim.convergence::unserved);

    Tally failover = sim.resetTally();
    SimCoordinator leader = Objects.requireNonNull(sim.log.leader);
    leader.crash();
    seal(sim, name(0));
    sim.await(Convergence.SERVE_MS, () -> failover.freshnessMs.isEmpty() ? "a promotion" : null);
    var result =
        new Result(
            tally.seals,
            tally.refusedWrites,
            tally.answers,
            tally.refusals,
            fill,
            plannerNanos / 1_000 / tally.seals,
            tally.freshnessMs(0.5),
            tally.freshnessMs(0.99),
            tally.freshnessMs(1),
            failover.freshnessMs(1),
            failover.plannerNanos / 1_000);
    leader.start();
    sim.convergence.require();
    return result;
  }

  private void load(Simulation sim) {
    for (int i = 0; i < nodes; i++) {
      sim.addNode(BUDGET_BYTES);
    }
    for (int i = 0; i < Math.max(2, nodes / 8); i++) {
      sim.addWorker();
    }
    sim.clock.run(1_000);
    long bytes = (long) (FILL * BUDGET_BYTES * nodes / collections / 2);
    for (int i = 0; i < collections; i++) {
      String name = name(i);
      int shards = sim.dice.between(16, 64);
      sim.client.call(
          new Call.Create(Client.spec(name, shards, 2), bytes),
          _ ->
              sim.client.load(
                  name, () -> sim.client.rows(IntStream.range(0, shards), bytes / shards, false)),
          why -> {
            throw why;
          });
      sim.clock.run(i % 4 == 0 ? 1 : 0);
    }
    sim.await(600_000, sim.convergence::unsettled);
  }

  /** Mostly a few rows on one shard; a tenth across all shards; one in a hundred of 3 MB. */
  private static void seal(Simulation sim, String collection) {
    int shards = sim.state(collection).spec().shards();
    int first = shards * sim.dice.between(1, SMALL_IDS);
    int shard = sim.dice.between(0, shards - 1);
    int kind = sim.dice.between(0, 99);
    IntStream ids =
        kind < 10 ? IntStream.range(first, first + shards) : IntStream.of(first + shard);
    sim.client.write(
        collection,
        kind == 99
            ? sim.client.rows(IntStream.of(shards * (SMALL_IDS + 1) + shard), 3_000_000, false)
            : sim.client.rows(ids, 4 * Row.BYTES, false));
  }

  private boolean rebuild(Simulation sim) {
    String collection = name(sim.dice.between(0, collections - 1));
    sim.client.order(new Call.SetIndex(collection, Client.TEXT, new IndexSettings.Text("english")));
    return true;
  }

  /** Close to Zipf with exponent 1. */
  private String skewed(Simulation sim) {
    return name((int) sim.dice.spread(1, collections) - 1);
  }

  private static String name(int rank) {
    return "shop" + rank;
  }
}
