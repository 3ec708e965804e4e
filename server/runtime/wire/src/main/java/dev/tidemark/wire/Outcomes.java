package dev.tidemark.wire;

import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Joins the futures of the processes to the callbacks of the core, which has no futures. */
public final class Outcomes {
  private Outcomes() {}

  /** The result of a step of the core. */
  public static <T> CompletableFuture<T> future(Consumer<Outcome<T>> step) {
    var result = new CompletableFuture<T>();
    step.accept(new Outcome<>(result::complete, result::completeExceptionally));
    return result;
  }

  /** Like {@code thenApply}, but whoever fails the result has failed {@code call} too. */
  public static <T, R> CompletableFuture<R> map(CompletableFuture<T> call, Function<T, R> mapping) {
    CompletableFuture<R> result = call.thenApply(mapping);
    var _ = failTogether(result, call);
    return result;
  }

  /** Like {@link #map}, for a refusal. */
  public static <T> CompletableFuture<T> mapRefusal(
      CompletableFuture<T> call, UnaryOperator<TidemarkException> mapping) {
    var result = new CompletableFuture<T>();
    report(
        () -> failTogether(result, call),
        new Outcome<>(result::complete, why -> result.completeExceptionally(mapping.apply(why))));
    return result;
  }

  /**
   * Makes a second call if the first is refused with {@code code}. Either fails with the result.
   */
  public static <T> CompletableFuture<T> orElse(
      CompletableFuture<T> call, ErrorCode code, Supplier<CompletableFuture<T>> second) {
    var result = new CompletableFuture<T>();
    var outcome = new Outcome<T>(result::complete, result::completeExceptionally);
    Consumer<TidemarkException> refused =
        why -> {
          if (why.code() == code) {
            report(() -> failTogether(result, second.get()), outcome);
          } else {
            result.completeExceptionally(why);
          }
        };
    report(() -> failTogether(result, call), new Outcome<>(outcome.done(), refused));
    return result;
  }

  private static <T> CompletableFuture<T> failTogether(
      CompletableFuture<?> result, CompletableFuture<T> call) {
    var _ =
        result.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                call.completeExceptionally(failure);
              }
            });
    return call;
  }

  /** Gives the core the result of a step, whether it throws or fails. */
  public static <T> void report(Supplier<CompletableFuture<T>> step, Outcome<T> outcome) {
    CompletableFuture<T> result;
    try {
      result = step.get();
    } catch (RuntimeException | Error e) {
      result = CompletableFuture.failedFuture(e);
    }
    var _ =
        result.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                outcome.done().accept(value);
              } else {
                outcome.refused().accept(Failures.refusal(failure));
              }
            });
  }
}
