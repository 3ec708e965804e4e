package dev.tidemark.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a channel to its {@link Connection}: framing, the handshake and keep-alives. */
final class Pipeline extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(Pipeline.class);

  private static final int MAX_WRITES_PER_FLUSH = 256;

  private final Connection connection;

  private final Faults faults;

  /** Whether the present read has brought an acknowledgement, and nothing else so far. */
  private boolean onlyAcknowledged;

  private boolean framed;

  private Pipeline(Connection connection, Faults faults) {
    this.connection = connection;

    this.faults = faults;
  }

  static void install(Channel channel, Connection connection, Faults faults) {
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true),
            new FrameDecoder(connection),
            new Pipeline(connection, faults));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Pulse.add(connection);
    connection.introduce();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    byte kind = frame.readByte();
    int id = frame.readUnsignedShort();
    int number = frame.readInt();
    onlyAcknowledged = kind == Frame.ACKNOWLEDGEMENT && (onlyAcknowledged || !framed);
    framed = true;
    if (connection.isClosed()) {
      return;
    }
    if (!connection.greeted() || kind == Frame.HELLO) {
      greet(kind, frame);
    } else if (!faults.dropsFrom(connection.peer())) {
      connection.received(kind, id, number, frame);
    }
  }

  private void greet(byte kind, ByteBuf payload) {
    if (kind != Frame.HELLO) {
      throw new DecoderException("it sent no handshake");
    }
    Frame.Hello hello = Frame.HELLO_CODEC.read(payload);
    if (hello.protocol() != Frame.PROTOCOL_VERSION) {
      throw new DecoderException(
          "it speaks protocol "
              + hello.protocol()
              + ", and this process speaks "
              + Frame.PROTOCOL_VERSION);
    }
    connection.greetedBy(hello);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!faults.dropsFrom(connection.peer())) {
      connection.heard(onlyAcknowledged);
    }
    onlyAcknowledged = false;
    framed = false;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection.ended("the connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException) {
      if (!connection.isClosed()) {
        LOG.warn("Dropping the connection with {}: {}", connection.peer(), cause.getMessage());
      }
    } else if (!(cause instanceof IOException)) {
      LOG.error("Dropping the connection with {}", connection.peer(), cause);
    }
    connection.end(String.valueOf(cause.getMessage()));
  }
}
