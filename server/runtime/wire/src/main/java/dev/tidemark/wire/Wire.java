package dev.tidemark.wire;

import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.status.UpgradeStatus;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process's end of the network: its event loops, its pooled connections and its clock. */
public final class Wire implements AutoCloseable {
  /** The {@link #cluster} of a process that has yet to learn it, and of an operator's command. */
  public static final long NO_CLUSTER = 0;

  private static final int CONNECT_TIMEOUT_MS = 2_000;

  /**
   * How long the peer's kernel may leave bytes unacknowledged. TCP doubles its pause at each loss,
   * so a connection that outlived a cut would stay silent for as long again after it had healed. A
   * fresh one gets through within a second. A process that is only paused still acknowledges.
   */
  private static final int UNACKNOWLEDGED_MS = 2_500;

  private static final Handlers NO_HANDLERS = new Handlers();

  private final Identity self;
  private final NameResolvers resolvers;
  private final WireOptions options;
  private final @Nullable SslContext clientTls;
  private final Faults faults = new Faults();
  private final Health health = new Health();
  private final @Nullable OwnCertificate certificate;
  private final EventLoopGroup eventLoops;
  private final EventLoopGroup linkLoops;
  private final Map<EventLoop, Pool> pools = new LinkedHashMap<>();
  private final Pool linkPool;
  private final EventLoopGroup bulkLoops = newLoops(1, "bulk");
  private final Pool bulkPool;
  private final long startNanos = System.nanoTime();

  /**
   * Starts the event loops.
   *
   * @param id what this process is called in handshakes, unique within the cluster
   */
  public Wire(String id, int threads, WireOptions options) {
    this(id, threads, options, InetAddress::getAllByName, FeatureLevels.SUPPORTED);
  }

  Wire(
      String id,
      int threads,
      WireOptions options,
      NameResolvers.LookUp lookUp,
      FeatureLevels supported) {
    this.self = new Identity(id, supported);
    this.resolvers = new NameResolvers(lookUp);
    this.options = options;
    clientTls = tls().map(Tls::client).orElse(null);
    certificate = tls().map(OwnCertificate::new).orElse(null);
    if (certificate != null) {
      OwnCertificate own = certificate;
      health.require(() -> own.whyExpired(Instant.now())).warn(() -> own.warning(Instant.now()));
    }
    eventLoops = newLoops(threads, "wire");
    linkLoops = newLoops(1, "link");
    linkLoops.execute(Urgency::claim);
    for (EventExecutor loop : eventLoops) {
      pools.put((EventLoop) loop, newPool((EventLoop) loop, Pool.IDLE_SWEEPS));
    }
    linkPool = newPool(linkLoop(), Pool.IDLE_SWEEPS);
    bulkPool = newPool(bulkLoops.next(), Pool.BULK_IDLE_SWEEPS);
    var _ = Periodic.schedule(linkLoops, health::review, 1, 1, TimeUnit.SECONDS);
    Path file = options.faultsFile();
    if (file != null) {
      faults.reload(file);
      var _ =
          Periodic.schedule(
              eventLoops,
              () -> faults.reload(file),
              Faults.RELOAD_MS,
              Faults.RELOAD_MS,
              TimeUnit.MILLISECONDS);
    }
  }

  private Pool newPool(EventLoop loop, int maxIdleSweeps) {
    var pool =
        new Pool(maxIdleSweeps, address -> dialer(address, this::listens, loop, NO_HANDLERS));
    var _ =
        Periodic.schedule(
            loop, pool::sweep, Pool.SWEEP_SECONDS, Pool.SWEEP_SECONDS, TimeUnit.SECONDS);
    return pool;
  }

  /**
   * A server calls only addresses that others have advertised. A command calls what its user typed,
   * which may be another name for the same process.
   */
  private boolean listens() {
    return self.address() != null;
  }

  private static EventLoopGroup newLoops(int threads, String name) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** A loop apart for talking to coordinators, so that no flood of work can silence a process. */
  public EventLoop linkLoop() {
    return linkLoops.next();
  }

  public String id() {
    return self.id();
  }

  /** The random number that the cluster's coordinators drew when they founded it. */
  public long cluster() {
    return self.cluster();
  }

  /** From now on this process talks only to that cluster's. */
  public void joinCluster(long cluster) {
    self.join(cluster);
  }

  /** The one way to leave a cluster: for the one that was restored in its place. */
  void passToCluster(long successor) {
    self.passTo(successor);
  }

  /**
   * The cluster's feature level, as far as this process has heard. It hears of a level before any
   * message that was sent under it, and every process that it can talk to supports that level.
   */
  public int level() {
    return Math.max(self.level(), FeatureLevels.SUPPORTED.lowest());
  }

  /** For a coordinator, whose log has committed it. The others learn it from hellos. */
  public void learnLevel(int level) {
    self.learnLevel(level);
  }

  /** Why a {@link #callApart} to that address last failed, if the two releases cannot talk. */
  public Optional<String> releaseConflict(String address) {
    return linkPool.releaseConflict(address);
  }

  public WireOptions options() {
    return options;
  }

  public Optional<Tls> tls() {
    return Optional.ofNullable(options.tlsDir()).map(Tls::new);
  }

  public Health health() {
    return health;
  }

  /**
   * Sets the {@code host:port} by which others know this process, if that is not the one that it
   * listens on. Throws if, with TLS, they would not trust it there.
   */
  public void advertise(String address) {
    self.advertise(address);
    if (certificate != null) {
      certificate.requireTrustedAt(
          Addresses.parse(address).getHostString().replaceAll("[\\[\\]]", ""));
    }
  }

  public Faults faults() {
    return faults;
  }

  /** Milliseconds since this wire started. It never goes back, whatever the time of day does. */
  public long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + faults.jumpedMs();
  }

  /** For another server to share, together with {@link #serverChannelType}. */
  public EventLoopGroup eventLoops() {
    return eventLoops;
  }

  public Class<? extends ServerChannel> serverChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Listens until this wire is closed.
   *
   * @param address {@code host:port}, where port 0 takes any free one
   * @return the address, with the port that was taken
   */
  public String listen(String address, Handlers handlers) {
    InetSocketAddress local = Addresses.resolve(address);
    options.checkMayListen(local);
    Optional<SslContext> serverTls = tls().map(Tls::mutualServer);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(serverChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    serverTls.ifPresent(
                        tls -> channel.pipeline().addLast(tls.newHandler(channel.alloc())));
                    attach(channel, String.valueOf(channel.remoteAddress()), () -> null, handlers);
                  }
                })
            .bind(local)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(),
          new IOException(bound.cause()));
    }
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    String taken = Addresses.format(local.getHostString(), port);
    if (!listens()) {
      self.advertise(taken);
    }
    return taken;
  }

  /**
   * Calls another process over a pooled connection: see {@link Connection#call}. Each event loop
   * has its own pool, so a call made on one is sent and answered there, with no thread to wake.
   */
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, long timeoutMs) {
    return connection(address).call(method, request, timeoutMs);
  }

  /** Like {@link #call}, but sent and answered on the {@link #linkLoop}. */
  public <Q, R> CompletableFuture<R> callApart(
      String address, Method<Q, R> method, Q request, long timeoutMs) {
    return linkPool.connection(address).call(method, request, timeoutMs);
  }

  /** The pooled connection to {@code address}, which may still be opening. Don't keep it. */
  public Connection connection(String address) {
    return Objects.requireNonNull(pools.get(loopFor(address))).connection(address);
  }

  /**
   * Like {@link #connection}, for megabytes. They have a connection and an event loop of their own,
   * so that no small message waits behind them.
   */
  public Connection bulkConnection(String address) {
    return bulkPool.connection(address);
  }

  /** The caller's own event loop if it is on one, so that scheduling there wakes no thread. */
  public EventLoop eventLoop() {
    return loopFor(id());
  }

  private EventLoop loopFor(String address) {
    for (EventLoop loop : pools.keySet()) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    return List.copyOf(pools.keySet()).get(Math.floorMod(address.hashCode(), pools.size()));
  }

  /** While {@code advertised} holds, only the process that advertises this address may answer. */
  Dialer dialer(String address, BooleanSupplier advertised, EventLoop loop, Handlers handlers) {
    InetSocketAddress remote = Addresses.parse(address);
    return new Dialer(
        () -> {
          Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
          if (clientTls != null) {
            channel
                .pipeline()
                .addLast(
                    clientTls.newHandler(
                        channel.alloc(), remote.getHostString(), remote.getPort()));
          }
          Connection connection =
              attach(channel, address, () -> advertised.getAsBoolean() ? address : null, handlers);
          new Bootstrap()
              .group(loop)
              .resolver(resolvers)
              .channelFactory((ChannelFactory<Channel>) () -> channel)
              .option(ChannelOption.TCP_NODELAY, true)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(remote)
              .addListener(
                  connected -> {
                    if (!connected.isSuccess()) {
                      connection.ended(String.valueOf(connected.cause().getMessage()));
                    }
                  });
          return connection;
        });
  }

  private Connection attach(
      Channel channel, String address, Supplier<@Nullable String> meant, Handlers handlers) {
    var connection = new Connection(channel, address, meant, self, handlers, faults);
    if (channel instanceof EpollSocketChannel socket) {
      socket.config().setTcpUserTimeout(UNACKNOWLEDGED_MS);
    }
    Pipeline.install(channel, connection, faults);
    return connection;
  }

  /** Closes every listener and connection. */
  @Override
  public void close() {
    for (EventLoopGroup loops : List.of(linkLoops, bulkLoops, eventLoops)) {
      loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(3, TimeUnit.SECONDS);
    }
  }

  /** This process, as status lists it. */
  public UpgradeStatus.Member asMember() {
    return self.hello(0, Set.of(), null).asMember(health().report().ready());
  }
}
