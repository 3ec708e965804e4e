package dev.tidemark.bench.prices;

import dev.tidemark.bench.prices.NodePool.Peer;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Meters;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.Schedule;
import dev.tidemark.bench.workload.Arrivals;
import dev.tidemark.bench.workload.Arrivals.Arrival;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Workload;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One thread's share of the load. Every millisecond it sends what has fallen due for its own
 * collections, whatever became of earlier calls.
 */
final class Lane {
  private static final long TICK_NANOS = 1_000_000;

  /** A lane that has fallen behind reads replies between this many writes, to free connections. */
  private static final int WRITES_A_TICK = 128;

  /** Of all lanes of a generator, as the bounds below are. Most systems allow that many files. */
  private static final int MAX_CONNECTIONS = 8_000;

  /** Further writes wait in the generator, and their time runs. */
  private static final int MAX_WRITES_SENT = 6_000;

  /** Ten seconds of the highest rate. Further writes count as never saved. */
  private static final int MAX_WRITES_WAITING = 500_000;

  /** Further searches count as never answered. */
  private static final int MAX_SEARCHES = 4_000;

  final NodePool pool;
  final Meters meters;
  final Schedule schedule;
  final List<Peer> nodes;
  final FreshnessProbe.Listener listener;
  private final Workload workload;
  private final Workload.Prices settings;
  private final Map<Integer, ShopState> shops = new HashMap<>();
  private final Arrivals writes;
  private final Arrivals searches;
  private final Deque<Arrival> waitingWrites = new ArrayDeque<>();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private Arrival nextWrite;
  private Arrival nextSearch;
  private int writesUnderWay;
  private int searchesUnderWay;
  private int probesUnderWay;

  Lane(
      EventLoop loop,
      Plan plan,
      Schedule schedule,
      Meters meters,
      List<String> urls,
      List<ShopState> shops,
      FreshnessProbe.Listener listener) {
    this.workload = plan.workload();
    this.settings = Objects.requireNonNull(workload.prices());
    this.pool = new NodePool(loop, shareOf(MAX_CONNECTIONS));
    this.meters = meters;
    this.schedule = schedule;
    this.nodes = pool.peers(urls);
    this.listener = listener;
    shops.forEach(shop -> this.shops.put(shop.dataset.number(), shop));
    this.writes = Arrivals.ofSeals(workload, plan.seed());
    this.searches = Arrivals.ofSearches(workload, plan.seed());
    this.nextWrite = writes.next();
    this.nextSearch = searches.next();
  }

  /** Offers a plan's load from several lanes, and returns once every call has ended. */
  static void offer(
      Plan plan,
      Schedule schedule,
      Meters meters,
      List<String> urls,
      List<ShopState> shops,
      FreshnessProbe.Listener listener) {
    int count = Objects.requireNonNull(plan.workload().prices()).threads();
    var threads =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("lane", true), NioIoHandler.newFactory());
    try {
      IntStream.range(0, count)
          .mapToObj(i -> new Part(i + 1, count).of(shops))
          .map(own -> new Lane(threads.next(), plan, schedule, meters, urls, own, listener).start())
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private CompletableFuture<Void> start() {
    var _ =
        pool.loop.scheduleWithFixedDelay(
            meters.tally().guarded(this::tick), 0, TICK_NANOS, TimeUnit.NANOSECONDS);
    return finished;
  }

  private void tick() {
    boolean over = schedule.isOver();
    for (; isDue(nextWrite); nextWrite = writes.next(pace(nextWrite))) {
      if (isOffered(nextWrite)) {
        offerWrite(nextWrite);
      }
    }
    int room = Math.min(WRITES_A_TICK, shareOf(MAX_WRITES_SENT) - writesUnderWay);
    for (int i = Math.min(room, waitingWrites.size()); i > 0; i--) {
      write(waitingWrites.remove());
    }
    for (; isDue(nextSearch); nextSearch = searches.next()) {
      if (isOffered(nextSearch)) {
        search(nextSearch);
      }
    }
    boolean idle = writesUnderWay + searchesUnderWay + probesUnderWay == 0;
    if ((over && idle) || meters.tally().hasCrashed()) {
      finished.complete(null);
    }
  }

  private boolean isDue(Arrival arrival) {
    return schedule.includes(arrival.nanos()) && Clock.isPast(dueOf(arrival));
  }

  private boolean isOffered(Arrival arrival) {
    return shops.containsKey(arrival.collection()) && !schedule.isThinnedOut(arrival);
  }

  /** The rate of writes after this one, over the first rate. */
  private double pace(Arrival write) {
    double second = write.nanos() / 1e9 - workload.warmupSeconds();
    int step =
        Math.clamp((long) (second / workload.stepSeconds()), 0, settings.laterRates().size());
    return step == 0 ? 1 : settings.laterRates().get(step - 1) / workload.seals().rate();
  }

  private void offerWrite(Arrival arrival) {
    meters.tally().count(Report.BATCHES_OFFERED);
    if (waitingWrites.size() < shareOf(MAX_WRITES_WAITING)) {
      waitingWrites.add(arrival);
    } else {
      meters.tally().count("writes shed");
      neverSaved(arrival);
    }
  }

  private void write(Arrival arrival) {
    ShopState shop = shopOf(arrival);
    long due = dueOf(arrival);
    meters.lateness().finished(shop.name(), WriteCall.KIND, due);
    writesUnderWay++;
    var random = new SplittableRandom(arrival.seed());
    List<RowEdit> edits = shop.feed.draw(random);
    var key = new UUID(random.nextLong(), random.nextLong());
    Consumer<OptionalLong> ended =
        change -> {
          writesUnderWay--;
          if (change.isEmpty()) {
            neverSaved(arrival);
          } else if (isProbed(arrival)) {
            probesUnderWay++;
            int row = edits.getFirst().row();
            new FreshnessProbe(this, shop, row, change.getAsLong(), due, () -> probesUnderWay--)
                .askEntries();
          }
        };
    new WriteCall(this, shop, edits, key, due, ended).start();
  }

  private void neverSaved(Arrival write) {
    meters.saves().neverFinished(shopOf(write).name(), WriteCall.KIND, dueOf(write));
    if (isProbed(write)) {
      meters.freshness().neverFinished(shopOf(write).name(), WriteCall.KIND, dueOf(write));
    }
  }

  /** The seed alone decides it, so the sample does not depend on how a write fares. */
  private boolean isProbed(Arrival write) {
    double rate = workload.seals().rate() * pace(write);
    return new SplittableRandom(~write.seed()).nextDouble() * rate < settings.probeRate();
  }

  private void search(Arrival arrival) {
    ShopState shop = shopOf(arrival);
    long due = dueOf(arrival);
    if (searchesUnderWay >= shareOf(MAX_SEARCHES)) {
      meters.searches().neverFinished(shop.name(), "shed", due);
      return;
    }
    meters.lateness().finished(shop.name(), "search", due);
    searchesUnderWay++;
    var random = new SplittableRandom(arrival.seed());
    new ShopperCall(this, shop, workload.searches(), random, due, () -> searchesUnderWay--).start();
  }

  private ShopState shopOf(Arrival arrival) {
    return Objects.requireNonNull(shops.get(arrival.collection()));
  }

  private long dueOf(Arrival arrival) {
    return schedule.start() + arrival.nanos();
  }

  private int shareOf(int bound) {
    return bound / settings.threads();
  }
}
