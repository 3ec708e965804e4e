package dev.tidemark.node.relay;

import dev.tidemark.wire.Failures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The giving end of a future, which lets go of it once it is done.
 *
 * <p>An attempt that lost may wait for seconds, in a queue or for a frozen node. It must not keep
 * the winner's answer on the heap, where nothing charges it any more ({@code RaceTest}).
 */
public final class Completer<T> {
  private volatile @Nullable CompletableFuture<T> pending;

  /** Makes the future. Call it once, before anything else. */
  public CompletableFuture<T> open() {
    var future = new CompletableFuture<T>();
    pending = future;
    var _ = future.whenComplete((_, _) -> pending = null);
    return future;
  }

  /** Also true if the future's holder has ended it. */
  public boolean isGiven() {
    CompletableFuture<T> future = pending;
    return future == null || future.isDone();
  }

  /** The first call counts. */
  public void give(@Nullable T value, @Nullable Throwable failure) {
    CompletableFuture<T> future = pending;
    if (future == null) {
      return;
    }
    if (failure == null) {
      future.complete(value);
    } else {
      future.completeExceptionally(Failures.unwrap(failure));
    }
  }
}
