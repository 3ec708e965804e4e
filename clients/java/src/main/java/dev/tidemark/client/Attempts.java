package dev.tidemark.client;

import dev.tidemark.model.CallToken;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call, from its first attempt to its answer or deadline.
 *
 * <p>A retryable refusal or a broken connection sends it to another node, with a growing pause once
 * a few have failed. If a node falls silent it is also sent to another, and the first answer wins.
 * A node that still answers other calls is merely busy and gets ten times as long, and is hedged
 * only onto one that is far less busy, so that hedging adds little to an overload. Nor does a
 * search leave its entries because they are busy: any other node would only forward it to them.
 *
 * <p>A call that changes something takes each retry after a pause from a {@link RetryBudget}.
 *
 * <p>A 401 or 403 that follows an attempt with no answer is reported as {@code unavailable}, since
 * that attempt may have taken effect.
 */
final class Attempts {
  private static final int PROMPT_HEDGES = 2;
  private static final int FAILURES_BEFORE_PAUSING = 2;
  private static final int BUSY_PATIENCE = 10;
  private static final int MOST_RUNNING = 4;
  private static final long LONGEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One request to one node. */
  private static final class Attempt {
    final Node node;
    final WriteToken borne;
    final Thread thread;
    final long startedAt = System.nanoTime();

    /**
     * Whether its node was silent during it. Its connection may then be dead though the node is
     * back.
     */
    boolean metSilence;

    /** Whether its address has passed to something else, which has done nothing with it. */
    boolean metStranger;

    Attempt(Node node, WriteToken borne, Consumer<Attempt> exchange) {
      this.node = node;
      this.borne = borne;
      this.thread = Thread.ofVirtual().unstarted(() -> exchange.accept(this));
    }
  }

  private sealed interface Outcome {}

  private record Answered(Attempt attempt, ApiReply reply) implements Outcome {}

  private record Failed(Attempt attempt, TidemarkException failure) implements Outcome {}

  private final Nodes nodes;
  private final HedgeBudget hedges;
  private final @Nullable RetryBudget retries;
  private final Supplier<List<Node>> preferred;
  private final ApiRequest request;
  private final Consumer<Setback> setbacks;
  private final Duration timeout;
  private final long deadline;
  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();

  /** Oldest first. */
  private final List<Attempt> running = new ArrayList<>(2);

  /** The nodes that are running an attempt or have failed one in this round. */
  private final List<Node> tried = new ArrayList<>(2);

  private final Set<Node> untrusted = new HashSet<>();

  private long lastStart;
  private int failures;
  private int hedged;
  private boolean wasOwed;
  private @Nullable TidemarkException lastFailure;

  Attempts(
      Nodes nodes,
      HedgeBudget hedges,
      @Nullable RetryBudget retries,
      Supplier<List<Node>> preferred,
      ApiRequest request,
      Consumer<Setback> setbacks,
      Duration timeout) {
    this.setbacks = setbacks;
    this.nodes = nodes;
    this.hedges = hedges;
    this.retries = retries;
    this.preferred = preferred;
    this.request = request;
    this.timeout = timeout;
    this.deadline = System.nanoTime() + timeout.toNanos();
  }

  /** A successful reply. Otherwise it throws the refusal, or a timeout if there was none. */
  ApiReply run() {
    try {
      return untilAnswered();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "interrupted", e);
    } finally {
      running.forEach(this::callOff);
    }
  }

  private ApiReply untilAnswered() throws InterruptedException {
    long patience = request.patience().toNanos();
    start();
    long wait = patience;
    boolean retryDue = false;
    for (long left; (left = deadline - System.nanoTime()) > 0; ) {
      Outcome outcome = outcomes.poll(Math.min(wait, left), TimeUnit.NANOSECONDS);
      if (outcome instanceof Failed failed && running.contains(failed.attempt())) {
        note(failed.attempt(), failed.failure());
        if (failed.attempt().metStranger && request.token() != null) {
          request.token().missed(failed.attempt().borne);
        }
      }
      switch (outcome) {
        case Answered(Attempt attempt, ApiReply reply) -> {
          running.remove(attempt);
          if (retries != null) {
            retries.succeeded();
          }
          return reply;
        }
        case Failed(Attempt attempt, _) when !running.contains(attempt) -> {} // It was replaced.
        case Failed(Attempt attempt, TidemarkException failure)
            when request.token() != null && request.token().renew(attempt.borne, failure) -> {
          running.remove(attempt);
          send(attempt.node);
          wait = patience;
          retryDue = false;
        }
        case Failed(Attempt attempt, TidemarkException failure)
            when request.token() != null && request.token().hasReplaced(attempt.borne) -> {
          // Its refusal says nothing of the attempts with the later token. If it was final, its
          // fence made a hedge stale, and as early a hedge would do the same in every round.
          running.remove(attempt);
          if (!failure.code().retryable()) {
            patience = Math.min(4 * patience, timeout.toNanos());
            wait = retryDue ? wait : patience;
          }
        }
        case Failed(Attempt attempt, TidemarkException failure) -> {
          running.remove(attempt);
          if (!failure.code().retryable() && !mayDoBetterElsewhere(attempt, failure)) {
            throw request.token() == null ? failure : request.token().conclude(failure);
          }
          lastFailure = failure;
          retryDue = true;
          // A learnt address that has been forgotten is not tried again, so it needs no pause.
          wait = attempt.metStranger && attempt.node.learnt ? 0 : pause(failure);
        }
        case null -> {
          if (wait < left && (retryDue || running.isEmpty())) {
            if (!mayRetry()) {
              wait = 0;
              continue;
            }
            start();
          } else if (wait < left && shouldHedge(patience) && canHedge(patience)) {
            hedge();
          }
          retryDue = false;
          wait = patience;
        }
      }
    }
    if (lastFailure != null && lastFailure.code().retryable()) {
      throw lastFailure;
    }
    throw new TidemarkException(
        ErrorCode.TIMEOUT,
        "no node answered within %d ms%s"
            .formatted(
                timeout.toMillis(), lastFailure == null ? "" : "; " + lastFailure.getMessage()));
  }

  /** One node's certificate may have expired. Only if all are untrusted is the client at fault. */
  private boolean mayDoBetterElsewhere(Attempt attempt, TidemarkException failure) {
    if (!(failure.getCause() instanceof IOException)) {
      return false;
    }
    untrusted.add(attempt.node);
    return choose(untrusted) != null;
  }

  private void callOff(Attempt attempt) {
    attempt.thread.interrupt();
    note(attempt, null);
  }

  private void note(Attempt attempt, @Nullable TidemarkException failure) {
    Duration took = Duration.ofNanos(System.nanoTime() - attempt.startedAt);
    setbacks.accept(new Setback(attempt.node.url(), took, failure));
  }

  private boolean mayRetry() throws InterruptedException {
    return retries == null || isPromptRetry() || retries.awaitTurn(deadline - System.nanoTime());
  }

  /** The first failures are more likely one node's than the cluster's. */
  private boolean isPromptRetry() {
    return failures <= FAILURES_BEFORE_PAUSING
        && (lastFailure == null || lastFailure.code().httpStatus() != 429);
  }

  private List<Node> asked() {
    return running.stream().map(attempt -> attempt.node).toList();
  }

  private boolean shouldHedge(long patience) {
    long now = System.nanoTime();
    Attempt attempt = running.getLast();
    Node latest = attempt.node;
    if (latest.silentSince(now - patience)) {
      latest.avoid();
      attempt.metSilence = true;
    }
    if (attempt.metSilence) {
      // If every node seems silent, the likelier cause is a stall here, and hedges would add to it.
      Node other = choose(asked());
      if (other == null || !other.avoided(now)) {
        return true;
      }
    }
    return now - lastStart >= BUSY_PATIENCE * patience
        && (latest.avoided(now) || isFarLessBusy(choose(asked()), latest));
  }

  private boolean isFarLessBusy(@Nullable Node other, Node latest) {
    return other != null && !isDetour(other) && 2 * other.inFlight() < latest.inFlight();
  }

  private boolean isDetour(@Nullable Node node) {
    List<Node> entries = preferred.get();
    return node != null && !entries.isEmpty() && !entries.contains(node);
  }

  private boolean overloaded() {
    return lastFailure != null && lastFailure.code() == ErrorCode.OVERLOADED;
  }

  /**
   * Hedges get rarer but never stop. A call that stopped at three, all to a zone that was cut off,
   * waited until the zone was back (TidemarkClientTest.aCallGetsPastAnyNumberOfSilentNodes). After
   * a cut TCP may leave a connection silent for as long again, so in the end even a node that has
   * been asked is asked on a fresh one
   * (TidemarkClientTest.aSilentConnectionToTheOnlyNodeIsGoneRound).
   */
  private boolean canHedge(long patience) {
    long longest = Math.max(patience, LONGEST_GAP_NANOS);
    long gap =
        choose(asked()) == null
            ? 2 * longest
            : Math.min(patience << Math.min(Math.max(0, hedged + 1 - PROMPT_HEDGES), 8), longest);
    return System.nanoTime() - lastStart >= gap && (isOwedAHedge(patience) || hedges.trySpend());
  }

  /**
   * A call whose node is back from a silence gets one hedge free. The cut has used the budget up on
   * hedges that went nowhere, and the call would wait for TCP (journal/failure-at-peak.md).
   */
  private boolean isOwedAHedge(long patience) {
    Attempt latest = running.getLast();
    if (wasOwed || !latest.metSilence || latest.node.silentSince(System.nanoTime() - patience)) {
      return false;
    }
    wasOwed = true;
    return true;
  }

  /** The first attempt is always left to run, in case the call is only slow. */
  private void hedge() {
    hedged++;
    if (running.size() >= MOST_RUNNING || (running.size() > 1 && choose(asked()) == null)) {
      callOff(running.remove(1));
    }
    if (choose(asked()) == null) {
      send(running.getFirst().node);
    } else {
      start();
    }
  }

  private long pause(TidemarkException failure) {
    failures++;
    boolean overloaded = failure.code().httpStatus() == 429;
    if (isPromptRetry()) {
      return 0;
    }
    // One full node may be chance. More of them mean that retries would only add to the load.
    int doublings = overloaded ? 3 * failures - 2 : failures;
    long longest = Math.min(FIRST_PAUSE_NANOS << Math.min(doublings, 10), LONGEST_PAUSE_NANOS);
    return ThreadLocalRandom.current().nextLong(longest / 2, longest);
  }

  private void start() {
    Node node = choose(tried);
    if (node == null || node.avoided(System.nanoTime()) || (overloaded() && isDetour(node))) {
      // Every healthy node has had its turn. Asking one again beats waiting on a dead one.
      tried.retainAll(asked());
      node = choose(tried);
    }
    if (node != null) {
      tried.add(node);
      send(node);
    }
  }

  private @Nullable Node choose(Collection<Node> excluded) {
    return nodes.choose(preferred.get(), excluded, lastStart);
  }

  private void send(Node node) {
    CallToken token = request.token();
    if (token != null && token.isGivenUp()) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, ApiCalls.ABORTED);
    }
    WriteToken borne = token == null ? WriteToken.NONE : token.forAttempt();
    lastStart = System.nanoTime();
    var attempt = new Attempt(node, borne, it -> outcomes.add(exchange(it)));
    running.add(attempt);
    attempt.thread.start();
  }

  private Outcome exchange(Attempt attempt) {
    Node node = attempt.node;
    try {
      ApiReply reply =
          nodes.exchange(
              node, request.token() == null ? request : request.bearing(attempt.borne), deadline);
      if (reply.isFromStranger()) {
        attempt.metStranger = true;
        throw new TidemarkException(
            ErrorCode.UNAVAILABLE, node.url() + " has passed to another cluster");
      }
      return reply.ok() ? new Answered(attempt, reply) : new Failed(attempt, reply.refusal());
    } catch (TidemarkException e) {
      return new Failed(attempt, e);
    } catch (InterruptedException e) {
      return new Failed(attempt, new TidemarkException(ErrorCode.UNAVAILABLE, "called off", e));
    } catch (IOException | RuntimeException e) {
      if (!Thread.currentThread().isInterrupted()) {
        node.avoid();
      }
      boolean untrusted = e.getCause() instanceof CertificateException;
      String problem =
          untrusted
              ? "the certificate of %s is not trusted, so check that the cluster's ca.pem was given: %s"
              : "cannot reach %s: %s";
      return new Failed(
          attempt,
          new TidemarkException(
              untrusted ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE,
              problem.formatted(node.url(), e.getMessage()),
              e));
    }
  }
}
