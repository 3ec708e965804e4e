package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.model.TidemarkException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that one connection's request lines, headers and trailers take, finished or
 * not. A bound on their bytes is not enough: a short header takes twenty times its length, and
 * thousands of connections may each hold the most ({@code RequestHeadsTest}).
 *
 * <p>It stands before the decoder, and makes the decoder's headers. The decoder keeps a buffer as
 * long as the longest line that it has seen, so a connection keeps the most room that it has needed
 * until it closes. While it has no request, that room is only lent: see {@link ByteBudget}.
 */
final class RequestHeads extends ChannelInboundHandlerAdapter implements HttpHeadersFactory {
  static final int MAX_LINE_BYTES = 4 << 10;
  static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_HEADERS = 256;

  /** A connection that needs no more takes no room, so plain calls get in however full it is. */
  private static final int FREE_BYTES = 4 << 10;

  /** What the objects of a line take beside its text. */
  private static final int LINE_OVERHEAD = 128;

  private static final class CountedHeaders extends DefaultHttpHeaders {
    private int count;
    private long bytes;

    @Override
    public HttpHeaders add(CharSequence name, Object value) {
      if (++count > MAX_HEADERS) {
        throw Checks.bad("a request takes at most " + MAX_HEADERS + " headers");
      }
      bytes += lineCost(name.length() + value.toString().length());
      return super.add(name, value);
    }
  }

  private final Channel channel;
  private final ByteBudget.Share share;
  private long reserved = FREE_BYTES;

  /** The requests that have been decoded and are not over, and what their heads take. */
  private int requests;

  private long requestBytes;

  /** The headers or trailers being decoded, and at least the bytes that have come for them. */
  private @Nullable CountedHeaders unfinished;

  private long unfinishedBytes;

  RequestHeads(Channel channel, ByteBudget room) {
    this.channel = channel;
    this.share = room.share();
  }

  /** Text is held twice, as a string and in the decoder's buffer. */
  private static long lineCost(long length) {
    return LINE_OVERHEAD + 2 * length;
  }

  @Override
  public HttpHeaders newHeaders() {
    unfinished = new CountedHeaders();
    return unfinished;
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return new CountedHeaders();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int length = message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
    context.fireChannelRead(message);
    if (unfinished == null) {
      return;
    }
    unfinishedBytes = Math.min(unfinishedBytes + length, MAX_LINE_BYTES + MAX_HEADER_BYTES);
    try {
      reserve(lineCost(unfinishedBytes) + (long) LINE_OVERHEAD * unfinished.count);
    } catch (TidemarkException noRoom) {
      var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
      refuse(head, noRoom);
      context.fireChannelRead(head);
    }
  }

  /** Takes the room for what the decoder has finished, or marks it as failed. */
  void decoded(HttpObject part) {
    unfinished = null;
    unfinishedBytes = 0;
    try {
      if (part instanceof HttpRequest head && head.headers() instanceof CountedHeaders headers) {
        headers.bytes += lineCost(head.method().name().length() + head.uri().length());
        reserve(headers.bytes);
      } else if (part instanceof LastHttpContent last
          && last.trailingHeaders() instanceof CountedHeaders trailers) {
        trailers.clear(); // No call reads them.
        reserve(trailers.bytes);
      }
    } catch (TidemarkException noRoom) {
      refuse(part, noRoom);
    }
    if (part instanceof HttpRequest head) {
      requests++;
      requestBytes += bytesOf(head);
      share.keep();
    }
  }

  /** The request has been answered, and its connection stays open. */
  void ended(HttpRequest head) {
    requests--;
    requestBytes -= bytesOf(head);
    lendIfIdle();
  }

  private static long bytesOf(HttpRequest head) {
    return head.headers() instanceof CountedHeaders headers ? headers.bytes : 0;
  }

  private void reserve(long more) {
    if (requestBytes + more > reserved && channel.isActive()) {
      share.growTo(requestBytes + more);
      reserved = requestBytes + more;
      lendIfIdle();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A close ends in channelInactive.
  private void lendIfIdle() {
    if (requests == 0 && reserved > FREE_BYTES && channel.isActive()) {
      share.lend(channel::close);
    }
  }

  /** A refusal that waited behind an earlier request would hold the memory that it lacks. */
  private void refuse(HttpObject part, TidemarkException noRoom) {
    part.setDecoderResult(DecoderResult.failure(noRoom));
    if (requests > 0) {
      var _ = channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    share.release();
    context.fireChannelInactive();
  }
}
