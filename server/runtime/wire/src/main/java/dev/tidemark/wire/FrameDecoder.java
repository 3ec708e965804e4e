package dev.tidemark.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames, and skips a large reply that its {@link Method#admission}
 * has no room for. Each connection used to buffer one whole before anything counted it ({@code
 * LargeResultsTest}).
 */
final class FrameDecoder extends LengthFieldBasedFrameDecoder {
  /** So much of each frame needs no room, which leaves its envelope out of any limit. */
  private static final int FREE_BYTES = 64 << 10;

  private static final int NUMBER_AT = Frame.LENGTH_BYTES + Byte.BYTES + Short.BYTES;

  private final Connection connection;
  private boolean admitted;
  private int bytesToSkip;

  FrameDecoder(Connection connection) {
    super(Frame.MAX_BYTES, 0, Frame.LENGTH_BYTES, 0, Frame.LENGTH_BYTES);
    this.connection = connection;
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    if (!admitted && bytesToSkip == 0 && isLargeReply(in)) {
      int length = in.getInt(in.readerIndex());
      admitted =
          connection.admitsReply(in.getInt(in.readerIndex() + NUMBER_AT), length - FREE_BYTES);
      bytesToSkip = admitted ? 0 : Frame.LENGTH_BYTES + length;
    }
    if (bytesToSkip > 0) {
      int skipped = Math.min(bytesToSkip, in.readableBytes());
      in.skipBytes(skipped);
      bytesToSkip -= skipped;
      return null;
    }
    Object frame = super.decode(context, in);
    admitted &= frame == null;
    return frame;
  }

  private boolean isLargeReply(ByteBuf in) {
    if (!connection.greeted() || in.readableBytes() < NUMBER_AT + Integer.BYTES) {
      return false;
    }
    int length = in.getInt(in.readerIndex());
    return length > FREE_BYTES
        && length < Frame.MAX_BYTES
        && in.getByte(in.readerIndex() + Frame.LENGTH_BYTES) == Frame.REPLY;
  }
}
