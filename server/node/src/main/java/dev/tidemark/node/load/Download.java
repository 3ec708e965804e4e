package dev.tidemark.node.load;

import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/** A request to the store that can be ended at once, even if it hangs and ignores interrupts. */
final class Download<T> {
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final FutureTask<?> task;

  Download(Callable<T> request) {
    task = new FutureTask<>(() -> run(request), null);
  }

  private void run(Callable<T> request) {
    try {
      result.complete(request.call());
    } catch (Exception | Error e) {
      result.completeExceptionally(e);
    }
  }

  CompletableFuture<T> start(Executor threads) {
    threads.execute(task);
    return result;
  }

  void cancel() {
    if (result.completeExceptionally(new CancellationException("the load was cancelled"))) {
      task.cancel(true);
    }
  }
}
