package dev.tidemark.wire;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to another process. Any thread may send and call. Futures complete on the
 * connection's event loop, unless they are refused on the spot.
 */
public final class Connection {
  /** The most requests that may be unanswered in each direction. */
  static final int MAX_IN_FLIGHT = 8192;

  private final Channel channel;
  private final Handlers handlers;
  private final Outbox outbox;
  private final AtomicInteger lastNumber = new AtomicInteger();

  private final Identity self;
  private final long serial;
  private final Supplier<@Nullable String> meant;
  private volatile String peer;
  private volatile Frame.@Nullable Hello hello;
  private volatile long heardNanos = System.nanoTime();
  private volatile @Nullable TidemarkException ending;
  private volatile @Nullable String releaseConflict;

  // Confined to the event loop.
  private final PendingCalls pending = new PendingCalls(this);
  private final Map<Integer, Requester> serving = new HashMap<>();
  private final Liveness liveness = new Liveness();
  private long saidCluster;
  private int saidLevel;
  private @Nullable String saidAddress;

  /** {@code meant} gives the address that the other process must advertise, once that is known. */
  Connection(
      Channel channel,
      String address,
      Supplier<@Nullable String> meant,
      Identity self,
      Handlers handlers,
      Faults faults) {
    this.meant = meant;
    this.self = self;
    this.serial = self.nextConnection();
    this.channel = channel;
    this.peer = address;
    this.handlers = handlers;
    this.outbox = new Outbox(channel, faults);
  }

  /** The id that the other process gave in the handshake, and until then its address. */
  public String peer() {
    return peer;
  }

  public EventLoop eventLoop() {
    return channel.eventLoop();
  }

  /** Whether the other side said, in the handshake, that it receives this topic. */
  public boolean receives(Topic<?> topic) {
    Frame.Hello said = hello;
    return said != null && said.topics().contains(topic.id());
  }

  /** The cluster that the other process has named, or {@link Wire#NO_CLUSTER}. */
  long peerCluster() {
    Frame.Hello said = hello;
    return said == null ? Wire.NO_CLUSTER : said.cluster();
  }

  String remoteAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getHostString()
        : peer;
  }

  boolean isOwnCluster() {
    return peerCluster() == self.cluster();
  }

  /** The other process's latest hello. It must have sent one. */
  Frame.Hello hello() {
    return Objects.requireNonNull(hello);
  }

  long silentMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
  }

  void heard(boolean acknowledgement) {
    liveness.heard(acknowledgement);
    heardNanos = System.nanoTime();
  }

  public boolean isClosed() {
    return ending != null;
  }

  /** Runs {@code task} on the event loop, once the connection has closed. */
  public void whenClosed(Runnable task) {
    channel
        .closeFuture()
        .addListener(
            _ -> {
              ended("the connection closed");
              task.run();
            });
  }

  /** Sends a message that may be lost. Returns false if it certainly is: closed, or queue full. */
  public <M> boolean send(Topic<M> topic, M message) {
    if (isClosed() || outbox.isFull()) {
      return false;
    }
    post(Frame.MESSAGE, topic.id(), 0, topic.codec(), message);
    return true;
  }

  /**
   * Makes one attempt at a request. Beside the peer's own refusals it fails with OVERLOADED if a
   * queue is full, UNAVAILABLE if the connection is lost, and TIMEOUT. After those last two the
   * request may or may not have been carried out.
   */
  public <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request, long timeoutMs) {
    TidemarkException ended = ending;
    if (ended != null) {
      return CompletableFuture.failedFuture(ended);
    }
    if (pending.count() >= MAX_IN_FLIGHT || outbox.isFull()) {
      return CompletableFuture.failedFuture(overloaded());
    }
    int number = lastNumber.incrementAndGet();
    ByteBuf frame;
    try {
      frame = encode(Frame.REQUEST, method.id(), number, method.request(), request);
    } catch (RuntimeException | Error e) {
      return CompletableFuture.failedFuture(e);
    }
    var reply = new CompletableFuture<R>();
    pending.reserve();
    boolean accepted =
        onLoop(
            () -> {
              pending.add(number, method, reply, timeoutMs);
              write(frame);
              failPendingIfEnded();
            });
    if (!accepted) {
      frame.release();
      reply.completeExceptionally(
          new TidemarkException(ErrorCode.UNAVAILABLE, "the process is stopping"));
    }
    return reply;
  }

  public void close() {
    var _ = channel.close();
  }

  /** Whether the handshake was ever completed. */
  boolean greeted() {
    return hello != null;
  }

  boolean isCalling() {
    return pending.count() > 0;
  }

  /** Says who this process is. It does nothing while the connection is being opened. */
  void introduce() {
    onLoop(
        () -> {
          if (channel.isActive()) {
            learnLevel();
            Frame.Hello own = ownHello();
            saidCluster = own.cluster();
            saidLevel = own.level();
            saidAddress = own.address();
            liveness.sent(false);
            var _ =
                channel.writeAndFlush(
                    Frame.encode(channel.alloc(), Frame.HELLO, 0, 0, Frame.HELLO_CODEC, own));
          }
        });
  }

  private Frame.Hello ownHello() {
    return self.hello(serial, handlers.topics.keySet(), meant.get());
  }

  private boolean owesHello() {
    return saidCluster != self.cluster()
        || saidLevel != self.level()
        || !Objects.equals(saidAddress, self.address());
  }

  private void learnLevel() {
    if (greeted() && isOwnCluster()) {
      self.learnLevel(hello().level());
    }
  }

  /** Why it ended, if that was because the two releases cannot talk. */
  @Nullable String releaseConflict() {
    return releaseConflict;
  }

  /**
   * Ends the connection if the other process is of a release that cannot join, or is not the one
   * that was dialled.
   *
   * <p>While DNS lags, a name leads to whichever process has taken over its last IP address. Such a
   * connection carries nothing and ends, so that the name is looked up again (WrongAnswererTest).
   */
  private boolean endIfUnfit(Frame.Hello said) {
    String wanted = meant.get();
    String conflict = ownHello().conflictWith(said);
    if (conflict != null) {
      releaseConflict = conflict;
      end(conflict);
    } else if (wanted != null && !wanted.equals(said.address())) {
      end("%s answered there, whose address is %s".formatted(said.id(), said.address()));
    } else if (said.meant() != null && !said.meant().equals(self.address())) {
      end("it meant to dial " + said.meant());
    }
    return isClosed();
  }

  void greetedBy(Frame.Hello said) {
    if (endIfUnfit(said)) {
      return;
    }
    peer = said.id();
    hello = said;
    learnLevel();
    if (owesHello()) {
      introduce();
    }
    outbox.open(said.id());
    handlers.greeted.accept(this);
  }

  /**
   * The peer always hears of this process's cluster, level and address before any frame that
   * follows from them.
   */
  private void write(ByteBuf frame) {
    if (owesHello() && greeted()) {
      introduce();
    }
    liveness.sent(frame.getByte(Frame.LENGTH_BYTES) == Frame.ACKNOWLEDGEMENT);
    outbox.write(frame);
  }

  void ended(String reason) {
    if (ending != null) {
      return;
    }
    ending = new TidemarkException(ErrorCode.UNAVAILABLE, "cannot reach " + peer + ": " + reason);
    outbox.close();
    failPendingIfEnded();
    if (greeted()) {
      handlers.closed.accept(this);
    }
  }

  void end(String reason) {
    ended(reason);
    close();
  }

  void pulse() {
    if (greeted() && endIfUnfit(hello())) {
      return;
    }
    switch (liveness.pulse(handlers.watching || isCalling() || !greeted())) {
      case END -> end("it has been silent for " + Liveness.DEAD_AFTER_PULSES + " s");
      case KEEP_ALIVE -> postEmpty(Frame.KEEP_ALIVE);
      case ACKNOWLEDGEMENT -> postEmpty(Frame.ACKNOWLEDGEMENT);
      case NOTHING -> {}
    }
    pending.remind();
  }

  private void postEmpty(byte kind) {
    postAbout(kind, 0);
  }

  /** Sends a frame that has no payload, about the request of that number. */
  void postAbout(byte kind, int number) {
    if (!isClosed()) {
      post(kind, 0, number, Codec.BYTES, new byte[0]);
    }
  }

  boolean admitsReply(int number, long bytes) {
    return pending.admits(number, bytes);
  }

  void received(byte kind, int id, int number, ByteBuf payload) {
    switch (kind) {
      case Frame.MESSAGE -> {
        if (isOwnCluster()) {
          handlers.topics.getOrDefault(id, (_, _) -> {}).accept(this, payload);
        }
      }
      case Frame.REQUEST -> serve(handlers.methods.get(id), id, number, payload);
      case Frame.REPLY -> pending.complete(number, payload);
      case Frame.REFUSAL -> {
        Frame.Refusal refusal = Frame.REFUSAL_CODEC.read(payload);
        pending.fail(number, refusal.toException());
      }
      case Frame.CALL_OFF -> Optional.ofNullable(serving.get(number)).ifPresent(Requester::callOff);
      case Frame.REMINDER -> {
        if (!serving.containsKey(number)) {
          refuse(
              number,
              new TidemarkException(ErrorCode.TIMEOUT, "a call to " + self.id() + " was lost"));
        }
      }
      default -> {}
    }
  }

  private <Q, R> void serve(
      Handlers.@Nullable Served<Q, R> served, int id, int number, ByteBuf payload) {
    if (!isOwnCluster() && !handlers.openToAnyCluster.contains(id)) {
      refuse(
          number,
          new TidemarkException(
              ErrorCode.UNAVAILABLE, self.id() + " is not of the caller's cluster"));
      return;
    }
    if (served == null) {
      refuse(
          number,
          new TidemarkException(
              ErrorCode.METHOD_NOT_ALLOWED, "this process does not serve method " + id));
      return;
    }
    if (serving.size() >= MAX_IN_FLIGHT) {
      refuse(number, overloaded());
      return;
    }
    var requester = new Requester(this);
    CompletableFuture<R> answer;
    try {
      answer = served.handler().apply(requester, served.method().request().read(payload));
    } catch (RuntimeException | Error e) {
      refuse(number, e);
      return;
    }
    serving.put(number, requester);
    var _ =
        answer.whenComplete(
            (value, failure) ->
                onLoop(
                    () -> {
                      serving.remove(number);
                      if (failure == null) {
                        reply(number, served.method().reply(), value);
                      } else {
                        refuse(number, failure);
                      }
                    }));
  }

  /** The request was carried out, so a reply with no room is dropped and the caller times out. */
  private <R> void reply(int number, Codec<R> codec, R value) {
    try {
      if (!outbox.isFull()) {
        post(Frame.REPLY, 0, number, codec, value);
      }
    } catch (RuntimeException | Error e) {
      refuse(number, e);
    }
  }

  private void refuse(int number, Throwable failure) {
    TidemarkException refusal = Failures.refusal(failure);
    if (!outbox.isFull()) {
      post(Frame.REFUSAL, 0, number, Frame.REFUSAL_CODEC, new Frame.Refusal(refusal));
    }
  }

  private void failPendingIfEnded() {
    TidemarkException ended = ending;
    if (ended != null) {
      pending.failAll(ended);
    }
  }

  private <T> void post(byte kind, int id, int number, Codec<T> codec, T value) {
    ByteBuf frame = encode(kind, id, number, codec, value);
    if (!onLoop(() -> write(frame))) {
      frame.release();
    }
  }

  private <T> ByteBuf encode(byte kind, int id, int number, Codec<T> codec, T value) {
    ByteBuf frame = Frame.encode(channel.alloc(), kind, id, number, codec, value);
    outbox.reserve(frame);
    return frame;
  }

  /** Returns false if the event loop has stopped. */
  boolean onLoop(Runnable task) {
    if (eventLoop().inEventLoop()) {
      task.run();
      return true;
    }
    try {
      eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  private TidemarkException overloaded() {
    return new TidemarkException(ErrorCode.OVERLOADED, "too much is in flight with " + peer);
  }
}
