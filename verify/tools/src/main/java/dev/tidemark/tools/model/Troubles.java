package dev.tidemark.tools.model;

import dev.tidemark.local.ClusterFile;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Restarts and slow loads, one after another. Each is healed before the next begins. */
record Troubles(LaunchedCluster cluster, SplittableRandom random, Consumer<String> recorder) {
  private static final String SLOW_STORE = "p50_ms=500,p99_ms=1500";

  void causeUntil(BooleanSupplier over) throws IOException, InterruptedException {
    List<ClusterFile.Entry> nodes = cluster.processes(Role.NODE);
    while (!over.getAsBoolean()) {
      Thread.sleep(random.nextInt(100, 1_000));
      switch (random.nextInt(8)) {
        case 0, 1 -> restart(one(Role.NODE));
        case 2 -> restart(one(Role.COORDINATOR));
        case 3 -> restart(random.nextBoolean() ? nodes : one(Role.WORKER));
        case 4, 5 -> slow(nodes, Map.of(), SLOW_STORE);
        case 6 -> slow(one(random.nextBoolean() ? Role.NODE : Role.WORKER), Map.of(), SLOW_STORE);
        default ->
            slow(
                cluster.processes(Role.COORDINATOR),
                Map.of(one(Role.NODE).getFirst().id(), 300L),
                "");
      }
    }
  }

  private List<ClusterFile.Entry> one(Role role) {
    List<ClusterFile.Entry> all = cluster.processes(role);
    return List.of(all.get(random.nextInt(all.size())));
  }

  private void restart(List<ClusterFile.Entry> victims) throws IOException, InterruptedException {
    recorder.accept("restarts " + idsOf(victims));
    cluster.restart(victims);
  }

  private void slow(List<ClusterFile.Entry> victims, Map<String, Long> delayToMs, String store)
      throws IOException, InterruptedException {
    recorder.accept("slows %s: %s".formatted(idsOf(victims), store.isEmpty() ? delayToMs : store));
    for (ClusterFile.Entry victim : victims) {
      cluster.setFaults(victim, new FaultPlan(Set.of(), Set.of(), delayToMs, 0, store, Map.of()));
    }
    Thread.sleep(random.nextInt(500, 2_000));
    for (ClusterFile.Entry victim : victims) {
      cluster.setFaults(victim, FaultPlan.NONE);
    }
  }

  private static List<String> idsOf(List<ClusterFile.Entry> processes) {
    return processes.stream().map(ClusterFile.Entry::id).toList();
  }
}
