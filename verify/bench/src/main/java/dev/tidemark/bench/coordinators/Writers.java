package dev.tidemark.bench.coordinators;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.bench.prices.PriceFeed;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.workload.Arrivals;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Offers the writes of {@code prices} open loop, each through a random node and under a random key.
 * Their lines are drawn and checked beforehand, which would otherwise take cores of their own.
 */
final class Writers {
  /** How many different writes there are for each number of shards. */
  private static final int BODIES = 512;

  private static final int MAX_AT_ONCE = 200_000;
  private static final long RETRY_MS = 50;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private record Body(int bytes, List<ShardLines> lines) {}

  final LongAdder saved = new LongAdder();
  final LongAdder unsaved = new LongAdder();

  private final Workload workload;
  private final long seed;
  private final List<Dataset> datasets;
  private final Stage stage;
  private final Map<Integer, List<Body>> bodiesByShards = new HashMap<>();
  private final Map<String, Long> refusals = new ConcurrentHashMap<>();
  private final Semaphore room = new Semaphore(MAX_AT_ONCE);

  Writers(Workload workload, long seed, List<Dataset> datasets, Stage stage) {
    this.workload = workload;
    this.seed = seed;
    this.datasets = datasets;
    this.stage = stage;
    datasets.forEach(each -> bodiesByShards.computeIfAbsent(each.shards(), _ -> draw(each)));
  }

  static CollectionSpec specOf(Dataset dataset) {
    return CreateRequest.of(dataset.shards(), dataset.copies(), dataset.fields())
        .toSpec(dataset.name());
  }

  private List<Body> draw(Dataset dataset) {
    var feed = new PriceFeed(dataset, workload);
    var random = new SplittableRandom(dataset.seed());
    CollectionSpec spec = specOf(dataset);
    Engine engine = Engine.configured();
    return Stream.generate(() -> feed.drawBody(random).getBytes(StandardCharsets.UTF_8))
        .limit(BODIES)
        .map(json -> new Body(json.length, TailRows.check(engine, spec, json)))
        .toList();
  }

  /** Returns once every write that is due before {@code end} has been saved or given up. */
  void offer(List<StandInNode> nodes, long start, long end, Stopwatch saves) {
    Arrivals arrivals = Arrivals.ofSeals(workload, seed);
    for (var next = arrivals.next(); next.nanos() < end - start; next = arrivals.next()) {
      Dataset dataset = datasets.get(next.collection());
      var random = new SplittableRandom(next.seed());
      var write =
          new Write(
              nodes.get(random.nextInt(nodes.size())),
              stage.shop(dataset.name()),
              Objects.requireNonNull(bodiesByShards.get(dataset.shards()))
                  .get(random.nextInt(BODIES)),
              new UUID(random.nextLong(), random.nextLong()),
              start + next.nanos(),
              saves);
      Clock.sleepUntil(write.due);
      if (room.tryAcquire()) {
        write.node.loop().execute(() -> write.send(write.node.token()));
      } else {
        write.giveUp();
      }
    }
    room.acquireUninterruptibly(MAX_AT_ONCE);
  }

  /** How often an attempt was refused, by error code. */
  Map<String, Long> refusals() {
    return new TreeMap<>(refusals);
  }

  private final class Write {
    final StandInNode node;
    final long due;
    private final Shop shop;
    private final Body body;
    private final UUID key;
    private final Stopwatch saves;

    Write(StandInNode node, Shop shop, Body body, UUID key, long due, Stopwatch saves) {
      this.node = node;
      this.shop = shop;
      this.body = body;
      this.key = key;
      this.due = due;
      this.saves = saves;
    }

    void send(WriteToken token) {
      var identity = new Call.Write(key.toString(), key.getMostSignificantBits(), token);
      node.write(
          new Call.Admit(shop.name(), identity, body.bytes()),
          body.lines(),
          new Outcome<>(this::acknowledged, why -> refused(why, token)));
    }

    private void acknowledged(Call.Saved reply) {
      saves.finished(shop.name(), "", due);
      saved.increment();
      shop.writes().acknowledged(reply.change(), body.lines());
      shop.freshness().saved(reply.change(), due);
      room.release();
    }

    /** A real node takes a write that the log has no room for to a worker. Here it waits. */
    private void refused(TidemarkException why, WriteToken token) {
      refusals.merge(why.code().code(), 1L, Long::sum);
      WriteToken fresh = why.freshToken();
      boolean passes = why.code().retryable() || why.code() == ErrorCode.LOG_FULL || fresh != null;
      if (passes && !Clock.isPast(due + PATIENCE.toNanos())) {
        Runnable again = () -> send(Objects.requireNonNullElse(fresh, token));
        var _ = node.loop().schedule(again, RETRY_MS, TimeUnit.MILLISECONDS);
      } else {
        stage.fault("a write of " + shop.name() + " was not saved: " + why.getMessage());
        giveUp();
        room.release();
      }
    }

    void giveUp() {
      saves.neverFinished(shop.name(), "", due);
      unsaved.increment();
      stage.neverFresh(shop.name(), due);
    }
  }
}
