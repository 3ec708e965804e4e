package dev.tidemark.node.http;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.core.protocol.Call;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the HTTP server asks of its node. Every method is called on an event loop and must not
 * block. Each future ends by itself within a bounded time, and a refusal is a {@link
 * TidemarkException}.
 */
public interface HttpService {
  /**
   * Answers a search that has not yet been through {@link SearchRequest#check}. One that is refused
   * for overload may never be parsed.
   */
  CompletableFuture<SearchResponse> search(String collection, Supplier<SearchRequest> request);

  /** Has a worker seal a body of JSON Lines, and gives the change's number. */
  CompletableFuture<Long> write(String collection, @Nullable String key, byte[] rows);

  /** Has a pipeline's objects verified and its change saved, and gives the change's number. */
  CompletableFuture<Long> submit(String collection, @Nullable String key, ChangeRequest change);

  /** Asks the leading coordinator. */
  <R> CompletableFuture<R> call(Call<R> call);

  /** The URLs of a collection's entries as far as this node knows them, without asking anyone. */
  List<String> entries(String collection);

  /** Why a load balancer should not send this node searches, or nothing if it may. */
  Optional<String> whyNotReady();

  Vitals vitals();
}
