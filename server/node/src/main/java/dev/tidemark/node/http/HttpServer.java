package dev.tidemark.node.http;

import dev.tidemark.wire.Tls;
import dev.tidemark.wire.Wire;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP server. It runs on its node's event loops, so a search that one node can answer need not
 * leave the thread that read it.
 */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 16_384;

  /** How long a stop waits for answers, and then for its refusals to be written. */
  private static final long FINISH_MS = 2_000;

  private static final long REFUSE_MS = 500;

  private final ChannelGroup connections =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final @Nullable SslContext tls;
  private final @Nullable Tokens tokens;
  private final HttpAdmission admission;
  private final Channel listener;
  private final int idleSeconds;
  private final LongSupplier clockMs;
  private final WriteOutcomes writes;

  private HttpServer(HttpConfig config, Wire wire, HttpService service) throws IOException {
    InetSocketAddress address = config.address(wire.options());
    idleSeconds = config.idleSeconds();
    clockMs = wire::nowMs;
    writes = new WriteOutcomes(clockMs);
    wire.health().watchWrites(writes::troubles);
    tls = wire.tls().map(Tls::publicServer).orElse(null);
    tokens = config.tokens() == null ? null : new Tokens(config.tokens());
    if (tokens != null) {
      wire.health().require(tokens::whyLocked);
    }
    boolean checkHost = tokens == null && address.getAddress().isLoopbackAddress();
    var metrics = new Metrics(service);
    admission =
        new HttpAdmission(
            new Endpoints(service, metrics).all(),
            service,
            new BrowserGuard(checkHost ? config.host() : null),
            tokens,
            Runtime.getRuntime().maxMemory());
    metrics.gauge("tidemark_http_connections", "Open client connections.", connections::size);
    metrics.gauge(
        "tidemark_http_held_bytes", "Memory that requests under way hold.", admission::bytesHeld);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(wire.eventLoops())
            .channel(wire.serverChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel, service, metrics);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      closeTokens();
      throw new IOException(
          "cannot listen on "
              + config.host()
              + ":"
              + config.port()
              + ": "
              + bound.cause().getMessage(),
          bound.cause());
    }
    listener = bound.channel();
  }

  public static HttpServer start(HttpConfig config, Wire wire, HttpService service) {
    try {
      return new HttpServer(config, wire, service);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void accept(Channel channel, HttpService service, Metrics metrics) {
    if (connections.size() >= MAX_CONNECTIONS && !closeIdlest()) {
      channel.close();
      return;
    }
    connections.add(channel);

    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    var heads = new RequestHeads(channel, admission.heads());
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(RequestHeads.MAX_LINE_BYTES)
            .setMaxHeaderSize(RequestHeads.MAX_HEADER_BYTES)
            .setHeadersFactory(heads)
            .setTrailersFactory(heads)
            .setMaxChunkSize(64 << 10);
    channel
        .pipeline()
        .addLast(
            heads,
            new HttpServerCodec(limits),
            new HttpConnection(idleSeconds, heads, admission, service, metrics, writes, clockMs));
  }

  /** Otherwise one client could keep all others out with connections that it does not use. */
  private boolean closeIdlest() {
    long now = System.nanoTime();
    Channel idlest = null;
    long longest = -1;
    for (Channel channel : connections) {
      HttpConnection connection = channel.pipeline().get(HttpConnection.class);
      long idle = connection == null ? -1 : connection.idleNanos(now);
      if (idle > longest) {
        idlest = channel;
        longest = idle;
      }
    }
    if (idlest != null && connections.remove(idlest)) {
      var _ = idlest.close();
    }
    return idlest != null;
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Goes on serving until requests have stopped coming: see {@link Drain}. */
  public void drain() throws InterruptedException {
    admission.drain.awaitQuiet();
  }

  /** Stops listening, lets the requests under way finish, and refuses those that take too long. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    stopConnections(HttpConnection.Stop.FINISH, FINISH_MS);
    stopConnections(HttpConnection.Stop.REFUSE, REFUSE_MS);
    connections.close().awaitUninterruptibly();
    closeTokens();
  }

  private void stopConnections(HttpConnection.Stop how, long patienceMs) {
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(how));
    connections.newCloseFuture().awaitUninterruptibly(patienceMs);
  }

  private void closeTokens() {
    if (tokens != null) {
      tokens.close();
    }
  }
}
