package dev.tidemark.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.wire.Failures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fences keys of a name, whether or not a collection has it. */
record KeyFences(HttpService service) {
  CompletableFuture<Call.Fenced> fence(String name, List<String> keys) {
    return service
        .call(new Call.Fence(name, keys))
        .exceptionallyCompose(
            failure ->
                isNotFound(failure) ? completedFuture(new Call.Fenced()) : failedFuture(failure));
  }

  /**
   * A collection that moves is not found until it is restored. An earlier attempt that has no token
   * and was held up until then would overwrite newer rows ({@code MovedCollectionTest}).
   */
  <R> CompletableFuture<R> beforeNotFound(Request request, CompletableFuture<R> change) {
    String key = request.idempotencyKey();
    if (key == null || request.writeToken() != null || DraftName.isDraft(request.collection())) {
      return change;
    }
    return change.exceptionallyCompose(
        failure ->
            isNotFound(failure) && !Checkpoint.isMissing(Failures.refusal(failure))
                ? fence(request.collection(), List.of(Fences.ofNotFound(key)))
                    .thenCompose(_ -> change)
                : change);
  }

  private static boolean isNotFound(Throwable failure) {
    return Failures.refusal(failure).code() == ErrorCode.NOT_FOUND;
  }
}
