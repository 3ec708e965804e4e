package dev.tidemark.node.search;

import dev.tidemark.api.SearchCall;
import dev.tidemark.model.TidemarkException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * A search that waits for its turn. It is either started or refused, on its event loop, and neither
 * may throw.
 *
 * <p>It should hold little, and never come to hold its answer. One that waits outlives young
 * collections, and whatever it then points to is promoted after it, dead or alive.
 */
public interface Waiter {
  /** Whether it has a {@code min_change}. That only decides where it waits. */
  boolean followsWrite();

  void start(long waitedMs);

  void refuse(TidemarkException why);

  /** Puts a search into {@code queue}, and runs it at its turn with the time that it waited. */
  static <T> CompletableFuture<T> inTurn(
      Consumer<Waiter> queue, SearchCall call, LongFunction<CompletableFuture<T>> search) {
    boolean followsWrite = call.minChange() != 0;
    var started = new CompletableFuture<Long>();
    CompletableFuture<T> result = started.thenCompose(search::apply);
    queue.accept(
        new Waiter() {
          @Override
          public boolean followsWrite() {
            return followsWrite;
          }

          @Override
          public void start(long waitedMs) {
            started.complete(waitedMs);
          }

          @Override
          public void refuse(TidemarkException why) {
            result.completeExceptionally(why);
          }
        });
    return result;
  }
}
