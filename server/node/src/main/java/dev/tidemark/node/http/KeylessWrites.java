package dev.tidemark.node.http;

import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.Change;
import dev.tidemark.model.KeySequence;
import dev.tidemark.model.Sha256;
import dev.tidemark.wire.Cbor;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Numbers the writes that come without a key. This node may send one twice, but only until it has
 * replied, so the catalog need not keep the receipt for longer.
 */
final class KeylessWrites {
  private final KeySequence sequence = new KeySequence(new SecureRandom()::nextLong);

  /**
   * A pipeline's change is its own key, since each file is added once and each segment removed
   * once. But an index can be removed again, and the second seal was taken for a repeat ({@code
   * KeylessWritesTest}).
   */
  static String keyOf(Change change) {
    return change instanceof Change.Seal seal && seal.objects().isEmpty() && seal.remove().isEmpty()
        ? UUID.randomUUID().toString()
        : "change-" + Long.toHexString(Sha256.first64Bits(Cbor.write(change)));
  }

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
