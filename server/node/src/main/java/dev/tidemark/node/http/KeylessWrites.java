package dev.tidemark.node.http;

import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.KeySequence;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Numbers the writes that come without a key. This node may send one twice, but only until it has
 * replied, so the catalog need not keep the receipt for longer.
 */
final class KeylessWrites {
  private final KeySequence sequence = new KeySequence(new SecureRandom()::nextLong);

  <T> CompletableFuture<T> withArrival(
      Request request, Function<Arrival, CompletableFuture<T>> write) {
    if (request.idempotencyKey() != null) {
      return write.apply(request.writeArrival());
    }
    KeySequence.Ticket ticket = sequence.begin();
    return CompletableFuture.completedFuture(ticket.key())
        .thenCompose(key -> write.apply(request.arrivalWithOwnKey(key)))
        .whenComplete((_, failure) -> sequence.end(ticket, failure == null));
  }
}
