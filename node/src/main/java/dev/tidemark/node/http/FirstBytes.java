package dev.tidemark.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Notes when each request began to come in, which can be long before its headers are whole. One
 * that may have lain unread behind pipelined requests dates from when the socket was last empty.
 */
final class FirstBytes extends ChannelInboundHandlerAdapter {
  private boolean betweenRequests = true;
  private boolean behind;
  private long emptyNanos = System.nanoTime();
  private long readNanos;

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    long now = System.nanoTime();
    if (betweenRequests) {
      betweenRequests = false;
      readNanos = behind ? emptyNanos : now;
    }
    // A read that did not fill its buffer took all that the socket held.
    if (((ByteBuf) bytes).isWritable()) {
      behind = false;
      emptyNanos = now;
    }
    context.fireChannelRead(bytes);
  }

  long readNanos() {
    return readNanos;
  }

  void requestEnded() {
    betweenRequests = true;
  }

  void readingStopped() {
    behind = true;
  }
}
