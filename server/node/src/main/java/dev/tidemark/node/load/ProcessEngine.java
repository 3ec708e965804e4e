package dev.tidemark.node.load;

import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.core.keeper.EngineTrouble;
import dev.tidemark.core.keeper.Opened;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.process.EngineCall;
import dev.tidemark.engine.process.EngineException;
import dev.tidemark.engine.process.SupervisedEngine;
import dev.tidemark.engine.process.SupervisedEngine.Mender;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.ObjectMemory.Held;
import dev.tidemark.node.load.ObjectMemory.Home;
import dev.tidemark.node.load.Suspects.Beside;
import dev.tidemark.store.Checksums;
import dev.tidemark.wire.Failures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An engine of the user's own, in a process beside the node. Each of its failures names it. */
public final class ProcessEngine implements ServingEngine {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessEngine.class);

  /**
   * Of one collection, so that a slow engine's queue is bounded and one collection cannot fill it.
   */
  private static final int MAX_SEARCHES = 256;

  private static final int UNPACED_BYTES = 1 << 20;

  /** Smaller merges are bounded by their number. */
  private static final int UNCOUNTED_BYTES = 8 << 10;

  private static final long MERGING_BYTES = 96 << 20;

  /** An engine that takes longer to start again cannot be started. */
  private static final long RESTART_MS = 20_000;

  private final String name;
  private final SupervisedEngine engine;
  private final EngineFiles copies;
  private final AtomicLong fileBytes = new AtomicLong();
  private final AtomicLong charges = new AtomicLong();
  private final EngineTurns turns;
  private final Suspects suspects;

  private final Map<String, StoredObject> given = new ConcurrentHashMap<>();

  /** The names of the objects that have been in an open view. */
  private final Set<String> viewed = ConcurrentHashMap.newKeySet();

  private final Culprits culprits = new Culprits(object -> !viewed.contains(object));
  private final Shares merging = new Shares(MERGING_BYTES);
  private final AtomicLong views = new AtomicLong();
  private final Map<Long, Integer> searches = new ConcurrentHashMap<>();

  private volatile BiConsumer<CollectionSpec, CrashNews.Crash> crashed = (_, _) -> {};

  ProcessEngine(SupervisedEngine.Settings settings, EngineFiles copies) throws IOException {
    this.copies = copies;
    this.name = settings.name();
    this.turns =
        new EngineTurns(name, Math.max(16, 2 * Runtime.getRuntime().availableProcessors()));
    this.suspects = new Suspects(name, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    this.engine =
        new SupervisedEngine(settings, line -> LOG.info("Engine {}: {}", settings.name(), line));
  }

  void onCrash(BiConsumer<CollectionSpec, CrashNews.Crash> listener) {
    crashed = listener;
  }

  void heard(CrashNews.Crash crash) {
    suspects.heard(crash.query(), crash.banMs());
  }

  @Override
  public Held load(CollectionSpec spec, StoredObject object, Path file, Mender refetch)
      throws IOException {
    EngineFiles.Copy copy = copyOf(object, file);
    try {
      requireWhole(object, copy.path());
      Mender mender =
          () -> {
            if (!isWhole(object, copy.path())) {
              LOG.warn(
                  "The engine's file of {} is gone or changed, and is made again", object.id());
              refetch.mend();
              try (EngineFiles.Copy again = copies.copyOf(file)) {
                requireWhole(object, again.path());
                Files.move(again.path(), copy.path(), StandardCopyOption.REPLACE_EXISTING);
              }
            }
          };
      String path = copy.path().toAbsolutePath().toString();
      var load = new EngineCall.Load(nameOf(object), path, object.charge(), settingsOf(spec));
      var named = new RawJson(Json.write(List.of(load.object())));
      giveNewFiles(
          spec, new Suspects.Query(spec.id(), List.of(), named), () -> engine.load(load, mender));
    } catch (IOException | RuntimeException | Error e) {
      discard(object, copy);
      throw e;
    }
    given.put(nameOf(object), object);
    return new Held(() -> release(object, copy), Home.ENGINE, null, null);
  }

  private EngineFiles.Copy copyOf(StoredObject object, Path file) throws IOException {
    long allFiles = fileBytes.addAndGet(object.length());
    long allCharges = charges.addAndGet(object.charge());
    try {
      Optional<String> lack = engine.lackOfRoom(Linux.IS_HERE ? allFiles : 0, allCharges);
      if (lack.isPresent()) {
        throw new IOException("the engine " + name + " " + lack.get());
      }
      return copies.copyOf(file);
    } catch (IOException | RuntimeException | Error e) {
      uncount(object);
      throw e;
    }
  }

  private void discard(StoredObject object, EngineFiles.Copy copy) throws IOException {
    copy.close();
    uncount(object);
  }

  private void uncount(StoredObject object) {
    fileBytes.addAndGet(-object.length());
    charges.addAndGet(-object.charge());
  }

  private static void requireWhole(StoredObject object, Path file) throws IOException {
    if (!isWhole(object, file)) {
      throw new IOException(object.id() + " does not match its length and checksum");
    }
  }

  private static boolean isWhole(StoredObject object, Path file) {
    try {
      return Checksums.matches(object, file);
    } catch (IOException unreadable) {
      return false;
    }
  }

  /**
   * Waits for a load or an open. A file may end the engine in either, just as a query may, and is
   * then taken for refused.
   */
  private void giveNewFiles(
      CollectionSpec spec, Suspects.Query files, Supplier<CompletableFuture<?>> call)
      throws IOException {
    boolean alone = areSuspect(files);
    Beside beside = alone ? Beside.NOTHING : Beside.ANYTHING;
    await(
        turns.file(
            alone,
            () -> refusable(noted(spec, files, beside, call.get(), false)).thenApply(_ -> files)));
  }

  private boolean areSuspect(Suspects.Query files) throws RefusedObjectException {
    try {
      return suspects.isSuspect(files);
    } catch (TidemarkException banned) {
      throw new RefusedObjectException("it has ended the engine " + name + " twice in a row");
    }
  }

  /** Tells a running engine's refusal from its end. */
  private <T> CompletableFuture<T> refusable(CompletableFuture<T> call) {
    return call.exceptionallyCompose(
        failure ->
            EngineException.kindOf(failure) == EngineException.Kind.ENDED
                ? named(call, ErrorCode.UNAVAILABLE)
                : CompletableFuture.failedFuture(
                    new RefusedObjectException(
                        "the engine " + name + " says: " + Failures.unwrap(failure).getMessage())));
  }

  private void release(StoredObject object, EngineFiles.Copy copy) throws IOException {
    await(named(engine.free(nameOf(object)), ErrorCode.UNAVAILABLE));
    discard(object, copy);
    given.remove(nameOf(object));
    viewed.remove(nameOf(object));
    culprits.forget(nameOf(object));
  }

  /** Two objects may start at one byte of a file, so the length is part of the name. */
  private static String nameOf(StoredObject object) {
    return object.id() + "-" + object.length();
  }

  @Override
  public CompletableFuture<Opened<View>> open(
      PinnedSnapshot<View> snapshot,
      @Nullable View base,
      Function<StoredObject, OpenObject> loaded,
      PatchStore patched) {
    return open(snapshot.spec(), snapshot.pieces())
        .thenApply(view -> new Opened<View>(view, List.of()));
  }

  /** Opens a view of loaded pieces, which its caller closes. */
  public CompletableFuture<View.Named> open(CollectionSpec spec, List<Piece> pieces) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return openOrBlame(spec, pieces.stream().map(ProcessEngine::segment).toList());
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private View.Named openOrBlame(CollectionSpec spec, List<EngineCall.Segment> segments)
      throws IOException {
    Suspects.Query whole = newFilesOf(spec, segments);
    RefusedObjectException refused;
    try {
      return openWhole(spec, segments, whole);
    } catch (RefusedObjectException e) {
      refused = e;
    }

    boolean alone = suspects.knows(whole);
    StoredObject blamed =
        culprits
            .in(segments, (view, counts) -> trial(spec, view, counts, alone))
            .map(given::get)
            .orElse(null);
    throw new RefusedObjectException(String.valueOf(refused.getMessage()), blamed);
  }

  /** One crash may have been another call's, so the open is repeated alone before it counts. */
  private View.Named openWhole(
      CollectionSpec spec, List<EngineCall.Segment> segments, Suspects.Query files)
      throws IOException {
    try {
      return open(spec, segments, true);
    } catch (RefusedObjectException refused) {
      if (!suspects.knows(files) || suspects.isBanned(files)) {
        throw refused;
      }
      awaitStart();
      return open(spec, segments, true);
    }
  }

  private void awaitStart() throws IOException {
    await(engine.started().completeOnTimeout(null, RESTART_MS, TimeUnit.MILLISECONDS));
  }

  private Culprits.Outcome trial(
      CollectionSpec spec, List<EngineCall.Segment> view, boolean counts, boolean alone)
      throws IOException {
    Suspects.Query files = newFilesOf(spec, view);
    if (alone) {
      suspects.suspect(files);
    }
    awaitStart();
    try {
      close(open(spec, view, counts));
      return Culprits.Outcome.OPENS;
    } catch (IOException e) {
      if (suspects.isBanned(files)) {
        return Culprits.Outcome.ENDS_THE_ENGINE;
      } else if (e instanceof RefusedObjectException) {
        return Culprits.Outcome.IS_REFUSED;
      }
      throw e;
    }
  }

  /** An open is known by the objects that no view has had. */
  private Suspects.Query newFilesOf(CollectionSpec spec, List<EngineCall.Segment> segments) {
    return Suspects.Query.toOpen(
        spec.id(),
        EngineCall.Open.objectsOf(segments).stream()
            .filter(it -> !viewed.contains(it))
            .collect(Collectors.toUnmodifiableSet()));
  }

  /**
   * A crash counts as its refusal.
   *
   * @param counts whether its objects are {@link #viewed} from then on
   */
  private View.Named open(CollectionSpec spec, List<EngineCall.Segment> segments, boolean counts)
      throws IOException {
    var view = new View.Named(spec.name() + "#" + views.incrementAndGet());
    var open = new EngineCall.Open(view.name(), settingsOf(spec), segments);
    Suspects.Query files = newFilesOf(spec, segments);
    if (files.opened().isEmpty()) {
      await(refusable(engine.open(open)));
      return view;
    }
    var crashed = new AtomicBoolean();
    try {
      giveNewFiles(
          spec,
          files,
          () ->
              engine
                  .open(open)
                  .whenComplete(
                      (_, why) ->
                          crashed.set(why != null && EngineException.wasOpenAtACrash(why))));
    } catch (IOException e) {
      throw crashed.get() ? new RefusedObjectException(String.valueOf(e.getMessage())) : e;
    }
    if (counts) {
      viewed.addAll(files.opened());
    }
    return view;
  }

  /** The view must stay open until this has ended. */
  public CompletableFuture<RawJson> search(CollectionSpec spec, EngineCall.Search search) {
    var query = new Suspects.Query(spec.id(), search.shards(), search.query());
    LongFunction<CompletableFuture<RawJson>> call =
        leftMs ->
            engine.search(
                new EngineCall.Search(search.view(), search.shards(), search.query(), leftMs));
    return admitted(
        spec,
        () ->
            suspects.isSuspect(query)
                ? alone(spec, query, search.timeoutMs(), call)
                : turns.search(
                    search.timeoutMs(),
                    left -> judged(spec, query, Beside.ANYTHING, call.apply(left))));
  }

  /**
   * Its partials stay on the heap until the engine answers, which may be long after the timeout.
   */
  public CompletableFuture<RawJson> merge(
      CollectionSpec spec, RawJson text, List<RawJson> partials, long timeoutMs) {
    long bytes = partials.stream().mapToLong(partial -> partial.bytes().length).sum();
    if (bytes <= UNCOUNTED_BYTES) {
      return mergeNow(spec, text, partials, timeoutMs);
    }
    if (!merging.tryTake(spec.name(), bytes)) {
      return CompletableFuture.failedFuture(turns.overloaded());
    }
    return mergeNow(spec, text, partials, timeoutMs)
        .whenComplete((_, _) -> merging.release(spec.name(), bytes));
  }

  private CompletableFuture<RawJson> mergeNow(
      CollectionSpec spec, RawJson text, List<RawJson> partials, long timeoutMs) {
    var query = new Suspects.Query(spec.id(), List.of(), text);
    var merge = new EngineCall.Merge(settingsOf(spec), text, partials);
    return admitted(
        spec,
        () ->
            suspects.isSuspect(query)
                ? alone(spec, query, timeoutMs, _ -> engine.merge(merge))
                : turns.merge(
                    timeoutMs, _ -> judged(spec, query, Beside.ANYTHING, engine.merge(merge))));
  }

  /** It is asked for again at its turn, as another of its callers may have ended the engine. */
  private CompletableFuture<RawJson> alone(
      CollectionSpec spec,
      Suspects.Query query,
      long timeoutMs,
      LongFunction<CompletableFuture<RawJson>> call) {
    boolean waits = !turns.hasFiles() || suspects.waitsForFiles(query);
    LongFunction<CompletableFuture<RawJson>> run =
        leftMs -> {
          if (!suspects.isSuspect(query)) {
            return judged(spec, query, Beside.ANYTHING, call.apply(leftMs));
          }
          return judged(spec, query, waits ? Beside.NOTHING : Beside.FILES, call.apply(leftMs));
        };
    return waits ? turns.alone(timeoutMs, run) : turns.besideFiles(timeoutMs, run);
  }

  private CompletableFuture<RawJson> judged(
      CollectionSpec spec, Suspects.Query query, Beside beside, CompletableFuture<RawJson> call) {
    return named(
        noted(spec, query, beside, call.thenApply(ProcessEngine::paced), true),
        ErrorCode.BAD_REQUEST);
  }

  /**
   * It runs on the thread that reads replies, so the next waits until the last ones' heap is free.
   */
  private static RawJson paced(RawJson result) {
    if (result.bytes().length > UNPACED_BYTES) {
      Garbage.OF_THIS_PROCESS.awaitRoom();
    }
    return result;
  }

  /** A file that hangs the engine may only be on a slow disk, so other nodes are not told of it. */
  private <T> CompletableFuture<T> noted(
      CollectionSpec spec,
      Suspects.Query query,
      Beside beside,
      CompletableFuture<T> call,
      boolean isQuery) {
    return call.whenComplete(
        (_, failure) -> {
          if (failure == null || EngineException.kindOf(failure) != EngineException.Kind.ENDED) {
            suspects.answered(query);
          } else if (EngineException.wasOpenAtTheEnd(failure)) {
            long banMs = suspects.wasOpenAtTheEnd(query, beside);
            if (EngineException.wasOpenAtACrash(failure)
                || (isQuery && EngineException.wasOpenAtAnOverrun(failure))) {
              crashed.accept(spec, new CrashNews.Crash(name, query, banMs));
            }
          }
        });
  }

  @Override
  public void close(View view) {
    engine.close(((View.Named) view).name());
  }

  @Override
  public void free(StoredObject object, Held held) throws IOException {
    held.open().close();
  }

  Optional<EngineTrouble> trouble() {
    return engine
        .trouble()
        .map(
            it ->
                new EngineTrouble(
                    "the engine " + name + " " + it.why(),
                    it.only().stream()
                        .map(given::get)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet())));
  }

  private CompletableFuture<RawJson> admitted(
      CollectionSpec spec, Supplier<CompletableFuture<RawJson>> call) {
    CompletableFuture<RawJson> reply =
        searches.merge(spec.id(), 1, Integer::sum) > MAX_SEARCHES
            ? CompletableFuture.failedFuture(turns.overloaded())
            : CompletableFuture.completedFuture(call).thenCompose(Supplier::get);
    return reply.whenComplete(
        (_, _) ->
            searches.computeIfPresent(spec.id(), (_, count) -> count == 1 ? null : count - 1));
  }

  private <T> CompletableFuture<T> named(CompletableFuture<T> call, ErrorCode ofBadInput) {
    return call.exceptionallyCompose(
        failure -> {
          EngineException.Kind kind = EngineException.kindOf(failure);
          String how =
              kind == EngineException.Kind.ENDED || kind == EngineException.Kind.TOO_LARGE
                  ? " "
                  : " says: ";
          ErrorCode code =
              switch (kind) {
                case BAD_INPUT -> ofBadInput;
                case TOO_LARGE -> ErrorCode.TOO_LARGE;
                case FAILED, ENDED -> ErrorCode.UNAVAILABLE;
              };
          return CompletableFuture.failedFuture(
              new TidemarkException(
                  code, "the engine " + name + how + Failures.unwrap(failure).getMessage()));
        });
  }

  private void await(CompletableFuture<?> call) throws IOException {
    try {
      call.get();
    } catch (ExecutionException e) {
      throw Failures.unwrap(e) instanceof RefusedObjectException refused
          ? refused
          : new IOException(Failures.unwrap(e).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the node is stopping", e);
    }
  }

  private static EngineCall.Segment segment(Piece piece) {
    return new EngineCall.Segment(
        nameOf(piece.content().rows()),
        piece.shards().first(),
        piece.segment().change(),
        piece.content().indexes().stream().map(ProcessEngine::index).toList(),
        jsonOf(piece.content().metadata()));
  }

  private static EngineCall.Index index(Index index) {
    Object settings = ((IndexSettings.Opaque) index.settings()).opaque();
    return new EngineCall.Index(
        nameOf(index.object()),
        index.field(),
        new RawJson(Json.write(settings)),
        jsonOf(index.metadata()));
  }

  private static @Nullable RawJson jsonOf(@Nullable Object metadata) {
    return metadata == null ? null : new RawJson(Json.write(metadata));
  }

  private static RawJson settingsOf(CollectionSpec spec) {
    return new RawJson(Json.write(Objects.requireNonNull(spec.settings())));
  }

  @Override
  public void close() {
    engine.close();
    try {
      copies.close();
    } catch (IOException e) {
      LOG.warn("Cannot delete the files of the engine {}: {}", name, e.toString());
    }
  }
}
