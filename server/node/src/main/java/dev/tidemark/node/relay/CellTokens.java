package dev.tidemark.node.relay;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.core.write.DelayedTokenSource;
import dev.tidemark.core.write.OwedFences;
import dev.tidemark.core.write.UnansweredCalls;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.Outcomes;
import dev.tidemark.wire.Wire;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What this node has heard of one cell, with which it passes its clients' calls on to that cell.
 */
public final class CellTokens {
  private final DelayedTokenSource known;
  private final OwedFences owed;
  private final UnansweredCalls unanswered = new UnansweredCalls();

  public CellTokens(Wire wire) {
    var clock =
        new DelayedTokenSource.Clock() {
          @Override
          public long nowMs() {
            return wire.nowMs();
          }

          @Override
          public void after(long delayMs, Runnable task) {
            var _ = wire.eventLoop().schedule(task, delayMs, TimeUnit.MILLISECONDS);
          }
        };
    known = new DelayedTokenSource(clock);
    owed = new OwedFences(clock);
  }

  public void heard(ToPeer.Leading news) {
    known.heard(news.now(), news.epochMs());
  }

  /** As {@link DelayedTokenSource#latest}. */
  public WriteToken latest() {
    return known.latest();
  }

  /** Whether a call without a token would now be given one that this node has heard. */
  public boolean isReady() {
    return known.isReady();
  }

  /**
   * Ends once every request of the collection that has been given up so far is fenced, and fails if
   * one cannot be.
   */
  public CompletableFuture<Call.Fenced> afterFences(String collection) {
    var fenced = new CompletableFuture<Call.Fenced>();
    Runnable admitted = () -> fenced.complete(new Call.Fenced());
    unanswered.afterPolling(
        collection, () -> owed.admit(collection, admitted, fenced::completeExceptionally));
    return fenced;
  }

  /** As {@link Arrival#send}. An attempt's future is failed as soon as its caller hangs up. */
  public <R> CompletableFuture<R> send(
      String collection,
      Arrival arrival,
      Function<WriteToken, CompletableFuture<R>> attempt,
      Function<String, CompletableFuture<Call.Fenced>> fence) {
    BiConsumer<String, Outcome<Call.Fenced>> sendFence =
        (key, fenced) -> Outcomes.report(() -> fence.apply(key), fenced);
    Consumer<Outcome<R>> pass =
        outcome ->
            arrival.send(
                known,
                (token, ended) ->
                    Outcomes.report(() -> whileAwaited(arrival, attempt.apply(token)), ended),
                sendFence,
                key -> owed.fence(collection, sent -> sendFence.accept(key, sent)),
                outcome);
    return afterFences(collection)
        .thenCompose(
            _ -> {
              Runnable answered = unanswered.add(collection, arrival.caller());
              return Outcomes.future(pass).whenComplete((_, _) -> answered.run());
            });
  }

  private static <R> CompletableFuture<R> whileAwaited(
      Arrival arrival, CompletableFuture<R> attempt) {
    Runnable forget =
        arrival
            .caller()
            .onHangUp(
                () ->
                    attempt.completeExceptionally(
                        new TidemarkException(ErrorCode.UNAVAILABLE, "the client has hung up")));
    return attempt.whenComplete((_, _) -> forget.run());
  }
}
