package dev.tidemark.engine.process;

import dev.tidemark.api.RawJson;
import dev.tidemark.engine.process.EngineException.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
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

  private static final long FIRST_RETRY_MS = 1_000;
  private static final int MENDING_THREADS = 4;

  /** Makes sure that an object's file is whole, and makes it again if it is not. */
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

  /**
   * Why it does not hold all that it was given.
   *
   * @param only the objects whose views wait, or none if that may be any
   */
  public record Trouble(String why, Set<String> only) {}

  /** A load or open that is repeated for a new process, and the objects that wait for it. */
  private record Repeat(
      EngineCall call, Mender mender, List<String> objects, CompletableFuture<RawJson> done) {}

  /** One process, and what it has been given. */
  private static final class Run {
    final EngineProcess process;
    final Map<String, CompletableFuture<?>> loads = new HashMap<>();
    final Map<String, CompletableFuture<?>> opens = new HashMap<>();

    /** Each open waits for one of these. A close cancels it, so as not to wait for the loads. */
    final Map<String, CompletableFuture<?>> gates = new HashMap<>();

    /** The views that are opening for the first time, whose caller waits for the outcome. */
    final Set<String> awaited = new HashSet<>();

    /** The repeats that have not succeeded yet, and why each has failed, if it has. */
    final IdentityHashMap<Repeat, Optional<String>> owed = new IdentityHashMap<>();

    CompletableFuture<?> closes = CompletableFuture.completedFuture(null);

    /** The most that it has been charged at once, since few runtimes give freed pages back. */
    long peakCharge;

    /** What it took beside its files when it was last looked at. */
    volatile long ownBytes;

    final CompletableFuture<Void> replaced = new CompletableFuture<>();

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

  public synchronized Optional<Trouble> trouble() {
    String slow = slowAt;
    if (slow != null || trouble == null) {
      return Optional.ofNullable(slow).map(why -> new Trouble(why, Set.of()));
    }
    Optional<String> refusal =
        run.owed.values().stream().flatMap(Optional::stream).sorted().findFirst();
    var only = new HashSet<String>();
    if (refusal.isPresent() && run.owed.values().stream().allMatch(Optional::isPresent)) {
      run.owed.keySet().forEach(repeat -> only.addAll(repeat.objects()));
    }
    return Optional.of(new Trouble(refusal.orElse(trouble), only));
  }

  /** Completes once it has a process, which may still be loading. */
  public synchronized CompletableFuture<?> started() {
    return run.process.hasEnded() ? run.replaced.copy() : CompletableFuture.completedFuture(null);
  }

  /**
   * Why it may not have files of so many bytes in all for these charges, if it may not. Its files
   * are in memory whether or not it maps them. A kill would free none, so further loads wait.
   */
  public synchronized Optional<String> lackOfRoom(long fileBytes, long charges) {
    long charged = Math.max(run.peakCharge, charges);
    if (run.ownBytes + fileBytes <= charged + settings.allowanceBytes()) {
      return Optional.empty();
    }
    return Optional.of(
        ("takes %d MiB beside files of %d MiB, over their charges of %d MiB and its allowance of %d"
                + " MiB. A charge must include its file: until it does, raise --engine-allowance")
            .formatted(
                run.ownBytes >> 20,
                fileBytes >> 20,
                charged >> 20,
                settings.allowanceBytes() >> 20));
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
    Run first = run;
    first.awaited.add(open.view());
    return undoneIfFailed(
        opened(open, run.process::call).whenComplete((_, _) -> noLongerAwaited(first, open.view())),
        () -> close(open.view()));
  }

  private synchronized void noLongerAwaited(Run by, String view) {
    by.awaited.remove(view);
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
      Objects.requireNonNull(run.gates.remove(view)).cancel(false);
      giveUp(call -> call instanceof EngineCall.Open it && it.view().equals(view));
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
    giveUp(call -> call instanceof EngineCall.Load it && it.object().equals(object));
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
   * Gives a new process what the last one held, until it takes it. While a file cannot be mended or
   * is refused, only the views that have it wait.
   */
  private synchronized CompletableFuture<RawJson> repeated(
      Run to, EngineCall call, Mender mender, List<String> waiting) {
    var repeat = new Repeat(call, mender, waiting, new CompletableFuture<>());
    to.owed.put(repeat, Optional.empty());
    menders.execute(() -> attempt(to, repeat, FIRST_RETRY_MS));
    return repeat.done();
  }

  private void attempt(Run to, Repeat repeat, long pauseMs) {
    CompletableFuture<RawJson> reply;
    try {
      if (isOwed(to, repeat)) {
        repeat.mender().mend();
      }
      reply = send(to, repeat);
    } catch (IOException | RuntimeException e) {
      reply = CompletableFuture.failedFuture(e);
    }
    var _ = reply.whenComplete((result, failure) -> attempted(to, repeat, pauseMs, failure));
  }

  private synchronized boolean isOwed(Run to, Repeat repeat) {
    return to.owed.containsKey(repeat) && !to.process.hasEnded();
  }

  private synchronized CompletableFuture<RawJson> send(Run to, Repeat repeat) {
    return isOwed(to, repeat)
        ? to.process.call(repeat.call())
        : CompletableFuture.failedFuture(new EngineException(Kind.ENDED, "no longer needs it"));
  }

  private synchronized void attempted(
      Run to, Repeat repeat, long pauseMs, @Nullable Throwable failure) {
    if (failure == null) {
      to.owed.remove(repeat);
      repeat.done().complete(EngineProcess.NULL);
    } else if (!isOwed(to, repeat)) {
      to.owed.remove(repeat);
      repeat.done().completeExceptionally(new EngineException(Kind.ENDED, "was not given it"));
    } else {
      String why =
          "cannot %s %s again: %s"
              .formatted(repeat.call().method(), repeat.objects(), failure.getMessage());
      if (Objects.requireNonNull(to.owed.put(repeat, Optional.of(why))).isEmpty()) {
        log.accept("It " + why);
      }
      failOpensOf(to, repeat, why);
      long longer = Math.min(2 * pauseMs, MAX_RESTART_PAUSE_MS);
      var _ = menders.schedule(() -> attempt(to, repeat, longer), pauseMs, TimeUnit.MILLISECONDS);
    }
  }

  /** A view that waited for good would hold its objects, even once its collection was dropped. */
  private void failOpensOf(Run to, Repeat stuck, String why) {
    for (String view : List.copyOf(to.awaited)) {
      EngineCall.Open open = views.get(view);
      if (open != null && !Collections.disjoint(open.objects(), stuck.objects())) {
        Objects.requireNonNull(to.gates.get(view))
            .completeExceptionally(new EngineException(Kind.FAILED, why));
      }
    }
  }

  /** Such a repeat ends with its attempt, if one is under way, or else at its next. */
  private void giveUp(Predicate<EngineCall> unwanted) {
    run.owed.keySet().removeIf(repeat -> unwanted.test(repeat.call()));
  }

  private CompletableFuture<?> opened(
      EngineCall.Open open, Function<EngineCall, CompletableFuture<RawJson>> send) {
    CompletableFuture<?> gate = all(open.objects().stream().map(this::loaded).toList());
    CompletableFuture<?> opened = gate.thenCompose(_ -> send.apply(open));
    run.gates.put(open.view(), gate);
    run.opens.put(open.view(), opened);
    return opened;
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
      watched.process.killForOverrun("did not answer a call of " + hung);
    } else {
      String slow = overdue(watched.process, settings.patience().dividedBy(4));
      slowAt = slow == null ? null : "is slow to answer a call of " + slow;
      EngineProcess.Memory memory = watched.process.memory();
      watched.ownBytes = memory.resident() - memory.shared();
      long resident = memory.resident();
      long charged = peakCharge(watched);
      if (resident > charged + settings.allowanceBytes()) {
        watched.process.killForOverrun(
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
      run.owed.clear();
      log.accept("It " + trouble);
      restartAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(restartPauseMs);
      restartPauseMs = Math.clamp(2 * restartPauseMs, WATCH_MS, MAX_RESTART_PAUSE_MS);
    }
    if (System.nanoTime() - restartAtNanos < 0) {
      return;
    }
    restartAtNanos = 0;
    Run ended = run;
    try {
      run = new Run(new EngineProcess(settings.command(), log));
    } catch (IOException e) {
      log.accept("It cannot be started: " + e.getMessage());
      return;
    }
    Run started = run;
    objects.forEach(
        (object, each) ->
            started.loads.put(
                object, repeated(started, each.load(), each.mender(), List.of(object))));
    var given = new ArrayList<CompletableFuture<?>>();
    for (EngineCall.Open open : views.values()) {
      given.add(opened(open, _ -> reopened(started, open)));
    }
    objects.keySet().forEach(object -> given.add(loaded(object)));
    // One fails only if it is no longer wanted, or if the process has ended.
    var _ = all(given).whenComplete((_, _) -> caughtUp(started));
    ended.replaced.complete(null);
  }

  private synchronized CompletableFuture<RawJson> reopened(Run to, EngineCall.Open open) {
    return views.containsKey(open.view())
        ? repeated(to, open, () -> {}, open.objects())
        : CompletableFuture.failedFuture(new EngineException(Kind.ENDED, "no longer needs it"));
  }

  private synchronized void caughtUp(Run started) {
    if (started == run && !started.process.hasEnded()) {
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

  private static CompletableFuture<?> all(List<? extends CompletableFuture<?>> work) {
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
