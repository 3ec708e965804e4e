package dev.tidemark.node.search;

import dev.tidemark.api.SearchCall;
import dev.tidemark.engine.search.IdListing;
import java.util.function.BooleanSupplier;

/**
 * A client's search whose turn has come.
 *
 * @param request has not been checked against its collection
 * @param waitedMs how much of its timeout went on waiting for that turn
 * @param hungUp whether its client has gone, which any thread may ask
 * @param listsIds whether it is for a delete by filter, whose answer is an {@link IdListing}
 */
public record ClientSearch(
    String collection,
    SearchCall request,
    long waitedMs,
    BooleanSupplier hungUp,
    boolean listsIds) {
  public ClientSearch(
      String collection, SearchCall request, long waitedMs, BooleanSupplier hungUp) {
    this(collection, request, waitedMs, hungUp, false);
  }
}
