package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static dev.tidemark.wire.Processes.assertRefused;
import static dev.tidemark.wire.Processes.next;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class WireTest {
  private static final Method<String, String> GREET = Method.of(40, String.class, String.class);
  private static final Method<byte[], byte[]> ECHO = new Method<>(41, Codec.BYTES, Codec.BYTES);
  private static final Topic<String> NOTE = Topic.of(42, String.class);

  @RegisterExtension final Processes processes = new Processes();
  private final Wire client = processes.start("client");
  private final Wire server = processes.start("server");

  private static Handlers greeter() {
    return new Handlers().serve(GREET, (from, text) -> completedFuture(text + " " + from.peer()));
  }

  @Test
  void eachOfManyCallsGetsItsOwnReply() {
    String address = server.listen(ANY_PORT, greeter());
    var replies =
        IntStream.range(0, 2000)
            .mapToObj(i -> client.call(address, GREET, "" + i, PATIENCE_MS))
            .toList();
    for (int i = 0; i < replies.size(); i++) {
      assertThat(replies.get(i).join()).isEqualTo(i + " client");
    }
  }

  @Test
  void messagesArriveInOrderBetweenOpenAndClose() throws Exception {
    var events = new LinkedBlockingQueue<String>();
    String address =
        server.listen(
            ANY_PORT,
            new Handlers()
                .onHello(from -> events.add("open " + from.peer()))
                .receive(NOTE, (_, note) -> events.add(note))
                .onClose(from -> events.add("close " + from.peer())));
    client.connection(address).send(NOTE, "a");
    client.connection(address).send(NOTE, "b");
    assertThat(List.of(next(events), next(events), next(events)))
        .containsExactly("open client", "a", "b");
    client.close();
    assertThat(next(events)).isEqualTo("close client");
  }

  @Test
  void aFrameOf64MegabytesCrosses() {
    String address =
        server.listen(ANY_PORT, new Handlers().serve(ECHO, (_, bytes) -> completedFuture(bytes)));
    byte[] bytes = new byte[64 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    assertThat(Arrays.mismatch(client.call(address, ECHO, bytes, PATIENCE_MS).join(), bytes))
        .isEqualTo(-1);
  }

  @Test
  void aLargeReplyWithoutRoomIsSkippedAndTheNextIsRead() {
    String address =
        server.listen(ANY_PORT, new Handlers().serve(ECHO, (_, bytes) -> completedFuture(bytes)));
    Connection connection = client.connection(address);
    byte[] bytes = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    var asked = new LinkedBlockingQueue<Long>();
    Method<byte[], byte[]> roomless =
        ECHO.admittedBy(
            _ -> {
              throw new TidemarkException(ErrorCode.OVERLOADED, "no room");
            });

    var before = connection.call(ECHO.admittedBy(asked::add), bytes, PATIENCE_MS);
    var skipped = connection.call(roomless, bytes, PATIENCE_MS);
    var after = connection.call(ECHO.admittedBy(asked::add), bytes, PATIENCE_MS);

    assertRefused(skipped, ErrorCode.OVERLOADED, "no room");
    assertThat(List.of(before, after)).allMatch(reply -> Arrays.equals(reply.join(), bytes));
    assertThat(asked).hasSize(2).allMatch(size -> size > 2 << 20 && size <= bytes.length);
  }

  @Test
  void aRefusalKeepsItsCodeAndABugStaysPrivate() {
    String address =
        server.listen(
            ANY_PORT,
            new Handlers()
                .serve(
                    GREET,
                    (_, text) -> {
                      throw text.isEmpty()
                          ? new TidemarkException(ErrorCode.BACKLOG, "wait")
                          : new IllegalStateException("private");
                    }));
    assertRefused(client.call(address, GREET, "", PATIENCE_MS), ErrorCode.BACKLOG, "wait");
    assertRefused(client.call(address, GREET, "x", PATIENCE_MS), ErrorCode.INTERNAL, "see the log");
    assertRefused(
        client.call(address, ECHO, new byte[0], PATIENCE_MS), ErrorCode.METHOD_NOT_ALLOWED, "41");
  }

  @Test
  void unansweredCallsAreBoundedAndFailWithTheConnection() {
    String address =
        server.listen(ANY_PORT, new Handlers().serve(GREET, (_, _) -> new CompletableFuture<>()));
    assertRefused(client.call(address, GREET, "", 20), ErrorCode.TIMEOUT, "did not answer");
    var calls =
        IntStream.range(0, Connection.MAX_IN_FLIGHT)
            .mapToObj(_ -> client.call(address, GREET, "", PATIENCE_MS))
            .toList();
    assertRefused(client.call(address, GREET, "", PATIENCE_MS), ErrorCode.OVERLOADED, "in flight");
    server.close();
    assertRefused(calls.getFirst(), ErrorCode.UNAVAILABLE, "cannot reach");
  }

  @Test
  void aPeerThatDoesNotReadFillsOnlyABoundedQueue() throws Exception {
    try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Connection connection = client.connection("127.0.0.1:" + deaf.getLocalPort());
      String megabyte = "x".repeat(1 << 20);
      long accepted = IntStream.range(0, 100).filter(_ -> connection.send(NOTE, megabyte)).count();
      assertThat(accepted).isEqualTo(Outbox.MAX_QUEUED_BYTES >> 20);
      assertRefused(connection.call(GREET, "", PATIENCE_MS), ErrorCode.OVERLOADED, "in flight");
    }
  }

  @Test
  void oneLargeMessageLeavesRoomForTheNext() throws Exception {
    try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Connection connection = client.connection("127.0.0.1:" + deaf.getLocalPort());
      String large = "x".repeat((int) Outbox.MAX_QUEUED_BYTES + 1);

      assertThat(Stream.of(large, "small", large, "small").map(it -> connection.send(NOTE, it)))
          .containsExactly(true, true, true, false);
    }
  }

  @Test
  void aRestartedServerIsDialledAgain() throws Exception {
    String address = server.listen(ANY_PORT, greeter());
    client.call(address, GREET, "", PATIENCE_MS).join();
    server.close();
    assertRefused(
        client.call(address, GREET, "", PATIENCE_MS), ErrorCode.UNAVAILABLE, "cannot reach");
    processes.start("again").listen(address, greeter());
    Thread.sleep(100); // Past the pause after a failed attempt.
    assertThat(client.call(address, GREET, "hi", PATIENCE_MS).join()).isEqualTo("hi client");
  }

  @Test
  void anotherProtocolVersionIsRefusedWithTheReason() throws Exception {
    try (var later = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var reply = client.call("127.0.0.1:" + later.getLocalPort(), GREET, "", PATIENCE_MS);
      ByteBuf hello =
          Frame.encode(
              ByteBufAllocator.DEFAULT,
              Frame.HELLO,
              0,
              0,
              Codec.BYTES,
              Cbor.write(Map.of("protocol", 99, "id", "later")));
      try (Socket socket = later.accept()) {
        socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
        hello.release();
        assertRefused(reply, ErrorCode.UNAVAILABLE, "protocol 99");
      }
    }
  }

  @Test
  void listeningBeyondLoopbackNeedsTlsOrConsent() {
    var everywhere = Addresses.resolve("0.0.0.0:0");
    assertThatThrownBy(() -> WireOptions.DEFAULT.checkMayListen(everywhere))
        .hasMessageContaining("without TLS");
    new WireOptions(null, true, null).checkMayListen(everywhere);
  }

  @Test
  void aFaultsFileCutsOneDirectionAndJumpsTheClock(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("faults.json");
    Files.writeString(
        file, "{\"drop_from\": [\"server\"], \"clock_jump_ms\": 3600000, \"knobs\": {\"k\": 1}}");
    Wire faulty = processes.start("faulty", new WireOptions(null, false, file));
    var plans = new LinkedBlockingQueue<FaultPlan>();
    faulty.faults().watch(plans::add);
    var heard = new LinkedBlockingQueue<String>();
    String address =
        server.listen(
            ANY_PORT,
            new Handlers()
                .serve(
                    GREET,
                    (_, text) -> {
                      heard.add(text);
                      return completedFuture(text);
                    }));

    assertRefused(faulty.call(address, GREET, "lost", 200), ErrorCode.TIMEOUT, "did not answer");
    assertThat(next(heard)).isEqualTo("lost");
    assertThat(faulty.faults().strikes("k")).isTrue();

    FaultPlan.NONE.writeTo(file);
    assertThat(List.of(next(plans), next(plans))).endsWith(FaultPlan.NONE);
    assertThat(faulty.call(address, GREET, "healed", PATIENCE_MS).join()).isEqualTo("healed");
    assertThat(faulty.nowMs()).isGreaterThan(3_600_000);
  }

  @Test
  void aWatchedCallThatIsSlowIsServedOnceAndCanBeCalledOff() throws Exception {
    var requesters = new LinkedBlockingQueue<Requester>();
    Handlers slow =
        new Handlers()
            .serveWhileWanted(
                GREET,
                (from, _) -> {
                  requesters.add(from);
                  return new CompletableFuture<>();
                });
    String address = server.listen(ANY_PORT, slow);
    var awaited = client.call(address, GREET.asWatched(), "", PATIENCE_MS);
    Requester first = next(requesters);

    assertRefused(
        client.call(address, GREET.asWatched(), "", 1_600), ErrorCode.TIMEOUT, "did not answer");
    await().until(next(requesters)::hasGone);
    assertThat(awaited).isNotDone();
    assertThat(first.hasGone()).isFalse();

    awaited.cancel(false);
    await().until(first::hasGone);
  }

  @Test
  void aWatchedCallWhoseReplyWasLostDoesNotWaitForItsTimeout() {
    Handlers forgetful =
        new Handlers()
            .serve(
                GREET,
                (from, _) -> {
                  server
                      .faults()
                      .set(new FaultPlan(Set.of("*"), Set.of(), Map.of(), 0, "", Map.of()));
                  from.eventLoop().execute(() -> server.faults().set(FaultPlan.NONE));
                  return completedFuture("unheard");
                });
    String address = server.listen(ANY_PORT, forgetful);

    assertRefused(
        client.call(address, GREET.asWatched(), "", PATIENCE_MS), ErrorCode.TIMEOUT, "was lost");
  }
}
