package dev.tidemark.bench.big;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.client.Admin;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** A cluster whose workers and nodes reach the store through a proxy for each role. */
final class BigCluster implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);

  private final BigPlan plan;
  private final String prefix = UUID.randomUUID().toString();
  private final ObjectStore store;
  private final CountingProxy workers;
  private final CountingProxy nodes;
  private final LocalCluster local;
  private final TidemarkClient client;
  private volatile boolean settling;

  BigCluster(BigPlan plan, Path dir, int nodeCount) throws IOException {
    this.plan = plan;
    store = ObjectStore.open(locationAt(plan.endpoint().toString()));
    workers = new CountingProxy(plan.endpoint());
    nodes = new CountingProxy(plan.endpoint());
    String conditions = "--store-conditions=" + plan.storeConditions();
    String engine = "--engine=" + MappingEngine.NAME + "=" + MappingEngine.command();
    local =
        LocalCluster.in(dir)
            .nodes(nodeCount)
            .memory(plan.nodeBytes())
            .store(locationAt(workers.url()))
            .nodesReachStoreAt(locationAt(nodes.url()))
            .arguments(Role.WORKER, conditions, "--slots=" + plan.workerSlots())
            .arguments(Role.NODE, conditions, engine)
            .jvmFlags(Role.WORKER, "-Xmx" + (plan.workerHeapBytes() >> 20) + "m")
            .faultHooks(true)
            .eventLogs(false)
            .start();
    client =
        TidemarkClient.builder(List.of(local.url().toString())).timeout(BigPlan.PATIENCE).build();
  }

  private String locationAt(String endpoint) {
    return "s3://tidemark-big/" + prefix + "?region=us-east-1&endpoint=" + endpoint;
  }

  BigPlan plan() {
    return plan;
  }

  LocalCluster local() {
    return local;
  }

  ObjectStore store() {
    return store;
  }

  TidemarkClient client() {
    return client;
  }

  Admin admin() {
    return client.admin();
  }

  CollectionStatus status() {
    return admin().status(BigCollection.NAME);
  }

  /** The bytes that have passed between the cluster and the store. */
  record Moved(long readByWorkers, long writtenByWorkers, long readByNodes) {
    Moved since(Moved before) {
      return new Moved(
          readByWorkers - before.readByWorkers,
          writtenByWorkers - before.writtenByWorkers,
          readByNodes - before.readByNodes);
    }
  }

  Moved moved() {
    return new Moved(workers.bytesRead(), workers.bytesWritten(), nodes.bytesRead());
  }

  /** Overrides the plan's conditions for one process, which need not have started yet. */
  void setStoreConditions(String process, String overrides) {
    setFaults(process, overrides, Map.of());
  }

  /** The same, for a node that then gets no object from a worker or another node either. */
  void confineToStore(String node, String overrides) {
    setFaults(node, overrides, Map.of("delivery_loss", 1.0));
  }

  private void setFaults(String process, String overrides, Map<String, Double> knobs) {
    Path file = local.nodes().getFirst().faultsFile().resolveSibling(process + ".json");
    try {
      new FaultPlan(Set.of(), Set.of(), Map.of(), 0, overrides, knobs).writeTo(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Clock.sleep(POLL.multipliedBy(2));
  }

  void await(String what, BooleanSupplier condition) {
    if (!Clock.await(
        BigPlan.PATIENCE, POLL, () -> condition.getAsBoolean() || failIfWorkerDied())) {
      throw new IllegalStateException("gave up waiting until " + what + ": " + status().waits());
    }
  }

  private boolean failIfWorkerDied() {
    if (!local.process("w1").isAlive()) {
      throw new IllegalStateException("the worker has exited: see " + local.process("w1").log());
    }
    return false;
  }

  /** Waits until all is served and compacted. That takes a pause in the small writes. */
  CollectionStatus settle() {
    settling = true;
    await("it has settled", () -> status().state() == State.SETTLED);
    settling = false;
    return status();
  }

  boolean isSettling() {
    return settling;
  }

  @Override
  public void close() throws IOException {
    try (store;
        workers;
        nodes;
        local) {
      client.abort();
    }
  }
}
