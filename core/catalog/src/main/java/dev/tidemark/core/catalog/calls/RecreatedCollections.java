package dev.tidemark.core.catalog.calls;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Receipt;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Keeps a call from taking effect twice when its reply is lost while its collection is dropped and
 * created again. Its repeat looks just like the call of someone who fills the new collection with
 * the same keys and still has an old token, and that must be carried out. Only the layer that
 * repeated it knows better. See {@code CallRulesTest} and {@code LateWritesTest}.
 */
public final class RecreatedCollections {
  /** A stamp has this much of a body's digest, and the rest for the request's id. */
  private static final int BODY_BITS = 40;

  private RecreatedCollections() {}

  /** What a receipt keeps of the request that took effect. Formats 1 to 3 kept the digest alone. */
  static long stamp(long digest, WriteToken token) {
    return digest ^ (token.requestId() << BODY_BITS);
  }

  static boolean isOfBody(long stamp, long digest) {
    return Long.numberOfTrailingZeros(difference(stamp, digest)) >= BODY_BITS;
  }

  static boolean isOfRequest(long stamp, long digest, WriteToken token) {
    return token.requestId() != 0 && difference(stamp, stamp(digest, token)) == 0;
  }

  private static long difference(long stamp, long other) {
    return (stamp ^ other) & Receipt.DIGEST_MASK;
  }

  /**
   * What to say in place of the refusal of a call's token. Neither answer claims that the call took
   * effect, so a request id that matches by chance loses nothing.
   *
   * @param stampIn the {@link #stamp} that the call's key has in the collection with some id
   */
  static TidemarkException refusal(
      Catalog catalog,
      String collection,
      WriteToken token,
      long digest,
      LongFunction<Optional<Long>> stampIn,
      TidemarkException stale) {
    if (token.equals(WriteToken.NONE)
        || stale.freshToken() == null
        || token.revision() >= CallRules.createdAt(catalog, collection)) {
      return stale;
    }
    requireUnsaved(catalog, collection, token, digest, stampIn);
    // A client renews an expired token only if no other attempt of its call has borne it.
    return token.lent()
            || stamps(catalog, collection, token, stampIn).noneMatch(it -> isOfBody(it, digest))
        ? stale
        : TidemarkException.withToken(ErrorCode.EXPIRED_TOKEN, why(collection), catalog.token());
  }

  /** Throws if a node or a worker has repeated this very request, which its client cannot know. */
  static void requireUnsaved(
      Catalog catalog,
      String collection,
      WriteToken token,
      long digest,
      LongFunction<Optional<Long>> stampIn) {
    if (stamps(catalog, collection, token, stampIn)
        .anyMatch(it -> isOfRequest(it, digest, token))) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, why(collection));
    }
  }

  private static Stream<Long> stamps(
      Catalog catalog, String collection, WriteToken token, LongFunction<Optional<Long>> stampIn) {
    return catalog
        .revisions()
        .droppedSince(token, collection)
        .mapToObj(stampIn)
        .flatMap(Optional::stream);
  }

  private static String why(String collection) {
    return "the call may have taken effect in an earlier collection named " + collection;
  }
}
