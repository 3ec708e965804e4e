package dev.tidemark.bench.prices;

import dev.tidemark.bench.run.Clock;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread's HTTP connections to the query nodes, each with one request at a time. Every method
 * is called, and every reply is handed over, on that thread.
 *
 * <p>A request that finds no idle connection takes the first that comes free or is made, and only
 * one is made to a node at a time. With one for each request, a thread that fell behind for a
 * moment opened thousands, and so fell further behind.
 */
final class NodePool {
  private static final int MAX_REPLY_BYTES = 16 << 20;
  private static final Duration AVOIDANCE = Duration.ofSeconds(1);

  /** Told of an exchange's end, once. */
  interface Receiver {
    /** The response is released when this returns. */
    void received(FullHttpResponse response);

    void broken(String why);
  }

  private record Exchange(FullHttpRequest request, Receiver receiver) {}

  /** A query node. */
  static final class Peer {
    final String url;
    private final String authority;
    private final InetSocketAddress address;
    private final Deque<Link> idle = new ArrayDeque<>();
    private final Deque<Exchange> queued = new ArrayDeque<>();
    private int links;
    private boolean connecting;
    private long heardAt = System.nanoTime();
    private long avoidedUntil = System.nanoTime();

    private Peer(String url) {
      URI parsed = URI.create(url);
      if (!"http".equals(parsed.getScheme())) {
        throw new IllegalArgumentException("prices needs a cluster without TLS, not " + url);
      }
      this.url = url;
      this.authority = parsed.getAuthority();
      this.address = new InetSocketAddress(parsed.getHost(), parsed.getPort());
    }

    /** Other nodes are preferred for a while. */
    void avoid() {
      avoidedUntil = Clock.after(AVOIDANCE);
    }

    boolean isAvoided() {
      return !Clock.isPast(avoidedUntil);
    }

    boolean isSilentFor(Duration time) {
      return Clock.isPast(heardAt + time.toNanos());
    }
  }

  final EventLoop loop;
  private final int maxLinks;
  private final Map<String, Peer> peers = new HashMap<>();
  private int links;

  /**
   * Past {@code maxLinks} connections, it opens only a node's first, or one in place of an idle
   * one.
   */
  NodePool(EventLoop loop, int maxLinks) {
    this.loop = loop;
    this.maxLinks = maxLinks;
  }

  List<Peer> peers(List<String> urls) {
    return urls.stream().map(url -> peers.computeIfAbsent(url, Peer::new)).toList();
  }

  void exchange(Peer peer, FullHttpRequest request, Receiver receiver) {
    request.headers().add(HttpHeaderNames.HOST, peer.authority);
    peer.queued.add(new Exchange(request, receiver));
    Link idle = peer.idle.pollLast();
    if (idle != null) {
      idle.takeNext();
    }
    connectIfWanted(peer);
  }

  private void connectIfWanted(Peer peer) {
    if (peer.connecting || peer.queued.isEmpty() || loop.isShuttingDown()) {
      return;
    }
    if (links >= maxLinks && !closeAnIdleLink() && peer.links > 0) {
      return;
    }
    peer.connecting = true;
    var channel = new NioSocketChannel();
    var link = new Link(peer, channel);
    links++;
    peer.links++;
    channel.closeFuture().addListener(_ -> closed(peer));
    channel.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_REPLY_BYTES));
    new Bootstrap()
        .group(loop)
        .channelFactory((ChannelFactory<Channel>) () -> channel)
        .handler(link)
        .connect(peer.address)
        .addListener(
            connected -> {
              peer.connecting = false;
              if (connected.isSuccess()) {
                link.takeNext();
                connectIfWanted(peer);
              } else {
                List<Exchange> failed = List.copyOf(peer.queued);
                peer.queued.clear();
                failed.forEach(it -> it.receiver.broken(String.valueOf(connected.cause())));
              }
            });
  }

  private void closed(Peer peer) {
    links--;
    peer.links--;
    connectIfWanted(peer);
  }

  private boolean closeAnIdleLink() {
    Peer idlest = Collections.max(peers.values(), Comparator.comparingInt(it -> it.idle.size()));
    Link oldest = idlest.idle.pollFirst();
    if (oldest != null) {
      var _ = oldest.channel.close();
    }
    return oldest != null;
  }

  private static final class Link extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Peer peer;
    private final Channel channel;
    private @Nullable Receiver receiver;

    Link(Peer peer, Channel channel) {
      this.peer = peer;
      this.channel = channel;
    }

    void takeNext() {
      Exchange next = peer.queued.poll();
      if (next == null) {
        peer.idle.add(this);
      } else {
        receiver = next.receiver;
        var _ = channel.writeAndFlush(next.request, channel.voidPromise());
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (response.decoderResult().isFailure()) {
        exceptionCaught(context, new IOException(response.decoderResult().cause()));
        return;
      }
      Receiver whoAsked = Objects.requireNonNull(receiver, "a reply came without a request");
      receiver = null;
      peer.heardAt = System.nanoTime();
      if (HttpUtil.isKeepAlive(response)) {
        takeNext();
      }
      whoAsked.received(response);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      end("the connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      end(cause.toString());
      var _ = context.close();
    }

    private void end(String why) {
      Receiver whoAsked = receiver;
      receiver = null;
      if (whoAsked == null) {
        peer.idle.remove(this);
      } else {
        whoAsked.broken(why);
      }
    }
  }
}
