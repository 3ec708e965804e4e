package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Says which replies tell a client that its change is safe, and lets those go only while the store
 * is known to be this cluster's. The lease is checked last, just before the reply leaves. It is
 * checked first too, so that a long outage adds nothing to the log.
 *
 * @param lease gives the reason why this member has none
 */
record Acknowledgements(Supplier<Optional<String>> lease) {

  <R> CompletableFuture<R> guard(Call<R> call, Supplier<CompletableFuture<R>> answer) {
    if (!needsLease(call)) {
      return answer.get();
    }
    Optional<String> before = lease.get();
    if (before.isPresent()) {
      return refuse(before.get());
    }
    CompletableFuture<R> outcome = answer.get();
    return outcome
        .handle((_, _) -> lease.get())
        .thenCompose(after -> after.map(Acknowledgements::<R>refuse).orElse(outcome));
  }

  /**
   * Rows do, and so does whatever else a client puts in a collection. What frees or moves it does
   * not, since that may be how a full store or node is mended. A job's result can be made again.
   */
  static boolean needsLease(Call<?> call) {
    return switch (Call.unguarded(call)) {
      case Call.Append _, Call.Admit _ -> true;
      case Call.Submit submit -> submit.job() == null || !submit.writes().isEmpty();
      case Call.Drop _, Call.CompactAll _, Call.SetCopies _, Call.SetQuota _, Call.SetResidency _ ->
          false;
      case Call.SetCheckpoint checkpoint -> checkpoint.kept();
      default -> call instanceof Call.Guarded && !Call.collectionOf(call).isEmpty();
    };
  }

  private static <R> CompletableFuture<R> refuse(String why) {
    return failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, why));
  }
}
