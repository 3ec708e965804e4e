package dev.tidemark.bench.prices;

import dev.tidemark.api.ErrorBody;
import dev.tidemark.api.Json;
import dev.tidemark.bench.prices.NodePool.Peer;
import dev.tidemark.bench.run.Tally;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One call, sent as often as it takes, with the Java client's pauses. A retryable refusal or a
 * broken connection sends it to another node, after a growing pause from the third time on. If its
 * node falls silent, it is also sent to another, and the first answer wins.
 *
 * <p>No attempt is called off. A node fences a write whose connection is closed, and the load would
 * then be one of fences.
 */
abstract class RetriedCall {
  private static final int PROMPT_RETRIES = 2;
  private static final int MOST_RUNNING = 4;

  /** A node that answers other calls is merely busy, and gets this many times the patience. */
  private static final int BUSY_PATIENCE = 10;

  private static final long FIRST_PAUSE_MS = 10;
  private static final long LONGEST_PAUSE_MS = 1_000;

  private final NodePool pool;
  private final Tally tally;
  private final String name;
  private final Duration patience;
  private final List<Peer> running = new ArrayList<>(1);
  private @Nullable Peer lastFailed;
  private @Nullable Future<?> timer;
  private @Nullable TidemarkException lastFailure;
  private int failures;
  private boolean ended;

  /**
   * A call that has yet to be {@linkplain #start started}.
   *
   * @param name under which its failed attempts are counted
   * @param patience how long a node may be silent before another is asked
   */
  RetriedCall(NodePool pool, Tally tally, String name, Duration patience) {
    this.pool = pool;
    this.tally = tally;
    this.name = name;
    this.patience = patience;
  }

  /** The nodes to choose among, in order of preference. The last list is not empty. */
  abstract List<List<Peer>> choices();

  abstract FullHttpRequest request();

  abstract boolean isOutOfTime();

  abstract void succeeded(byte[] body, HttpHeaders headers);

  /** It was refused for good, or else time ran out after this failure. */
  abstract void failed(TidemarkException failure);

  static FullHttpRequest post(String path, byte[] body) {
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body));
    request.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    return request;
  }

  final void start() {
    if (isOutOfTime()) {
      giveUp(
          lastFailure != null
              ? lastFailure
              : new TidemarkException(ErrorCode.TIMEOUT, "no node answered"));
      return;
    }
    Peer peer = choose();
    after(patience, () -> checkOn(peer, 1));
    if (running.size() < MOST_RUNNING && !running.contains(peer)) {
      running.add(peer);
      pool.exchange(peer, request(), new Attempt(peer));
    }
  }

  private Peer choose() {
    List<List<Peer>> choices = choices();
    int offset = ThreadLocalRandom.current().nextInt(1 << 30);
    for (List<Peer> peers : choices) {
      for (int i = 0; i < peers.size(); i++) {
        Peer peer = peers.get((offset + i) % peers.size());
        if (!peer.isAvoided() && !peer.equals(lastFailed) && !running.contains(peer)) {
          return peer;
        }
      }
    }
    return choices.getLast().get(offset % choices.getLast().size());
  }

  private void checkOn(Peer peer, int waits) {
    boolean silent = peer.isSilentFor(patience);
    if (silent) {
      peer.avoid();
    }
    if (silent || waits >= BUSY_PATIENCE || isOutOfTime()) {
      start();
    } else {
      after(patience, () -> checkOn(peer, waits + 1));
    }
  }

  private void retry(Peer peer, TidemarkException failure) {
    tally.count(name + " attempts: " + failure.code().code());
    lastFailed = peer;
    lastFailure = failure;
    failures++;
    if (!failure.code().retryable() && !failure.code().leavesDoubt()) {
      giveUp(failure);
      return;
    }
    boolean overloaded = failure.code().httpStatus() == 429;
    int doublings = Math.min(overloaded ? 3 * failures - 2 : failures, 10);
    long longest = Math.min(FIRST_PAUSE_MS << doublings, LONGEST_PAUSE_MS);
    long pause = ThreadLocalRandom.current().nextLong(longest / 2, longest);
    after(Duration.ofMillis(overloaded || failures > PROMPT_RETRIES ? pause : 0), this::start);
  }

  private void giveUp(TidemarkException failure) {
    end();
    failed(failure);
  }

  private void end() {
    ended = true;
    cancelTimer();
  }

  private void after(Duration wait, Runnable step) {
    cancelTimer();
    timer = pool.loop.schedule(tally.guarded(step), wait.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private final class Attempt implements NodePool.Receiver {
    private final Peer peer;

    Attempt(Peer peer) {
      this.peer = peer;
    }

    @Override
    public void received(FullHttpResponse response) {
      running.remove(peer);
      if (!ended) {
        tally.guarded(() -> take(response)).run();
      }
    }

    @Override
    public void broken(String why) {
      running.remove(peer);
      peer.avoid();
      if (!ended) {
        retry(peer, new TidemarkException(ErrorCode.UNAVAILABLE, peer.url + ": " + why));
      }
    }

    private void take(FullHttpResponse response) {
      byte[] body = ByteBufUtil.getBytes(response.content());
      if (response.status().codeClass() == HttpStatusClass.SUCCESS) {
        end();
        succeeded(body, response.headers());
      } else {
        retry(peer, Json.readReply(body, ErrorBody.class).toException());
      }
    }
  }
}
