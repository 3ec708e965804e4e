package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestHeadsTest {
  private static final String SEARCH = "POST /v1/collections/shop/search";
  private static final String LINE = SEARCH + " HTTP/1.1\r\nHost: localhost\r\n";
  private static final String COOKIE = "Cookie: " + "c".repeat(15_000) + "\r\n";

  @AutoClose private final TestServer server = new TestServer(new SampleService());

  @Test
  void aRequestHasAtMost256Headers() {
    assertThat(server.sendRaw(LINE + "a:1\r\n".repeat(254) + "Connection: close\r\n\r\n").status())
        .isEqualTo(200);
    assertThat(server.sendRaw(LINE + "a:1\r\n".repeat(255) + "Connection: close\r\n\r\n").message())
        .contains("at most 256 headers");
  }

  @Test
  void tooManyTrailersAreRefused() {
    String chunked = "Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n";
    assertThat(server.sendRaw(LINE + chunked + "a:1\r\n".repeat(256) + "\r\n").status())
        .isEqualTo(200);
    assertThat(server.sendRaw(LINE + chunked + "a:1\r\n".repeat(257) + "\r\n").status())
        .isEqualTo(400);
  }

  /** The headers are in a line that has not ended, unfinished, or those of an earlier request. */
  @ParameterizedTest
  @ValueSource(strings = {"", "\r\n", "\r\n\r\n"})
  void largeHeadersHoldRoomUntilTheirConnectionCloses(String end) throws Exception {
    try (Socket _ = server.open(LINE + COOKIE.strip() + end)) {
      TestServer.await(() -> bytesHeld() > 30_000);
    }
    TestServer.await(() -> bytesHeld() == 4096); // The call that asks holds this much.
  }

  @Test
  void aRequestThatComesInPiecesIsAnswered() throws Exception {
    try (Socket socket = server.open(LINE + COOKIE)) {
      TestServer.await(() -> bytesHeld() > 30_000);
      socket.getOutputStream().write("Connection: close\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(TestServer.read(socket).status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\r\n"})
  void withoutRoomOnlyLargeHeadersAreRefused(String end) {
    var room = ByteBudget.forRequests(40_000);
    EmbeddedChannel waiting = connect(room, LINE + COOKIE + "\r\n");

    HttpRequest large = connect(room, LINE + COOKIE + end).readInbound();
    HttpRequest small = connect(room, LINE + "\r\n").readInbound();

    assertThat(large.decoderResult().cause())
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
    assertThat(small.decoderResult().isSuccess()).isTrue();
    assertThat(waiting.isActive()).isTrue();
  }

  @Test
  void aConnectionGivesWayOnlyBetweenRequests() {
    var room = ByteBudget.forRequests(32_000);
    String medium = LINE + "Cookie: " + "c".repeat(3_000) + "\r\n\r\n";
    EmbeddedChannel first = connect(room, LINE + COOKIE + "\r\n");
    RequestHeads heads = first.pipeline().get(RequestHeads.class);
    connect(room, medium);
    assertThat(first.isActive()).isTrue();

    heads.ended(first.readInbound());
    HttpRequest next = connect(room, medium).readInbound();

    assertThat(next.decoderResult().isSuccess()).isTrue();
    assertThat(first.isActive()).isFalse();
  }

  private static EmbeddedChannel connect(ByteBudget room, String sent) {
    var channel = new EmbeddedChannel();
    var heads = new RequestHeads(channel, room);
    var decoder =
        new HttpDecoderConfig()
            .setMaxHeaderSize(RequestHeads.MAX_HEADER_BYTES)
            .setHeadersFactory(heads);
    channel
        .pipeline()
        .addLast(
            heads,
            new HttpServerCodec(decoder),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object part) {
                heads.decoded((HttpObject) part);
                context.fireChannelRead(part);
              }
            });
    channel.writeInbound(Unpooled.copiedBuffer(sent, StandardCharsets.UTF_8));
    return channel;
  }

  private double bytesHeld() {
    String gauge = "tidemark_http_held_bytes ";
    return server
        .send("GET /metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith(gauge))
        .mapToDouble(line -> Double.parseDouble(line.substring(gauge.length())))
        .sum();
  }
}
