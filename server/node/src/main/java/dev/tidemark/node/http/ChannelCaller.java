package dev.tidemark.node.http;

import dev.tidemark.core.write.Arrival;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The client at the other end of an HTTP connection.
 *
 * @param readNanos when the node had read the whole request
 */
record ChannelCaller(Channel channel, long readNanos, Runnable closing) implements Arrival.Caller {
  /** A node that runs reads its sockets sooner than this. */
  private static final long UNREAD_MS = 250;

  /** Linux's state of a socket that has had neither an end of stream nor a reset. */
  private static final int TCP_ESTABLISHED = 1;

  /** A task that a loop itself schedules runs only after it has polled its sockets again. */
  private record Loop(EventLoop loop) implements Arrival.Poller {
    @Override
    public void afterPoll(Runnable task) {
      loop.execute(
          () -> {
            var _ = loop.schedule(task, 1, TimeUnit.NANOSECONDS);
          });
    }
  }

  ChannelCaller(Channel channel, Runnable closing) {
    this(channel, System.nanoTime(), closing);
  }

  @Override
  public Arrival.Poller poller() {
    return new Loop(channel.eventLoop());
  }

  /** The end of the stream may lie unread right behind the request. */
  @Override
  public void hasHungUp(Consumer<Boolean> answer) {
    poller().afterPoll(() -> answer.accept(isClosed()));
  }

  /** The channel is asked last, since a closed one's descriptor may be another's by now. */
  @Override
  public boolean isSurelyConnected() {
    try {
      return channel instanceof EpollSocketChannel socket
          && socket.tcpInfo().state() == TCP_ESTABLISHED
          && socket.isActive();
    } catch (ChannelException _) {
      return false;
    }
  }

  @Override
  public Runnable onHangUp(Runnable task) {
    ChannelFutureListener listener = _ -> task.run();
    channel.closeFuture().addListener(listener);
    return () -> channel.closeFuture().removeListener(listener);
  }

  /** Linux keeps the time of a socket's last bytes while the process is paused. */
  @Override
  public boolean wasLeftUnread() {
    try {
      return channel instanceof EpollSocketChannel socket
          && socket.tcpInfo().lastDataRecv()
              > UNREAD_MS + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readNanos);
    } catch (ChannelException _) {
      return false; // It has just been closed, which is seen next.
    }
  }

  boolean isClosed() {
    return !channel.isActive();
  }

  @Override
  public void closeAfterReply() {
    closing.run();
  }
}
