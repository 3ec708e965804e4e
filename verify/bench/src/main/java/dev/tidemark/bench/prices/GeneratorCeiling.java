package dev.tidemark.bench.prices;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.bench.check.Auditor;
import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Summary;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Meters;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.Schedule;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.local.Ports;
import dev.tidemark.model.status.Target;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the generator itself, against a server in this process that does next to nothing. That
 * gives each write the next number, and each search its collection's first ten rows. The judge
 * reads those rows as it would real ones, and then finds the answer wrong.
 */
public final class GeneratorCeiling {
  private static final int SERVER_THREADS = 4;
  private static final int PAGE = 10;

  /**
   * What the generator managed.
   *
   * @param lateness from when a call was due until it was sent
   * @param cores of this process, without the server's threads
   * @param liveHeapBytes when the load had ended
   */
  public record Measured(
      double writesPerSecond,
      double searchesPerSecond,
      Distribution lateness,
      Distribution freshness,
      double cores,
      long liveHeapBytes) {
    public String text() {
      return "%.0f writes and %.0f searches a second on %.1f cores and %s; p99 ms: %s late, %s fresh"
          .formatted(
              writesPerSecond,
              searchesPerSecond,
              cores,
              Summary.bytes(liveHeapBytes),
              Summary.millis(lateness.p99Ms()),
              Summary.millis(freshness.p99Ms()));
    }
  }

  /** One collection, as the server knows it. */
  private record Served(AtomicLong change, String hits) {}

  private final Plan plan;
  private final Map<String, Served> byPath = new HashMap<>();

  public GeneratorCeiling(Plan plan) {
    if (plan.workload().prices() == null) {
      throw new IllegalArgumentException("only the generator of prices has its ceiling measured");
    }
    this.plan = plan;
  }

  public Measured measure(Consumer<String> progress) {
    var servers = new MultiThreadIoEventLoopGroup(SERVER_THREADS, NioIoHandler.newFactory());
    try {
      return offer(servers, progress);
    } finally {
      servers.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private Measured offer(EventLoopGroup servers, Consumer<String> progress) {
    Workload workload = plan.workload();
    List<String> urls =
        Stream.generate(() -> listen(servers)).limit(workload.cluster().nodes()).toList();
    var schedule = new Schedule(workload, Instant.now().plusSeconds(2));
    Meters meters = Meters.of(schedule, progress);
    var shops = new ArrayList<ShopState>();
    for (Dataset dataset : plan.ownDatasets()) {
      List<String> entries =
          IntStream.range(0, dataset.copies())
              .mapToObj(copy -> urls.get((dataset.number() + copy) % urls.size()))
              .toList();
      shops.add(new ShopState(dataset, workload, meters.auditor(), new Target(0, 0), entries));
      serve(shops.getLast());
    }
    CompletableFuture<Long> cpuBefore =
        CompletableFuture.supplyAsync(
            () -> cpuNanosWithout(servers),
            CompletableFuture.delayedExecutor(
                schedule.origin() - System.nanoTime(), TimeUnit.NANOSECONDS));
    try (Auditor _ = meters.auditor()) {
      Lane.offer(plan, schedule, meters, urls, shops, (_, _, _, _, _) -> {});
    }
    if (meters.tally().hasCrashed()) {
      throw new IllegalStateException(meters.tally().findings().toString());
    }
    long cpu = cpuNanosWithout(servers) - cpuBefore.join();
    double seconds = Clock.secondsSince(schedule.origin());
    long heap = liveHeapWith(shops);
    return new Measured(
        meters.saves().timings().all().finished() / seconds,
        meters.searches().timings().all().finished() / seconds,
        meters.lateness().timings().all(),
        meters.freshness().timings().all(),
        cpu / 1e9 / seconds,
        heap);
  }

  private static long liveHeapWith(Object kept) {
    try {
      ManagementFactory.getMemoryMXBean().gc();
      return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    } finally {
      Reference.reachabilityFence(kept);
    }
  }

  private static long cpuNanosWithout(EventLoopGroup servers) {
    long nanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    for (EventExecutor thread : servers) {
      Callable<Long> own = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
      nanos -= thread.submit(own).syncUninterruptibly().getNow();
    }
    return nanos;
  }

  private void serve(ShopState shop) {
    Dataset dataset = shop.dataset;
    List<Hit> hits =
        IntStream.range(0, PAGE)
            .mapToObj(row -> new Hit(Product.id(row), 0, dataset.json(dataset.product(row, 0))))
            .toList();
    var served = new Served(new AtomicLong(), Json.MAPPER.writeValueAsString(hits));
    byPath.put(shop.rowsPath, served);
    byPath.put(shop.searchPath, served);
  }

  private String listen(EventLoopGroup servers) {
    Channel listener =
        new ServerBootstrap()
            .group(servers)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(1 << 20),
                            new Replier());
                  }
                })
            .bind("127.0.0.1", Ports.next(Set.of()))
            .syncUninterruptibly()
            .channel();
    return "http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private final class Replier extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      Served served = Objects.requireNonNull(byPath.get(request.uri()));
      long at = served.change.get();
      String json =
          request.uri().endsWith("/rows")
              ? "{\"change\":" + served.change.incrementAndGet() + "}"
              : "{\"version\":%d,\"through\":%d,\"total\":10,\"facets\":{},\"hits\":%s}"
                  .formatted(at, at, served.hits);
      ByteBuf body = ByteBufUtil.writeUtf8(context.alloc(), json);
      var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, body);
      HttpUtil.setContentLength(response, body.readableBytes());
      var _ = context.writeAndFlush(response, context.voidPromise());
    }
  }
}
