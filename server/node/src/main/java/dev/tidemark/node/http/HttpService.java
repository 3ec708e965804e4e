package dev.tidemark.node.http;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.node.relay.BodyRelay;
import dev.tidemark.node.relay.Submission;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.node.search.Waiter;
import dev.tidemark.wire.Lines;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the HTTP server asks of its node. Every method is called on an event loop and must not
 * block. Each future ends by itself within a bounded time, and a refusal is a {@link
 * TidemarkException}.
 */
public interface HttpService {
  /** Has a search wait for its collection's turn, before it is parsed. */
  void queue(String collection, Waiter search);

  /** Answers a search with the JSON that its client gets, so that no relay has to parse it. */
  CompletableFuture<byte[]> search(ClientSearch search);

  /** What takes a write's body while it arrives, if that is worth it. */
  default @Nullable BodyRelay relayAhead(String collection, long length) {
    return null;
  }

  /** Has a worker seal a body of JSON Lines, and gives the change's number. */
  CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival);

  /** Has a pipeline's objects verified and its change saved, and gives the change's number. */
  CompletableFuture<Long> submit(String collection, Submission change, Arrival arrival);

  /**
   * Waits for the fences of the collection's requests that have been given up. Every change does so
   * by itself. This is for one that first reads what is saved.
   */
  CompletableFuture<Call.Fenced> afterFences(String collection);

  /** The latest token that this node has heard for a collection's cell, or NONE. */
  WriteToken writeToken(String collection);

  /** Like {@link #call}, for a call that changes something, which is carried out at most once. */
  <R> CompletableFuture<R> change(Call<R> call, Arrival arrival);

  /** Asks the leading coordinator: of the collection's cell if there is one, or else of its own. */
  <R> CompletableFuture<R> call(Call<R> call);

  /** Asks its own leading coordinator, and gives up after so long. */
  default <R> CompletableFuture<R> callOwn(Call<R> call, long timeoutMs) {
    return call(call);
  }

  /** How long the coordinators may take. Creating a collection waits for its copies to open. */
  static long timeoutMs(Call<?> call) {
    if (call instanceof Call.Guarded<?> guarded) {
      return timeoutMs(guarded.call());
    }
    return call instanceof Call.Create ? 30_000 : 10_000;
  }

  /** The names of the service's cells, or none for a cluster on its own. */
  default List<String> cells() {
    return List.of();
  }

  /** Asks the leading coordinator of one cell. */
  default <R> CompletableFuture<R> callCell(String cell, Call<R> call, long timeoutMs) {
    return call(call);
  }

  /** Like {@link #change}, in one cell. */
  default <R> CompletableFuture<R> changeCell(String cell, Call<R> call, Arrival arrival) {
    return change(call, arrival);
  }

  /** Creates a collection in the cell that is named, or in the one with most room. */
  default CompletableFuture<CollectionStatus> create(
      Call.Create create, @Nullable String cell, Arrival arrival) {
    return cell == null || cell.equals(CellId.FIRST.name())
        ? change(create, arrival)
        : call(new Call.Confirm(List.of()))
            .thenApply(
                _ -> {
                  throw new TidemarkException(ErrorCode.NOT_FOUND, "there is no cell " + cell);
                });
  }

  /** The URLs of a collection's entries as far as this node knows them, without asking anyone. */
  List<String> entries(String collection);

  /** Why a load balancer should not send this node searches, or nothing if it may. */
  Optional<String> whyNotReady();

  /** Why this node answers no call at all, as when it has been replaced. */
  default Optional<String> whyShutOut() {
    return Optional.empty();
  }

  default ClusterName cluster() {
    return ClusterName.UNKNOWN;
  }

  Vitals vitals();
}
