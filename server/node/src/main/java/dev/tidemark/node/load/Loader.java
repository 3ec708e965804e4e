package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Load;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.ErrorCode;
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
import java.nio.file.Path;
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

  /** A broken store fails every load at each retry, so one failure is logged in this long. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(Loader.class);

  /** An object that is loaded, and the engine that has it. */
  private record Resident(ServingEngine engine, Held held) {}

  private final Engines engines;
  private final ObjectStore store;
  private final DiskCache cache;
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
    CompletableFuture<Held> loaded = object.isSmall() ? loadSmall(load) : loadLarge(load);
    var _ =
        loaded.whenComplete(
            (held, failure) -> {
              running.remove(load);
              Throwable cause = failure == null ? null : Failures.unwrap(failure);
              if (cause == null) {
                resident.put(object, new Resident(engines.of(load.spec()), held));
                chargedHeapBytes.addAndGet(heapCharge(object, held));
              } else if (!(cause instanceof CancellationException)) {
                warn(object, cause);
              }
              events.log(cause == null ? Kind.LOADED : Kind.LOAD_FAILED, object);
              ended.accept(cause);
            });
  }

  private CompletableFuture<Held> loadSmall(Load load) {
    StoredObject object = load.object();
    byte[] atHand = object.inLog() ? object.logged() : deliveries.takeSmall(object);
    CompletableFuture<byte[]> bytes =
        atHand != null
            ? CompletableFuture.completedFuture(atHand)
            : download(
                    load,
                    () -> store.read(object, load::progress, InputStream::readAllBytes),
                    _ -> {})
                .start(loads);
    return bytes.thenApply(
        fetched -> {
          try {
            return engines.builtIn.memory.open(object, fetched);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        });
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
          engines.of(load.spec()).load(load.spec(), object, cache.keep(object, file)));
    } catch (IOException | RuntimeException e) {
      DiskCache.delete(file);
      DiskCache.delete(cache.fileOf(object));
      return CompletableFuture.failedFuture(e);
    }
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
    List<Delivery.Parcel> wanted =
        delivery.parcels().stream()
            .filter(parcel -> !resident.containsKey(parcel.object()))
            .toList();
    return deliveries.receive(wanted, loads).thenApply(_ -> new byte[0]);
  }

  /** Says how much of the budget is free, which is all that deliveries may use. */
  public void trimDeliveries(long freeBytes, long nowMs) {
    deliveries.trim(freeBytes, nowMs, chores);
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

  /** Starts a free, and tells {@code ended} whether the memory is really gone. */
  public void free(StoredObject object, Consumer<Boolean> ended) {
    events.log(Kind.FREE, object);
    Executor thread =
        switch (resident(object).held().home()) {
          case HEAP -> Runnable::run;
          case MAPPED, NATIVE -> frees;
          case ENGINE -> loads; // One that hangs must hold up no other engine's frees.
        };
    thread.execute(
        () -> {
          boolean freed = tryFree(object);
          events.log(freed ? Kind.FREED : Kind.FREE_FAILED, object);
          ended.accept(freed);
        });
  }

  private boolean tryFree(StoredObject object) {
    if (faults.strikes(FREE_FAILURE)) {
      return false;
    }
    Held held = resident(object).held();
    try {
      resident(object).engine().free(object, held);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot free {}: {}", object.id(), e.toString());
      return false;
    }
    resident.remove(object);
    chargedHeapBytes.addAndGet(-heapCharge(object, held));
    if (!object.isSmall()) {
      DiskCache.delete(cache.fileOf(object));
    }
    return true;
  }

  private static long heapCharge(StoredObject object, Held held) {
    return held.home() == Home.ENGINE
        ? 0
        : object.heapCharge() + (held.home() == Home.HEAP ? object.length() : 0);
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
    engines.close();
    for (Map.Entry<StoredObject, Resident> each : resident.entrySet()) {
      each.getValue().engine().free(each.getKey(), each.getValue().held());
    }
  }
}
