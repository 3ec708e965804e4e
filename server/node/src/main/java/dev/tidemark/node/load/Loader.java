package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Load;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.ObjectMemory.Held;
import dev.tidemark.node.load.ObjectMemory.Home;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Faults;
import dev.tidemark.wire.NodeEvent.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The resident objects, and the threads that load and free them. The view keeper bounds how many
 * loads run. Frees have a thread of their own, so they never wait for a load.
 *
 * <p>A small object has no file. If its bytes came with its command or ahead of it, the caller's
 * thread loads it, and later frees it, at once.
 */
public final class Loader implements AutoCloseable {
  /** Fault hooks: the share of frees that fail, and of loads that find the disk full. */
  static final String FREE_FAILURE = "free_failure";

  static final String DISK_FULL = "disk_full";

  /** The share of deliveries that are lost, so that their loads go to the store. */
  static final String DELIVERY_LOSS = "delivery_loss";

  /** A broken store fails every load at each retry, so one failure is logged in this long. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(Loader.class);

  /** An object that is loaded or was built from patches, and the engine that has it. */
  private record Resident(ServingEngine engine, Held held, boolean patched) {}

  private final Engines engines;
  private final ObjectStore store;
  private final DiskCache cache;
  private final SmallFiles smallFiles;
  private final PinnedFiles pinned;
  private final Faults faults;
  private final EventLog events;
  private final Deliveries deliveries;
  private final AtomicLong chargedHeapBytes = new AtomicLong();

  /** The loads under way, each with what cancelling it completes. */
  private final Map<Load, CompletableFuture<Boolean>> running = new ConcurrentHashMap<>();

  private final Map<StoredObject, Resident> resident = new ConcurrentHashMap<>();
  private final Restorer restorer;
  private final ExecutorService loads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("load-", 0).factory());
  private final ExecutorService frees =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("free").factory());
  private final ExecutorService chores =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("cache").factory());
  private long quietUntilNanos = System.nanoTime();

  public Loader(Engines engines, ObjectStore store, Path cacheDir, Faults faults, EventLog events)
      throws IOException {
    this.engines = engines;
    this.store = store;
    this.cache = new DiskCache(cacheDir);
    this.smallFiles = new SmallFiles(cache);
    this.pinned = new PinnedFiles(cacheDir.resolveSibling("pinned"));
    this.deliveries = new Deliveries(cache);
    this.restorer = new Restorer(store, cache, chores);
    this.faults = faults;
    this.events = events;
  }

  /** Starts a load, and gives {@code ended} null or why it failed, perhaps before it returns. */
  public void load(Load load, Consumer<@Nullable Throwable> ended) {
    StoredObject object = load.object();
    events.log(Kind.LOAD, object);
    running.put(load, new CompletableFuture<>());
    CompletableFuture<Path> kept = pinned.find(object);
    CompletableFuture<Held> loaded =
        kept == null
            ? loadAnew(load)
            : kept.thenApplyAsync(file -> reopen(load, file), loads)
                .exceptionallyCompose(_ -> loadAnew(load));
    var _ =
        loaded.whenComplete(
            (held, failure) -> {
              running.remove(load);
              Throwable cause = failure == null ? null : Failures.unwrap(failure);
              if (cause == null) {
                hold(object, new Resident(engines.of(load.spec()), held, false));
              } else if (!(cause instanceof CancellationException)) {
                warn(object, cause);
              }
              events.log(cause == null ? Kind.LOADED : Kind.LOAD_FAILED, object);
              ended.accept(cause);
            });
  }

  private void hold(StoredObject object, Resident loaded) {
    resident.put(object, loaded);
    chargedHeapBytes.addAndGet(heapCharge(object, loaded.held()));
  }

  /** Opens a file that pinned cursors have kept. They may let go of it while it is open. */
  private Held reopen(Load load, Path kept) {
    StoredObject object = load.object();
    ObjectMemory memory = engines.builtIn.memory;
    load.fetched();
    try {
      return object.isSmall()
          ? openSmall(object, Files.readAllBytes(kept), false)
          : memory.open(object, Files.createLink(cache.fileOf(object), kept), true);
    } catch (IOException | RuntimeException e) {
      load.progress(0);
      DiskCache.delete(cache.fileOf(object));
      throw new CompletionException(e);
    }
  }

  /**
   * Makes all the objects of a patched segment resident, or none. They are freed like any other.
   */
  public List<OpenObject> keepPatched(Piece piece, List<byte[]> built) throws IOException {
    List<StoredObject> objects = piece.content().objects();
    var open = new ArrayList<OpenObject>();
    try {
      for (StoredObject object : objects) {
        Held held = openPatched(object, built.get(open.size()));
        hold(object, new Resident(engines.builtIn, held, true));
        open.add(held.open());
      }
      return open;
    } catch (IOException | RuntimeException e) {
      objects.subList(0, open.size()).forEach(this::tryFree);
      throw e;
    }
  }

  private Held openPatched(StoredObject object, byte[] bytes) throws IOException {
    if (object.isSmall()) {
      return engines.builtIn.memory.open(object, bytes);
    }
    cache.adopt(object); // An earlier run may have left one of this name.
    Path file = cache.fileOf(object);
    try {
      return engines.builtIn.memory.open(object, Files.write(file, bytes), true);
    } catch (IOException | RuntimeException e) {
      DiskCache.delete(file);
      throw e;
    }
  }

  private CompletableFuture<Held> loadAnew(Load load) {
    return load.object().isSmall() ? loadSmall(load) : loadLarge(load);
  }

  private CompletableFuture<Held> loadSmall(Load load) {
    StoredObject object = load.object();
    if (SmallFiles.covers(object) && cache.adopt(object)) {
      return CompletableFuture.supplyAsync(() -> smallFiles.read(object), loads)
          .thenCompose(
              left ->
                  left.isEmpty()
                      ? loadSmall(load)
                      : CompletableFuture.completedFuture(openSmall(object, left.get(), true)));
    }
    byte[] atHand = object.inLog() ? object.logged() : deliveries.takeSmall(object);
    CompletableFuture<byte[]> bytes =
        atHand != null
            ? CompletableFuture.completedFuture(atHand)
            : download(
                    load,
                    () -> store.read(object, load::progress, InputStream::readAllBytes),
                    _ -> {})
                .start(loads);
    return bytes.thenApply(fetched -> openSmall(object, fetched, false));
  }

  private Held openSmall(StoredObject object, byte[] bytes, boolean hasFile) {
    try {
      Held held = engines.builtIn.memory.open(object, bytes);
      if (SmallFiles.covers(object) && !hasFile) {
        smallFiles.keep(object, bytes);
      }
      return held;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private CompletableFuture<Held> loadLarge(Load load) {
    StoredObject object = load.object();
    if (cache.adopt(object)) {
      return CompletableFuture.completedFuture(cache.fileOf(object))
          .thenComposeAsync(file -> openUnverified(load, file), loads);
    }
    CompletableFuture<Path> delivered = deliveries.take(object);
    CompletableFuture<Path> file = delivered;
    if (delivered.state() != Future.State.SUCCESS) {
      // It may never come, so it races the store.
      Download<Path> download = download(load, () -> fetch(load), DiskCache::delete);
      var _ = delivered.thenAccept(download::overtake);
      file = download.start(loads);
    }
    return file.thenComposeAsync(
            path ->
                delivered.state() == Future.State.SUCCESS && path.equals(delivered.resultNow())
                    ? openUnverified(load, path)
                    : open(load, path),
            loads)
        .whenComplete((_, _) -> deliveries.release(object));
  }

  /** A bad file that did not come from the store says nothing about the store. */
  private CompletableFuture<Held> openUnverified(Load load, Path file) {
    return open(load, file)
        .exceptionallyCompose(
            failure -> {
              LOG.warn(
                  "The local copy of {} is bad, and is fetched again: {}",
                  load.object().id(),
                  failure.toString());
              load.progress(0);
              return loadLarge(load);
            });
  }

  private <T> Download<T> download(Load load, Callable<T> request, Consumer<T> discard) {
    var download = new Download<>(request, discard);
    var _ = Objects.requireNonNull(running.get(load)).thenRun(download::cancel);
    return download;
  }

  private Path fetch(Load load) throws IOException {
    StoredObject object = load.object();
    Path file = cache.newPartial();
    try {
      if (faults.strikes(DISK_FULL)) {
        throw new IOException("No space left on device");
      }
      store.download(object, file, load::progress);
      return file;
    } catch (IOException e) {
      DiskCache.delete(file);
      cache.makeRoomFor(object);
      throw e;
    }
  }

  private CompletableFuture<Held> open(Load load, Path file) {
    StoredObject object = load.object();
    load.fetched();
    try {
      return CompletableFuture.completedFuture(
          engines
              .of(load.spec())
              .load(load.spec(), object, cache.keep(object, file), () -> refetch(object)));
    } catch (IOException | RuntimeException e) {
      DiskCache.delete(file);
      DiskCache.delete(cache.fileOf(object));
      return CompletableFuture.failedFuture(e);
    }
  }

  private void refetch(StoredObject object) throws IOException {
    Path file = cache.newPartial();
    store.download(object, file, _ -> {});
    cache.keep(object, file);
  }

  private synchronized void warn(StoredObject object, Throwable failure) {
    long now = System.nanoTime();
    if (now - quietUntilNanos >= 0) {
      quietUntilNanos = now + QUIET_NANOS;
      LOG.warn("Cannot load {}: {}", object.id(), failure.getMessage());
    }
  }

  /** Keeps what a worker sent ahead, for a load that is likely to follow. */
  public CompletableFuture<byte[]> receive(Delivery delivery) {
    if (faults.strikes(DISK_FULL)) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "No space left on device");
    }
    boolean lost = faults.strikes(DELIVERY_LOSS);
    List<Delivery.Parcel> wanted =
        delivery.parcels().stream()
            .filter(parcel -> !lost && !resident.containsKey(parcel.object()))
            .toList();
    return deliveries.receive(wanted, loads).thenApply(_ -> new byte[0]);
  }

  /** Says how much of the budget is free, which is all that deliveries may use. */
  public void trimDeliveries(long freeBytes, long nowMs) {
    deliveries.trim(freeBytes, nowMs, chores);
  }

  /** Whether the store says that it lacks an object. */
  public CompletableFuture<Boolean> isMissing(StoredObject object) {
    var probe = new Download<>(() -> store.isMissing(object), _ -> {});
    return probe
        .start(loads)
        .copy()
        .orTimeout(Timing.STALL_MS, TimeUnit.MILLISECONDS)
        .exceptionally(
            _ -> {
              probe.cancel();
              return false;
            });
  }

  public void cancel(Load load) {
    CompletableFuture<Boolean> cancelled = running.get(load);
    if (cancelled != null) {
      cancelled.complete(true);
    }
  }

  /** An object that the caller's slice holds. */
  public OpenObject get(StoredObject object) {
    return resident(object).held().open();
  }

  private Resident resident(StoredObject object) {
    return Objects.requireNonNull(resident.get(object), "an object in use is not loaded");
  }

  /**
   * Starts a free, and tells {@code ended} whether the memory is really gone.
   *
   * @param keepFile whether pinned cursors need its bytes on the disk
   */
  public void free(StoredObject object, boolean keepFile, Consumer<Boolean> ended) {
    Resident loaded = resident(object);
    Consumer<Kind> log = loaded.patched() ? _ -> {} : kind -> events.log(kind, object);
    log.accept(Kind.FREE);
    Runnable keep =
        keepFile
            ? pinned.keep(
                object, object.isSmall() ? loaded.held().bytes() : null, cache.fileOf(object))
            : null;
    Executor thread =
        switch (loaded.held().home()) {
          case HEAP -> keep == null ? Runnable::run : frees;
          case MAPPED, NATIVE -> frees;
          case ENGINE -> loads; // One that hangs must hold up no other engine's frees.
        };
    thread.execute(
        () -> {
          if (keep != null) {
            keep.run();
          }
          boolean freed = !faults.strikes(FREE_FAILURE) && tryFree(object);
          log.accept(freed ? Kind.FREED : Kind.FREE_FAILED);
          ended.accept(freed);
        });
  }

  private boolean tryFree(StoredObject object) {
    Held held = resident(object).held();
    try {
      resident(object).engine().free(object, held);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot free {}: {}", object.id(), e.toString());
      return false;
    }
    Resident freed = resident(object);
    resident.remove(object);
    chargedHeapBytes.addAndGet(-heapCharge(object, held));
    if (!object.isSmall()) {
      DiskCache.delete(cache.fileOf(object));
    } else if (SmallFiles.covers(object) && !freed.patched()) {
      smallFiles.delete(object);
    }
    return true;
  }

  private static long heapCharge(StoredObject object, Held held) {
    return held.home() == Home.ENGINE
        ? 0
        : object.heapCharge() + (held.home() == Home.HEAP ? object.length() : 0);
  }

  public ParkedSlices parkedSlices() {
    return new ParkedSlices(this, pinned, engines.builtIn);
  }

  /** Puts an object back into the store if this node has it. */
  public void restore(StoredObject object) {
    Resident loaded = resident.get(object);
    restorer.restore(object, loaded != null && object.isSmall() ? loaded.held().bytes() : null);
  }

  /** Deletes what an earlier run cached and this one has not asked for. */
  public void trimCache() {
    chores.execute(cache::trim);
  }

  /** The part of the resident objects' charges that is for the heap. */
  public long chargedHeapBytes() {
    return chargedHeapBytes.get();
  }

  /** Closes every object and keeps its file for the next run. No search may still be running. */
  @Override
  public void close() throws IOException {
    for (ExecutorService threads : List.of(loads, frees, chores)) {
      threads.shutdownNow();
      threads.close();
    }
    smallFiles.close();
    pinned.close();
    engines.close();
    for (Map.Entry<StoredObject, Resident> each : resident.entrySet()) {
      each.getValue().engine().free(each.getKey(), each.getValue().held());
    }
  }
}
