package dev.tidemark.wire;

import dev.tidemark.core.write.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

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
    var _ =
        result.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                call.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** Gives the core the result of a step, whether it throws or fails. */
  public static <T> void report(Supplier<CompletableFuture<T>> step, Outcome<T> outcome) {
    CompletableFuture<T> result;
    try {
      result = step.get();
    } catch (RuntimeException e) {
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
