package dev.tidemark.node.load;

import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** A request to the store that can be ended at once, even if it hangs and ignores interrupts. */
final class Download<T> {
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final FutureTask<?> task;

  /** {@code discard} gets what the request brings after it was cancelled. */
  Download(Callable<T> request, Consumer<T> discard) {
    task = new FutureTask<>(() -> run(request, discard), null);
  }

  private void run(Callable<T> request, Consumer<T> discard) {
    try {
      T brought = request.call();
      if (!result.complete(brought)) {
        discard.accept(brought);
      }
    } catch (Exception e) {
      result.completeExceptionally(e);
    }
  }

  CompletableFuture<T> start(Executor threads) {
    threads.execute(task);
    return result;
  }

  /** Ends it with what has come another way, unless it has ended. */
  void overtake(T brought) {
    if (result.complete(brought)) {
      task.cancel(true);
    }
  }

  void cancel() {
    if (result.completeExceptionally(new CancellationException("the load was cancelled"))) {
      task.cancel(true);
    }
  }
}
