package dev.tidemark.engine.process;

import dev.tidemark.api.RawJson;
import dev.tidemark.engine.process.EngineException.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An engine that keeps what it was given. One rule covers every failure: a process that exits,
 * leaves a call unanswered, or outgrows its charges is replaced by a new one, which is given every
 * loaded object and open view again. Its searches fail meanwhile, and go to other replicas.
 *
 * <p>It sends an open only after its objects' loads are answered, and a free only after all earlier
 * closes are, so an engine may answer calls in any order.
 */
public final class SupervisedEngine implements AutoCloseable {
  private static final long WATCH_MS = 250;
  private static final long MAX_RESTART_PAUSE_MS = 8_000;

  private static final long MEND_PAUSE_MS = 1_000;
  private static final int MENDING_THREADS = 4;

  /** Makes sure that an object's file is whole, and fetches it again if it is not. */
  public interface Mender {
    void mend() throws IOException;
  }

  private record Given(EngineCall.Load load, Mender mender) {}

  /**
   * How to run an engine.
   *
   * @param allowanceBytes what its process may take beyond the charges of its objects
   * @param patience how long it may leave a call unanswered
   */
  public record Settings(
      String name, List<String> command, long allowanceBytes, Duration patience) {}

  /** One process, and what it has been given. */
  private static final class Run {
    final EngineProcess process;
    final Map<String, CompletableFuture<?>> loads = new HashMap<>();
    final Map<String, CompletableFuture<?>> opens = new HashMap<>();
    CompletableFuture<?> closes = CompletableFuture.completedFuture(null);

    /** The most that it has been charged at once, since few runtimes give freed pages back. */
    long peakCharge;

    Run(EngineProcess process) {
      this.process = process;
    }
  }

  private final Settings settings;
  private final Consumer<String> log;
  private final Map<String, Given> objects = new LinkedHashMap<>();
  private final Map<String, EngineCall.Open> views = new LinkedHashMap<>();
  private final ScheduledExecutorService watcher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("engine-watch").factory());
  private final ScheduledExecutorService menders =
      Executors.newScheduledThreadPool(
          MENDING_THREADS, Thread.ofPlatform().daemon().name("engine-mend-", 0).factory());
  private Run run;
  private long charge;
  private long restartPauseMs;
  private long restartAtNanos;
  private @Nullable String trouble;
  private volatile @Nullable String slowAt;

  public SupervisedEngine(Settings settings, Consumer<String> log) throws IOException {
    this.settings = settings;
    this.log = log;
    this.run = new Run(new EngineProcess(settings.command(), log));
    var _ = watcher.scheduleWithFixedDelay(this::watch, WATCH_MS, WATCH_MS, TimeUnit.MILLISECONDS);
  }

  /** Why it does not hold all that it was given, while that is so. */
  public synchronized Optional<String> trouble() {
    return Optional.ofNullable(trouble != null ? trouble : slowAt);
  }

  /** If this fails, the object is not loaded. {@code mender} runs before each repeated load. */
  public synchronized CompletableFuture<?> load(EngineCall.Load load, Mender mender) {
    objects.put(load.object(), new Given(load, mender));
    charge += load.charge();
    return undoneIfFailed(loaded(load.object()), () -> forget(load.object()));
  }

  /** If this fails, the view is not open. */
  public synchronized CompletableFuture<?> open(EngineCall.Open open) {
    views.put(open.view(), open);
    return undoneIfFailed(opened(open.view()), () -> close(open.view()));
  }

  /** The view must stay open until this has ended. */
  public synchronized CompletableFuture<RawJson> search(EngineCall.Search search) {
    CompletableFuture<?> open = run.opens.get(search.view());
    return open != null && open.isDone() && !open.isCompletedExceptionally()
        ? run.process.call(search)
        : CompletableFuture.failedFuture(new EngineException(Kind.ENDED, "is starting again"));
  }

  public synchronized CompletableFuture<RawJson> merge(EngineCall.Merge merge) {
    return run.process.call(merge);
  }

  public synchronized void close(String view) {
    views.remove(view);
    CompletableFuture<?> open = run.opens.remove(view);
    if (open != null) {
      EngineProcess process = run.process;
      CompletableFuture<?> closed =
          open.thenCompose(
              _ ->
                  process
                      .call(new EngineCall.Close(view))
                      .whenComplete((_, e) -> killIfFailed(process, e)));
      run.closes = CompletableFuture.allOf(run.closes, closed.exceptionally(_ -> null));
    }
  }

  /** If this fails, the object still takes memory, and may be freed again. */
  public synchronized CompletableFuture<?> free(String object) {
    Run holder = run;
    CompletableFuture<?> load = holder.loads.get(object);
    // A process that starts before the reply must not be given the object.
    Given wanted = objects.remove(object);
    CompletableFuture<RawJson> freed =
        load == null
            ? CompletableFuture.completedFuture(EngineProcess.NULL)
            : load.handle((_, failure) -> failure == null)
                .thenCombine(holder.closes, (isLoaded, _) -> isLoaded)
                .thenCompose(
                    isLoaded ->
                        isLoaded
                            ? holder.process.call(new EngineCall.Free(object))
                            : CompletableFuture.completedFuture(EngineProcess.NULL));
    return freed
        .exceptionally(failure -> keptOrGone(object, wanted, failure))
        .thenRun(() -> freed(holder, object, wanted));
  }

  /** A process that has ended holds nothing. One that refused still has the object. */
  private synchronized RawJson keptOrGone(
      String object, @Nullable Given wanted, Throwable failure) {
    if (EngineException.kindOf(failure) == Kind.ENDED) {
      return EngineProcess.NULL;
    }
    objects.put(object, Objects.requireNonNull(wanted));
    throw failure instanceof CompletionException wrapped
        ? wrapped
        : new CompletionException(failure);
  }

  private synchronized void freed(Run holder, String object, @Nullable Given wanted) {
    holder.loads.remove(object);
    charge -= wanted == null ? 0 : wanted.load().charge();
  }

  private synchronized void forget(String object) {
    run.loads.remove(object);
    Given given = objects.remove(object);
    if (given != null) {
      charge -= given.load().charge();
    }
  }

  private CompletableFuture<?> loaded(String object) {
    run.peakCharge = Math.max(run.peakCharge, charge);
    return run.loads.computeIfAbsent(
        object, _ -> run.process.call(Objects.requireNonNull(objects.get(object)).load()));
  }

  /**
   * A file may have been damaged since its first load, and the engine would answer from it ({@code
   * OwnEngineTest}). While one cannot be mended, only the views that have it wait.
   */
  private CompletableFuture<?> loadedAgain(Given given) {
    EngineProcess process = run.process;
    var whole = new CompletableFuture<Boolean>();
    menders.execute(() -> mend(given, process, whole, true));
    return whole.thenCompose(_ -> process.call(given.load()));
  }

  private void mend(
      Given given, EngineProcess process, CompletableFuture<Boolean> whole, boolean first) {
    String object = given.load().object();
    try {
      given.mender().mend();
      whole.complete(true);
    } catch (IOException | RuntimeException e) {
      if (process.ended().isDone() || !isWanted(object)) {
        whole.completeExceptionally(new EngineException(Kind.ENDED, "could not load " + object));
        return;
      }
      if (first) {
        log.accept("The file of " + object + " is bad, and cannot be fetched yet: " + e);
      }
      var _ =
          menders.schedule(
              () -> mend(given, process, whole, false), MEND_PAUSE_MS, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized boolean isWanted(String object) {
    return objects.containsKey(object);
  }

  private CompletableFuture<?> opened(String view) {
    EngineCall.Open open = Objects.requireNonNull(views.get(view));
    var loads = new ArrayList<CompletableFuture<?>>();
    for (EngineCall.Segment segment : open.segments()) {
      loads.add(loaded(segment.object()));
      segment.indexes().forEach(index -> loads.add(loaded(index.object())));
    }
    EngineProcess process = run.process;
    return run.opens.computeIfAbsent(view, _ -> all(loads).thenCompose(_ -> process.call(open)));
  }

  /** An exception would cancel the task, and with it every later restart. */
  private void watch() {
    try {
      inspect();
    } catch (RuntimeException | Error bug) {
      current().process.kill("could not be supervised");
      log.accept("Its supervision failed, and starts it afresh: " + bug);
    }
  }

  private void inspect() {
    Run watched = current();
    String hung = overdue(watched.process, settings.patience());
    if (watched.process.ended().isDone()) {
      restart(watched.process.ended().join());
    } else if (hung != null) {
      watched.process.kill("did not answer a call of " + hung);
    } else {
      String slow = overdue(watched.process, settings.patience().dividedBy(4));
      slowAt = slow == null ? null : "is slow to answer a call of " + slow;
      long resident = watched.process.residentBytes();
      long charged = peakCharge(watched);
      if (resident > charged + settings.allowanceBytes()) {
        watched.process.kill(
            "took %d MiB, over its objects' charges of %d MiB and its allowance of %d MiB"
                .formatted(resident >> 20, charged >> 20, settings.allowanceBytes() >> 20));
      }
    }
  }

  private synchronized Run current() {
    return run;
  }

  private synchronized long peakCharge(Run of) {
    return of.peakCharge;
  }

  /** The method of a call that it has taken too long over, if there is one. */
  private @Nullable String overdue(EngineProcess process, Duration patience) {
    List<EngineProcess.Unanswered> calls = process.unanswered();
    Duration limit = patience;
    long longestSearchMs = 0;
    for (EngineProcess.Unanswered each : calls) {
      switch (each.call()) {
        case EngineCall.Load load -> limit = limit.plus(load.allowedTime());
        case EngineCall.Search search ->
            longestSearchMs = Math.max(longestSearchMs, search.timeoutMs());
        default -> {}
      }
    }
    long silent = calls.isEmpty() ? 0 : System.nanoTime() - calls.getFirst().sinceNanos().get();
    return silent > limit.plusMillis(longestSearchMs).toNanos()
        ? calls.getFirst().call().method()
        : null;
  }

  private synchronized void restart(String why) {
    if (restartAtNanos == 0) {
      trouble = why + ", and is being started again";
      slowAt = null;
      log.accept("It " + trouble);
      restartAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(restartPauseMs);
      restartPauseMs = Math.clamp(2 * restartPauseMs, WATCH_MS, MAX_RESTART_PAUSE_MS);
    }
    if (System.nanoTime() - restartAtNanos < 0) {
      return;
    }
    restartAtNanos = 0;
    try {
      run = new Run(new EngineProcess(settings.command(), log));
    } catch (IOException e) {
      log.accept("It cannot be started: " + e.getMessage());
      return;
    }
    objects.forEach((object, each) -> run.loads.put(object, loadedAgain(each)));
    var given = new ArrayList<CompletableFuture<?>>();
    views.keySet().forEach(view -> given.add(opened(view)));
    objects.keySet().forEach(object -> given.add(loaded(object)));
    Run started = run;
    var _ = all(given).whenComplete((_, failure) -> caughtUp(started, failure));
  }

  private synchronized void caughtUp(Run started, @Nullable Throwable failure) {
    killIfFailed(started.process, failure);
    if (failure == null && started == run) {
      trouble = null;
      restartPauseMs = 0;
    }
  }

  /** What it holds is no longer known, so it starts afresh. */
  private static void killIfFailed(EngineProcess process, @Nullable Throwable failure) {
    if (failure != null) {
      process.kill("failed to keep what it was given: " + failure.getMessage());
    }
  }

  private static CompletableFuture<?> undoneIfFailed(CompletableFuture<?> work, Runnable undo) {
    return work.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            undo.run();
          }
        });
  }

  private static CompletableFuture<?> all(List<CompletableFuture<?>> work) {
    return CompletableFuture.allOf(work.toArray(CompletableFuture[]::new));
  }

  @Override
  public void close() {
    watcher.shutdownNow();
    watcher.close();
    current().process.close();
    menders.shutdownNow();
  }
}
