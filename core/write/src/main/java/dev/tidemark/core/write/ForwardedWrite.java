package dev.tidemark.core.write;

import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A changing call on its way through a node.
 *
 * <ol>
 *   <li>It is not passed on if its caller has hung up.
 *   <li>A refusal is final only once no attempt can overturn it. A twin may wait in a paused worker
 *       or on another node, and be valid by the time that it is read. So the node fences the call
 *       and asks once more, which finds a twin that came before the fence. A request without a key
 *       that was sent only once has no twin, and costs the log nothing. See {@code
 *       ForwardedWriteTest}.
 *   <li>If the node stops waiting for an attempt, as when the caller hangs up, it fences this one
 *       request. A client hangs up on its hedges, and to fence the whole call then would stop its
 *       slow first attempt each time.
 *   <li>A client's own token is the client's to renew. For a call without one the node does that,
 *       but never past a fence that may have been meant for this request.
 * </ol>
 */
final class ForwardedWrite<R> {
  private final Arrival arrival;
  private final DelayedTokenSource known;
  private final BiConsumer<WriteToken, Outcome<R>> attempt;
  private final BiConsumer<String, Outcome<Call.Fenced>> fence;
  private final Consumer<String> stop;
  private final Outcome<R> outcome;

  /** Ends the watch for a hang-up, which lasts from the first attempt to the outcome. */
  private volatile @Nullable Runnable endWatch;

  private volatile boolean stopped;

  ForwardedWrite(
      Arrival arrival,
      DelayedTokenSource known,
      BiConsumer<WriteToken, Outcome<R>> attempt,
      BiConsumer<String, Outcome<Call.Fenced>> fence,
      Consumer<String> stop,
      Outcome<R> outcome) {
    this.arrival = arrival;
    this.known = known;
    this.attempt = attempt;
    this.fence = fence;
    this.stop = stop;
    this.outcome = new Outcome<>(unwatched(outcome.done()), unwatched(outcome.refused()));
  }

  void send(WriteToken token) {
    arrival
        .caller()
        .hasHungUp(
            gone -> {
              if (gone) {
                giveUp("the client has hung up");
              } else {
                watch();
                attempt.accept(
                    arrival.token() == null
                        ? token.lentTo(arrival.id())
                        : token.forRequest(arrival.id()),
                    new Outcome<>(outcome.done(), why -> refused(token, why)));
              }
            });
  }

  private void watch() {
    if (endWatch == null) {
      endWatch = arrival.caller().onHangUp(this::stopRequest);
    }
  }

  private <T> Consumer<T> unwatched(Consumer<T> end) {
    return result -> {
      Optional.ofNullable(endWatch).ifPresent(Runnable::run);
      end.accept(result);
    };
  }

  /**
   * The fence is owed by the time this returns. A hang-up and a timeout on two threads may each
   * send one, which is harmless. To leave it to the other thread would let the next call slip by.
   */
  private void stopRequest() {
    if (!stopped && !WriteToken.NONE.equals(arrival.token())) {
      stop.accept(Fences.ofRequest(arrival.key(), arrival.id()));
      stopped = true;
    }
  }

  private void endWithoutVerdict(TidemarkException why) {
    if (why.code().leavesDoubt()) {
      stopRequest();
    }
    outcome.refused().accept(why);
  }

  private void refused(WriteToken token, TidemarkException why) {
    WriteToken fresh = why.freshToken();
    boolean mayHaveTwin = !arrival.keyIsPrivate() || !why.isOfOnlyAttempt();
    if (why.code().judgesTheCall() && mayHaveTwin) {
      fenceThen(() -> confirm(token, why));
    } else if (fresh == null) {
      endWithoutVerdict(why);
    } else if (arrival.token() == null) {
      standIn(why, fresh);
    } else {
      ErrorCode code = why.code() == ErrorCode.FENCED ? ErrorCode.STALE_TOKEN : why.code();
      outcome.refused().accept(TidemarkException.withToken(code, why.getMessage(), fresh));
    }
  }

  private void confirm(WriteToken fenced, TidemarkException refusal) {
    Consumer<TidemarkException> refusedAgain =
        why -> {
          noteFence(why);
          switch (why.code()) {
            case STALE_TOKEN, FENCED -> outcome.refused().accept(refusal);
            case EXPIRED_TOKEN -> giveUp(why.getMessage());
            default -> outcome.refused().accept(withTwinInDoubt(why));
          }
        };
    // Taken for a client's, the node's token would count as expired for a while after a move.
    WriteToken borne = arrival.token() == null ? fenced.lentTo(arrival.id()) : fenced;
    attempt.accept(borne, new Outcome<>(outcome.done(), refusedAgain));
  }

  private void standIn(TidemarkException why, WriteToken fresh) {
    noteFence(why);
    if (why.code() == ErrorCode.EXPIRED_TOKEN) {
      // The client may have sent a twin to another node, and the catalog has forgotten it by now.
      giveUp(why.getMessage());
    } else if (why.code() == ErrorCode.FENCED && !known.cameAfter(arrival, fresh.revision())) {
      // A twin may have been refused for good while this one was held up.
      giveUp(why.getMessage() + ", perhaps after this one was sent: send it again");
    } else if (arrival.caller().wasLeftUnread()) {
      // A proxy may keep the connection open for a client that went on to make that very change.
      giveUp(why.getMessage() + ", and the call waited for this node meanwhile: send it again");
    } else {
      send(fresh);
    }
  }

  /** The next request with this key then need not wait for the cell to announce the fence. */
  private void noteFence(TidemarkException why) {
    if (why.code() == ErrorCode.FENCED) {
      known.heardOf(Objects.requireNonNull(why.freshToken()).revision());
    }
  }

  /** A fence holds whether or not its collection exists. */
  private void fenceThen(Runnable fenced) {
    fence.accept(
        arrival.key(),
        new Outcome<>(
            _ -> fenced.run(),
            why -> {
              if (why.code() == ErrorCode.NOT_FOUND) {
                fenced.run();
              } else {
                endWithoutVerdict(withTwinInDoubt(why));
              }
            }));
  }

  /**
   * A 429 says that the request has not taken effect, and will not. Its own hedge may have, or may
   * yet ({@code ForwardedWriteTest}).
   */
  private static TidemarkException withTwinInDoubt(TidemarkException why) {
    return why.code().retryable() && !why.code().leavesDoubt() ? why.inDoubt() : why;
  }

  private void giveUp(String why) {
    outcome.refused().accept(new TidemarkException(ErrorCode.UNAVAILABLE, why));
  }
}
