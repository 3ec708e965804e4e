package dev.tidemark.wire;

import dev.tidemark.model.TidemarkException;
import java.util.function.LongConsumer;

/**
 * A request with a reply.
 *
 * @param id names it in frames. Coordinators use 1 to 19 and 80 on, workers 20 to 39, query nodes
 *     40 to 79.
 * @param watched whether the caller keeps in touch with a request that it has sent: see {@link
 *     Requester}
 * @param admission is told the bytes of a large reply before that is read. If it throws a {@link
 *     TidemarkException}, the reply is skipped and the call fails with that.
 */
public record Method<Q, R>(
    int id, Codec<Q> request, Codec<R> reply, boolean watched, LongConsumer admission) {
  public Method(int id, Codec<Q> request, Codec<R> reply) {
    this(id, request, reply, false, _ -> {});
  }

  public static <Q, R> Method<Q, R> of(int id, Class<Q> request, Class<R> reply) {
    return new Method<>(id, Codec.of(request), Codec.of(reply));
  }

  /** For requests that may wait long, and are too dear to send or carry out needlessly. */
  public Method<Q, R> asWatched() {
    return new Method<>(id, request, reply, true, admission);
  }

  /** For one call whose reply needs room. Its request must be one that is safe to repeat. */
  public Method<Q, R> admittedBy(LongConsumer takeRoom) {
    return new Method<>(id, request, reply, watched, takeRoom);
  }
}
