package dev.tidemark.node.relay;

import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.node.search.ClientSearch;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Asks a node's searches whether rows exist, which the catalog cannot tell. */
public record RowLookup(Function<ClientSearch, CompletableFuture<byte[]>> searches) {
  /** It waits for the answers. The ids are distinct. */
  public boolean allExist(String collection, Collection<String> ids) {
    return ids.stream()
        .gather(Gatherers.windowFixed(Limits.MAX_IDS))
        .allMatch(some -> count(collection, some) == some.size());
  }

  private long count(String collection, List<String> ids) {
    SearchRequest count = SearchRequest.builder().ids(ids).limit(0).build();
    byte[] reply = searches.apply(new ClientSearch(collection, count, 0, () -> false)).join();
    return Json.readReply(reply, SearchResponse.class).total();
  }
}
