package dev.tidemark.bench.planner;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Times the promoting thread in a cell of Tidewell's shape. Seals and searches fall on collections
 * by Zipf's law, and the hot ones change. Every second brings a scrape and an index rebuild, and a
 * quarter of the way through the timed part a node fails.
 */
public final class PlannerBenchmark {
  private static final long HEAT_MOVES_MS = 20_000;

  /** The share of each node's core that searches use, on average. */
  private static final double MEAN_LOAD = 0.19;

  private static final int BULK_ROWS = 10_000;
  private static final long GROUP_BYTES = 2 << 20;
  private static final int LOADS_AT_ONCE = 64;

  /** {@code fill} is the share of all budgets that the copies take. */
  public record Size(int nodes, int collections, int rate, double fill) {}

  /**
   * What was measured. The turns and waits are by the wall clock.
   *
   * @param fill the share of all budgets that placed copies took at the end, with those for heat
   * @param turnCpuMaxMs the longest turn in CPU time, which leaves out collectors and other
   *     programs
   * @param queueP99Ms from a seal's arrival until its turn began
   * @param currentP99Ms from its arrival until the log had made it current. The modelled hops and
   *     commit take 3 ms of that.
   * @param sealCpuUs all the thread's CPU time, divided by the seals that were saved
   * @param repairMs from when the failed node's copies were due to be replaced until all were, or
   *     null if they were not by the end
   */
  public record Result(
      Size size,
      long seed,
      double fill,
      long seals,
      long refusedSeals,
      long jobs,
      double turnP99Ms,
      double turnMaxMs,
      double turnCpuMaxMs,
      double queueP99Ms,
      double queueMaxMs,
      double currentP50Ms,
      double currentP99Ms,
      double sealCpuUs,
      @Nullable Long repairMs) {}

  private final Size size;
  private final long seed;
  private final SplittableRandom random;
  private final ModelCluster cluster;
  private final List<String> byRank = new ArrayList<>();
  private final AtomicLong saved = new AtomicLong();
  private final AtomicLong refused = new AtomicLong();

  public PlannerBenchmark(Size size, long seed) {
    this.size = size;
    this.seed = seed;
    random = new SplittableRandom(seed);
    cluster = new ModelCluster(size.nodes());
  }

  public Result run(Duration warmUp, Duration timed, Consumer<String> progress)
      throws InterruptedException {
    try (cluster) {
      cluster.start();
      load();
      progress.accept("loaded to %.1f%%; warming up".formatted(100 * cluster.read(this::fill)));
      cluster.every(HEAT_MOVES_MS * 1_000, this::moveHeat);
      cluster.every(Math.max(1, 1_000_000 / size.rate()), this::seal);
      cluster.every(1_000_000, this::scrapeAndRebuild);
      Thread.sleep(warmUp);
      cluster.planner.read();
      cluster.promotions.read();
      saved.set(0);
      refused.set(0);
      long jobsBefore = cluster.read(() -> cluster.jobs);
      long endMs = PromotingThread.nowMs() + timed.toMillis();
      Thread.sleep(timed.dividedBy(4));
      Long repairMs = failNode(endMs);
      Thread.sleep(Math.max(0, endMs - PromotingThread.nowMs()));
      PromotingThread.Reading reading = cluster.planner.read();
      Histogram promotions = cluster.promotions.read();
      return new Result(
          size,
          seed,
          cluster.read(this::fill),
          saved.get(),
          refused.get(),
          cluster.read(() -> cluster.jobs) - jobsBefore,
          ms(reading.turns(), 99),
          ms(reading.turns(), 100),
          ms(reading.turnsCpu(), 100),
          ms(reading.sealWaits(), 99),
          ms(reading.sealWaits(), 100),
          ms(promotions, 50),
          ms(promotions, 99),
          reading.cpuNanos() / 1e3 / Math.max(1, saved.get()),
          repairMs);
    }
  }

  private static double ms(Histogram nanos, double percentile) {
    return nanos.getValueAtPercentile(percentile) / 1e6;
  }

  /** Creates collections of uneven sizes, the largest first, and gives each its rows. */
  private void load() throws InterruptedException {
    while (cluster.planner.call(new Call.Cluster()).join().nodesUp() < size.nodes()) {
      Thread.sleep(Timing.TICK_MS);
    }
    int[] weights = random.ints(size.collections(), 16, 16 * 10).sorted().toArray();
    double bytesEach =
        size.fill() * ModelCluster.BUDGET_BYTES * size.nodes() / 2 / IntStream.of(weights).sum();
    var loads = new ArrayDeque<CompletableFuture<?>>();
    for (int i = weights.length - 1; i >= 0; i--) {
      CollectionSpec spec = ModelData.spec("shop" + i, random.nextInt(16, 65));
      long bytes = (long) (bytesEach * weights[i]);
      byRank.add(spec.name());
      loads.add(
          cluster
              .planner
              .call(new Call.Create(spec, bytes))
              .thenComposeAsync(_ -> fill(spec.name(), bytes), cluster.thread));
      if (loads.size() >= LOADS_AT_ONCE) {
        loads.remove().join();
      }
    }
    loads.forEach(CompletableFuture::join);
    Collections.shuffle(byRank, random);
    while (cluster.read(
        () -> cluster.catalog.collections().stream().anyMatch(it -> it.current().through() == 0))) {
      Thread.sleep(Timing.TICK_MS);
    }
  }

  /** Segments as compaction leaves them, whose charges come to {@code bytes} with the summary's. */
  private CompletableFuture<Call.Saved> fill(String name, long bytes) {
    CollectionSpec spec = specOf(name);
    List<ShardSet> groups = spans(spec.shards(), bytes / spec.shards());
    double overheads = 1 + 1.0 / StoredObject.BYTES_PER_MARK + 1.0 / ModelData.ROW_BYTES;
    long length = (long) ((bytes - (2L * groups.size() + 1) * StoredObject.HEAP_BYTES) / overheads);
    int rows = (int) Math.max(1, length / spec.shards() / ModelData.ROW_BYTES);
    List<Content> segments =
        groups.stream()
            .map(group -> cluster.data.segment(spec, group, rows * group.size(), false))
            .toList();
    return cluster
        .planner
        .call(Call.Submit.of(spec, List.of(), new Change.Seal(segments), false))
        .exceptionallyComposeAsync(
            _ -> fill(name, bytes),
            CompletableFuture.delayedExecutor(
                Timing.TICK_MS, TimeUnit.MILLISECONDS, cluster.thread));
  }

  /** The runs of shards that share a segment once they are compacted. */
  public static List<ShardSet> spans(int shards, long shardBytes) {
    var groups = new ArrayList<ShardSet>();
    halve(0, shards, shardBytes, groups);
    return groups;
  }

  private static void halve(int from, int to, long shardBytes, List<ShardSet> groups) {
    if (to - from == 1 || (to - from) * shardBytes < GROUP_BYTES) {
      groups.add(ShardSet.range(from, to));
    } else {
      halve(from, (from + to) / 2, shardBytes, groups);
      halve((from + to) / 2, to, shardBytes, groups);
    }
  }

  private CollectionSpec specOf(String name) {
    return cluster.catalog.collection(name).orElseThrow().spec();
  }

  private double fill() {
    long bytes = 0;
    for (CollectionState state : cluster.catalog.collections()) {
      for (Copy copy : state.placement().serving()) {
        bytes += Footprint.charge(state.current(), copy.shards());
      }
    }
    return (double) bytes / size.nodes() / ModelCluster.BUDGET_BYTES;
  }

  private void moveHeat() {
    Collections.rotate(byRank, 7);
    double harmonic = IntStream.rangeClosed(1, byRank.size()).mapToDouble(i -> 1.0 / i).sum();
    var heat = new HashMap<String, Long>();
    for (String name : byRank) {
      heat.put(name, (long) (1e6 * MEAN_LOAD * size.nodes() / harmonic / (heat.size() + 1)));
    }
    cluster.heat = heat;
  }

  /** Of 1 to 200 rows, or one time in a hundred of {@link #BULK_ROWS}. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are counted.
  private void seal() {
    String name = byRank.get((int) Math.pow(byRank.size() + 1, random.nextDouble()) - 1);
    CollectionSpec spec = specOf(name);
    int rows = random.nextInt(100) == 0 ? BULK_ROWS : (int) Math.pow(200, random.nextDouble());
    ShardSet shards = ShardSet.EMPTY;
    for (int row = 0; row < Math.min(rows, 8 * spec.shards()); row++) {
      shards = shards.union(ShardSet.of(random.nextInt(spec.shards())));
    }
    var seal = new Change.Seal(List.of(cluster.data.segment(spec, shards, rows, true)));
    long sentAt = System.nanoTime();
    cluster
        .planner
        .call(Call.Submit.of(spec, List.of(), seal, false))
        .whenCompleteAsync(
            (answer, why) -> {
              (why == null ? saved : refused).incrementAndGet();
              if (why == null) {
                cluster.promotions.saved(name, answer.change(), sentAt);
              }
              cluster.data.replace(name, why == null ? rows : 0, random);
            },
            cluster.thread);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Only their cost matters.
  private void scrapeAndRebuild() {
    cluster.planner.call(new Call.Cluster());
    cluster.planner.call(new Call.ListCollections());
    cluster.planner.call(new Call.ListNodes());
    String name = byRank.get(random.nextInt(byRank.size()));
    var analyzer = new IndexSettings.Text(random.nextBoolean() ? "english" : "folded");
    cluster.planner.call(new Call.SetIndex(name, ModelData.TEXT, analyzer));
  }

  private @Nullable Long failNode(long endMs) throws InterruptedException {
    String id = "n" + (1 + Math.floorMod(seed, size.nodes()));
    cluster.after(0, () -> Objects.requireNonNull(cluster.nodes.get(id)).dead = true);
    cluster.planner.tell(planner -> planner.disconnected(id));
    long dueMs = PromotingThread.nowMs() + ModelCluster.REPLACE_AFTER_MS;
    for (long now = PromotingThread.nowMs(); now < endMs; now = PromotingThread.nowMs()) {
      if (cluster.read(
          () ->
              cluster.catalog.collections().stream()
                  .allMatch(state -> !state.placement().entries().contains(id)))) {
        return Math.max(0, now - dueMs);
      }
      Thread.sleep(Timing.TICK_MS);
    }
    return null;
  }
}
