package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Headers;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.search.Waiter;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Periodic;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection, which serves a request at a time, all on its event loop.
 *
 * <p>A request is over once its body has ended and its reply has been written. A refusal is sent at
 * once, and the rest of the body is then thrown away, so that a client that is still sending gets
 * to read it. Pipelined requests wait, with reading switched off.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** For a client to start its first request, to finish sending one, or to take a reply. */
  private static final long CLIENT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long DISCARD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long CHECK_SECONDS = 5;

  /** A smaller reply goes straight into the socket's buffer, and needs no room. */
  private static final int LARGE_REPLY_BYTES = 64 << 10;

  /** What a stopping server tells its connections, in this order. */
  enum Stop {
    /** Take no request after the present one. */
    FINISH,
    /** Refuse the present one, if it is still unanswered. */
    REFUSE
  }

  private static final class Exchange {
    final HttpRequest head;
    final long readMs;
    final long startNanos = System.nanoTime();
    HttpAdmission.@Nullable Admitted admitted;

    /** The collection, if it is a write whose token allows it. */
    @Nullable String writesTo;

    WriteOutcomes.@Nullable Pending write;
    boolean keepAlive;
    boolean bodyEnded;
    boolean handling;
    boolean refused;
    boolean answered;
    boolean written;

    Exchange(HttpRequest head, long readMs) {
      this.readMs = readMs;
      this.head = head;
      this.keepAlive = HttpUtil.isKeepAlive(head);
    }
  }

  private final RequestHeads heads;
  private final HttpAdmission admission;
  private final HttpService service;
  private final Metrics metrics;
  private final WriteOutcomes writes;
  private final long idleNanos;
  private final LongSupplier clockMs;
  private final long connectedMs;
  private final Deque<HttpObject> waiting = new ArrayDeque<>(2);
  private @Nullable Exchange exchange;
  private @Nullable ScheduledFuture<?> deadlineCheck;
  private long deadline = System.nanoTime() + CLIENT_NANOS;
  private boolean consuming;

  /**
   * Since when the node has waited for the next request, or null during one. Any thread reads it.
   */
  private volatile @Nullable Long idleSinceNanos = System.nanoTime();

  HttpConnection(
      int idleSeconds,
      RequestHeads heads,
      HttpAdmission admission,
      HttpService service,
      Metrics metrics,
      WriteOutcomes writes,
      LongSupplier clockMs) {
    this.clockMs = clockMs;
    this.connectedMs = clockMs.getAsLong();
    this.service = service;
    this.idleNanos = TimeUnit.SECONDS.toNanos(idleSeconds);
    this.heads = heads;
    this.admission = admission;
    this.metrics = metrics;
    this.writes = writes;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    deadlineCheck =
        Periodic.schedule(
            context.executor(),
            () -> closeIfLate(context),
            CHECK_SECONDS,
            CHECK_SECONDS,
            TimeUnit.SECONDS);
  }

  /** How long it has been between requests, or -1 during one. */
  long idleNanos(long nowNanos) {
    Long since = idleSinceNanos;
    return since == null ? -1 : nowNanos - since;
  }

  private void closeIfLate(ChannelHandlerContext context) {
    if (System.nanoTime() - deadline > 0 && (exchange == null || !exchange.handling)) {
      context.close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof Stop stop)) {
      context.fireUserEventTriggered(event);
    } else if (exchange == null) {
      context.close();
    } else {
      exchange.keepAlive = false;
      if (stop == Stop.REFUSE) {
        refuseEarly(
            context,
            exchange,
            new TidemarkException(ErrorCode.UNAVAILABLE, "this node is stopping"));
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var part = (HttpObject) message;
    heads.decoded(part);
    waiting.add(part);
    consume(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    awaitBody(context);
  }

  private void awaitBody(ChannelHandlerContext context) {
    Exchange current = exchange;
    if (current != null && current.admitted != null && !current.bodyEnded && !current.refused) {
      current
          .admitted
          .body()
          .awaitClient(() -> context.executor().execute(() -> evict(context, current)));
    }
  }

  private void evict(ChannelHandlerContext context, Exchange current) {
    if (!current.bodyEnded) {
      current.keepAlive = false;
      refuseEarly(
          context,
          current,
          new TidemarkException(
              ErrorCode.OVERLOADED,
              "this node needed the room that it kept for the rest of the body"));
    }
  }

  private void consume(ChannelHandlerContext context) {
    if (consuming) {
      return;
    }
    consuming = true;
    try {
      while (!waiting.isEmpty() && (exchange == null || !exchange.bodyEnded)) {
        HttpObject part = waiting.remove();
        try {
          if (part instanceof HttpRequest head) {
            begin(context, head);
          }
          if (part instanceof HttpContent content && exchange != null) {
            receive(context, exchange, content);
          }
        } finally {
          ReferenceCountUtil.release(part);
        }
      }
    } finally {
      consuming = false;
    }
    context.channel().config().setAutoRead(waiting.isEmpty());
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    var started = new Exchange(head, clockMs.getAsLong());
    started.keepAlive &= admission.drain.keepsOpenAfter(head);
    exchange = started;
    idleSinceNanos = null;
    deadline = started.startNanos + CLIENT_NANOS;
    boolean awaitsContinue = HttpUtil.is100ContinueExpected(head);
    try {
      started.admitted = admission.admit(head, collection -> started.writesTo = collection);
      if (awaitsContinue) {
        context.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    } catch (TidemarkException e) {
      // After bad HTTP nothing more is decoded, and a refused Expect may or may not send its body.
      started.bodyEnded = head.decoderResult().isFailure();
      started.keepAlive &= !started.bodyEnded && !awaitsContinue;
      refuseEarly(context, started, e);
    }
  }

  private void receive(ChannelHandlerContext context, Exchange current, HttpContent content) {
    boolean broken = content.decoderResult().isFailure();
    current.keepAlive &= !broken;
    current.bodyEnded |= broken || content instanceof LastHttpContent;
    HttpAdmission.Admitted admitted = current.admitted;
    if (current.refused || admitted == null) {
      endIfOver(context, current);
      return;
    }
    try {
      if (broken) {
        throw Checks.bad("the body is cut short, or its chunks are not valid");
      }
      admitted.body().append(content.content());
    } catch (TidemarkException e) {
      refuseEarly(context, current, e);
      return;
    }
    if (current.bodyEnded) {
      admitted.body().ended();
      handle(context, current, admitted);
    }
  }

  private void refuseEarly(ChannelHandlerContext context, Exchange current, TidemarkException e) {
    current.refused = true;
    current.keepAlive &= e.code() != ErrorCode.TOO_LARGE;
    answer(context, current, null, e);
    deadline = System.nanoTime() + DISCARD_NANOS;
  }

  private void handle(
      ChannelHandlerContext context, Exchange current, HttpAdmission.Admitted admitted) {
    current.handling = true;
    if (current.writesTo != null) {
      boolean mayBeHedged = current.head.headers().contains(Headers.WRITE_TOKEN);
      current.write = writes.begin(current.writesTo, mayBeHedged);
    }
    if (admitted.endpoint().saves()
        && !admitted
            .body()
            .takeRelayed(admission.relayedWrites(), admitted.variables().getFirst())) {
      String why = "too many writes to this collection are under way on this node";
      answer(context, current, null, new TidemarkException(ErrorCode.OVERLOADED, why));
      return;
    }
    Endpoint endpoint = admitted.endpoint();
    String collection =
        endpoint.aboutCollection() ? admitted.variables().getFirst() : "the cluster";
    if (!endpoint.takesRows()
        && !admitted.body().takeParsed(admission.parsed(endpoint), collection)) {
      String why = "too many large requests for " + collection + " are under way on this node";
      answer(context, current, null, new TidemarkException(ErrorCode.OVERLOADED, why));
      return;
    }
    if (endpoint.access() != Access.SEARCH) {
      run(context, current, admitted, 0);
      return;
    }
    service.queue(
        collection,
        new Waiter() {
          @Override
          public boolean followsWrite() {
            return admitted.body().hasMinChange();
          }

          @Override
          public void start(long waitedMs) {
            if (context.channel().isActive() && !current.answered) {
              run(context, current, admitted, waitedMs);
            } else {
              releaseBody(current); // Its client has given up.
            }
          }

          @Override
          public void refuse(TidemarkException why) {
            answer(context, current, null, why);
          }
        });
  }

  private void run(
      ChannelHandlerContext context,
      Exchange current,
      HttpAdmission.Admitted admitted,
      long waitedMs) {
    var request =
        new Request(
            admitted.endpoint().name(),
            current.head.uri(),
            admitted.variables(),
            current.head.headers(),
            admitted.grant(),
            admitted.body().finish(),
            new Request.Origin(
                connectedMs,
                current.readMs,
                current.startNanos,
                new ChannelCaller(context.channel(), () -> current.keepAlive = false),
                admitted.body().ahead()),
            waitedMs);
    CompletableFuture<Reply> outcome;
    try {
      outcome = admitted.endpoint().handler().apply(request);
      if (!admitted.grant().role().allows(Access.SEARCH) && current.head.uri().startsWith("/v1/")) {
        outcome = outcome.thenApplyAsync(Reply::withoutRows, Thread::startVirtualThread);
      }
    } catch (RuntimeException | Error e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    outcome.whenComplete(
        (reply, failure) -> {
          if (context.executor().inEventLoop()) {
            answer(context, current, reply, failure);
          } else {
            context.executor().execute(() -> answer(context, current, reply, failure));
          }
        });
  }

  private void answer(
      ChannelHandlerContext context,
      Exchange current,
      @Nullable Reply success,
      @Nullable Throwable failure) {
    if (current.answered) {
      return;
    }
    String call =
        current.admitted == null ? Metrics.NOT_ADMITTED : current.admitted.endpoint().name();
    if (current.write != null) {
      current.write.answered();
    }
    Reply reply = success;
    if (reply == null) {
      TidemarkException refusal = Failures.refusal(Objects.requireNonNull(failure));
      metrics.refused(call, refusal.code());
      if (current.writesTo != null && context.channel().isActive()) {
        writes.refused(current.writesTo, refusal);
      }
      reply = Reply.refusal(refusal);
      if (refusal.code() == ErrorCode.METHOD_NOT_ALLOWED) {
        reply = reply.with("allow", admission.allowed(current.head));
      }
    }
    ByteBudget.Share share = admission.replies().share();
    try {
      if (reply.body().length >= LARGE_REPLY_BYTES) {
        share.growTo(reply.body().length);
        share.awaitClient(reply.body().length, context::close);
      }
    } catch (TidemarkException noRoom) {
      boolean tookEffect =
          success != null && current.admitted != null && current.admitted.endpoint().changes();
      answer(context, current, null, tookEffect ? noRoom.afterEffect() : noRoom);
      return;
    }
    long now = System.nanoTime();
    metrics.answered(current.admitted, success == null, now - current.startNanos);
    deadline = now + CLIENT_NANOS;
    current.handling = false;
    current.answered = true;
    releaseBody(current);
    ClusterName name = service.cluster().inReplyTo(current.head);
    context
        .writeAndFlush(reply.toHttp(current.head.protocolVersion(), current.keepAlive, name))
        .addListener(
            written -> {
              share.release();
              current.written = true;
              current.keepAlive &= written.isSuccess();
              endIfOver(context, current);
            });
  }

  private void endIfOver(ChannelHandlerContext context, Exchange current) {
    if (!current.written || !current.bodyEnded) {
      return;
    }
    if (current.keepAlive) {
      long now = System.nanoTime();
      exchange = null;
      heads.ended(current.head);
      idleSinceNanos = now;
      deadline = now + idleNanos;
      consume(context);
      awaitBody(context);
    } else {
      context.close();
    }
  }

  private static void releaseBody(Exchange current) {
    if (current.admitted != null) {
      current.admitted.body().release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (deadlineCheck != null) {
      deadlineCheck.cancel(false);
    }
    if (exchange != null && exchange.write != null) {
      exchange.write.abandoned();
    }
    if (exchange != null && !exchange.handling) {
      releaseBody(exchange);
    }
    waiting.forEach(ReferenceCountUtil::release);
    waiting.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }
}
