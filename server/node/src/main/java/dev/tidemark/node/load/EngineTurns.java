package dev.tidemark.node.load;

import dev.tidemark.model.TidemarkException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Orders the calls that may end an engine, so that a {@link Suspects suspect} can have it to
 * itself. While any kind of call could run beside one, a sound query or file was refused for
 * another's crash ({@code ProcessEngineTest}).
 *
 * <p>A suspect waits for new files, then for searches, and last for merges. So while it waits for a
 * long load, searches go on.
 */
final class EngineTurns {
  private static final int UNBOUNDED = Integer.MAX_VALUE;
  private static final long FOR_EVER_MS = Long.MAX_VALUE;

  /** Half of this is ample for the searches in hand to be answered, or their engine replaced. */
  private static final long SUSPECT_FILE_MS = 120_000;

  private final SearchWindow files;
  private final SearchWindow searches;
  private final SearchWindow merges;
  private final AtomicInteger filesInHand = new AtomicInteger();

  EngineTurns(String engine, int searchesAtOnce) {
    files = new SearchWindow(engine, UNBOUNDED);
    searches = new SearchWindow(engine, searchesAtOnce);
    merges = new SearchWindow(engine, UNBOUNDED);
  }

  <T> CompletableFuture<T> search(long timeoutMs, LongFunction<CompletableFuture<T>> call) {
    return searches.run(timeoutMs, call);
  }

  <T> CompletableFuture<T> merge(long timeoutMs, LongFunction<CompletableFuture<T>> call) {
    return merges.run(timeoutMs, call);
  }

  /** For a load or an open of objects that the engine has not had. */
  <T> CompletableFuture<T> file(boolean alone, Supplier<CompletableFuture<T>> call) {
    filesInHand.incrementAndGet();
    CompletableFuture<T> reply =
        alone
            ? files.runAlone(FOR_EVER_MS, _ -> besideFiles(SUSPECT_FILE_MS, _ -> call.get()))
            : files.run(FOR_EVER_MS, _ -> call.get());
    return reply.whenComplete((_, _) -> filesInHand.decrementAndGet());
  }

  boolean hasFiles() {
    return filesInHand.get() > 0;
  }

  /** Runs a search or a merge with no other beside it. */
  <T> CompletableFuture<T> besideFiles(long timeoutMs, LongFunction<CompletableFuture<T>> call) {
    return searches.runAlone(timeoutMs, leftMs -> merges.runAlone(leftMs, call));
  }

  /** The same, with no new file either. */
  <T> CompletableFuture<T> alone(long timeoutMs, LongFunction<CompletableFuture<T>> call) {
    return files.runAlone(timeoutMs, leftMs -> besideFiles(leftMs, call));
  }

  TidemarkException overloaded() {
    return searches.overloaded();
  }
}
