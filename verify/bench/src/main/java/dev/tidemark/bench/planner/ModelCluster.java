package dev.tidemark.bench.planner;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.Planner;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.NodeInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * All that a planner talks to: the log, nodes and workers. They share one thread, which alone
 * touches this class's state, and answer after fixed delays.
 */
final class ModelCluster implements Planner.Io, AutoCloseable {
  static final long BUDGET_BYTES = 200 << 20;

  /** Shorter than the default, so that a run sees the repair. */
  static final long REPLACE_AFTER_MS = 5_000;

  private static final long COMMIT_MS = 2;
  private static final long HOP_MS = 1;
  private static final long JOB_MS = 60;
  private static final int NODES_PER_MACHINE = 12;
  private static final int NODES_PER_WORKER = 25;
  private static final int ZONES = 3;

  final Catalog catalog = new Catalog();
  final ModelData data = new ModelData(catalog);
  final Map<String, ModelNode> nodes = new LinkedHashMap<>();
  final PromotionTimes promotions = new PromotionTimes(catalog);
  final PromotingThread planner;
  final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  /** By collection, the CPU microseconds a second that its searches take on all its nodes. */
  Map<String, Long> heat = Map.of();

  long jobs;

  private final ExecutorService advisers = Executors.newCachedThreadPool();
  private final Map<String, Set<Long>> running = new LinkedHashMap<>();
  private final Set<ModelNode> heatDue = new HashSet<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  ModelCluster(int nodeCount) {
    PlannerSettings usual = PlannerSettings.DEFAULTS;
    var settings = new PlannerSettings(REPLACE_AFTER_MS, usual.epochMs(), usual.maxSegmentBytes());

    planner =
        new PromotingThread(
            () -> new Planner(new Catalog(), settings, this, PromotingThread.nowMs()));
    int perMachine = Math.clamp(nodeCount / (2 * ZONES), 1, NODES_PER_MACHINE);
    for (int i = 0; i < nodeCount; i++) {
      String id = "n" + (i + 1);
      int machine = i / perMachine;
      var info = new NodeInfo(id, id, id, "m" + machine, "z" + machine % ZONES, BUDGET_BYTES, 1);
      nodes.put(id, new ModelNode(info));
      planner.tell(leader -> leader.connected(id));
    }
    for (int i = 0; i <= nodeCount / NODES_PER_WORKER; i++) {
      running.put("w" + i, new LinkedHashSet<>());
    }
  }

  void start() {
    planner.start();
    every(Timing.HEARTBEAT_MS * 1_000, this::beat);
    every(1_000_000, () -> heatDue.addAll(nodes.values()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A task that throws fails the run.
  void after(long ms, Runnable task) {
    thread.schedule(checked(task), ms, TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void every(long micros, Runnable task) {
    thread.scheduleAtFixedRate(checked(task), 0, micros, TimeUnit.MICROSECONDS);
  }

  private Runnable checked(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | AssertionError e) {
        failure.completeExceptionally(e);
      }
    };
  }

  /** Works something out on the cluster's thread. It throws if the run has failed. */
  <T> T read(Supplier<T> reading) {
    planner.requireAlive();
    failure.getNow(null);
    return CompletableFuture.supplyAsync(reading, thread).join();
  }

  private void beat() {
    running.forEach(
        (id, its) -> {
          var beat = new FromPeer.WorkerBeat(id, 4, catalog.term(), List.copyOf(its), null);
          planner.tell(leader -> leader.receive(id, beat));
        });
  }

  @Override
  public void append(RecordBatch batch) {
    after(
        COMMIT_MS,
        () -> {
          catalog.apply(batch);
          batch.records().forEach(promotions::committed);
          planner.tell(Planner::committed);
        });
  }

  @Override
  public void confirm() {
    after(COMMIT_MS, () -> planner.tell(Planner::confirmed));
  }

  @Override
  public void consult(Adviser.Question question) {
    advisers.execute(
        checked(
            () -> {
              question.think();
              planner.tell(_ -> question.conclude());
            }));
  }

  @Override
  public void send(String peer, ToPeer message) {
    after(HOP_MS, () -> deliver(peer, message));
  }

  private void deliver(String peer, ToPeer message) {
    ModelNode node = nodes.get(peer);
    if (message instanceof ToPeer.Work work) {
      Objects.requireNonNull(running.get(peer)).add(work.id());
      after(JOB_MS, () -> finish(peer, work));
    } else if (node != null && !node.dead) {
      FromPeer answer =
          node.receive(message, data::takeWaste, () -> heatDue.remove(node) ? heatOf(node) : null);
      if (answer != null) {
        planner.tell(leader -> leader.receive(peer, answer));
      }
    }
  }

  private Map<String, Long> heatOf(ModelNode node) {
    var its = new HashMap<String, Long>();
    for (String name : node.collections()) {
      Placement placement = catalog.collection(name).orElseThrow().placement();
      int all = placement.serving().stream().mapToInt(copy -> copy.shards().size()).sum();
      int own = placement.servedBy(node.info.id()).size();
      its.put(name, heat.getOrDefault(name, 0L) * own / Math.max(1, all));
    }
    return its;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The planner hears of a failure.
  private void finish(String worker, ToPeer.Work work) {
    jobs++;
    data.outcome(work.job())
        .map(planner::call)
        .orElse(CompletableFuture.completedFuture(null))
        .whenCompleteAsync(
            (_, why) -> {
              Objects.requireNonNull(running.get(worker)).remove(work.id());
              var ended =
                  new FromPeer.JobEnded(
                      work.term(), work.id(), why == null ? null : why.toString(), null);
              planner.tell(leader -> leader.receive(worker, ended));
            },
            thread);
  }

  @Override
  public void close() {
    planner.close();
    thread.shutdownNow();
    advisers.shutdownNow();
  }
}
