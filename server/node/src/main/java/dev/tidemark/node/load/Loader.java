package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Load;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.ObjectMemory.Held;
import dev.tidemark.node.load.ObjectMemory.Home;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.cache.Hold;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.store.cache.Peers;
import dev.tidemark.store.cache.Prefetcher;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Faults;
import dev.tidemark.wire.NodeEvent.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
 * <p>No search reads a file of the cache: a load copies it into memory, and checks the copy. If a
 * small object's bytes came with its command or ahead of it, the caller's thread loads it, and
 * later frees it, at once.
 */
public final class Loader implements AutoCloseable {
  /** Fault hooks: the share of frees that fail, and of loads that find the disk full. */
  static final String FREE_FAILURE = "free_failure";

  static final String DISK_FULL = "disk_full";

  /**
   * The share of deliveries that are lost, and of loads that find no peer, and so need the store.
   */
  static final String DELIVERY_LOSS = "delivery_loss";

  /** The share of loads that find no peer, though deliveries still arrive. */
  static final String PEER_LOSS = "peer_loss";

  /** A broken store fails every load at each retry, so one failure is logged in this long. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(Loader.class);

  /** How long the bytes of a load that has failed or was cancelled wait for its next attempt. */
  private static final long RESUME_MS = 30_000;

  /** How long a sleeper's files stay, if the disk has the room. No node hears of its drop. */
  private static final long ASLEEP_MS = TimeUnit.HOURS.toMillis(24);

  private static final long EVICT_EVERY_MS = 1_000;

  /**
   * An object that is loaded or was built from patches, and the engine that has it.
   *
   * @param file null for a small object, and for one that was built here
   */
  private record Resident(ServingEngine engine, Held held, @Nullable Hold file, boolean patched) {}

  private final Engines engines;
  private final ObjectStore store;
  private final ObjectCache cache;
  private final SmallFiles smallFiles;
  private final ParkedMarks marks;
  private final ObjectServer server;
  private final Faults faults;
  private final EventLog events;
  private final Deliveries deliveries;
  private final Prefetcher prefetcher;
  private final AtomicLong chargedHeapBytes = new AtomicLong();

  /** The loads under way, each with what cancelling it completes. */
  private final Map<Load, CompletableFuture<Boolean>> running = new ConcurrentHashMap<>();

  private final Map<StoredObject, Resident> resident = new ConcurrentHashMap<>();

  /** The objects that pinned cursors keep on the disk, since they were first freed. */
  private final Map<StoredObject, Hold> pinned = new ConcurrentHashMap<>();

  private final Restorer restorer;
  private final SpentPages spentPages = new SpentPages();
  private final ExecutorService loads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("load-", 0).factory());
  private final ExecutorService frees =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("free").factory());
  private final ExecutorService chores =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("cache").factory());
  private long evictAtMs = Long.MIN_VALUE;
  private long quietUntilNanos = System.nanoTime();

  public Loader(Engines engines, ObjectStore store, Path cacheDir, Faults faults, EventLog events)
      throws IOException {
    this.engines = engines;
    this.store = store;
    this.cache = new ObjectCache(cacheDir, store);
    this.smallFiles = new SmallFiles(cache);
    this.server = new ObjectServer(cache, this::bytesOf);
    this.marks = new ParkedMarks(cacheDir.resolveSibling("pinned"));
    this.deliveries = new Deliveries(cache);
    this.prefetcher = new Prefetcher(cache, store.streamMeter(), loads, ToPeer.Prefetch.LASTS_MS);
    this.restorer = new Restorer(store, cache, chores);
    this.faults = faults;
    this.events = events;
  }

  /** See {@link ObjectCache#damage}. */
  public Optional<String> damage() {
    return cache.damage();
  }

  /** Starts a load, and gives {@code ended} null or why it failed, perhaps before it returns. */
  public void load(Load load, Peers others, Consumer<@Nullable Throwable> ended) {
    StoredObject object = load.object();
    events.log(Kind.LOAD, object);
    running.put(load, new CompletableFuture<>());
    Peers peers = faults.strikes(DELIVERY_LOSS) || faults.strikes(PEER_LOSS) ? Peers.NONE : others;
    CompletableFuture<Resident> loaded =
        object.isSmall() ? loadSmall(load, peers) : loadLarge(load, peers);
    var _ =
        loaded.whenComplete(
            (opened, failure) -> {
              running.remove(load);
              Throwable cause = failure == null ? null : Failures.unwrap(failure);
              if (cause == null) {
                enter(object, opened);
              } else if (!(cause instanceof CancellationException)) {
                warn(object, cause);
              }
              events.log(cause == null ? Kind.LOADED : Kind.LOAD_FAILED, object);
              ended.accept(cause);
            });
  }

  private void enter(StoredObject object, Resident loaded) {
    resident.put(object, loaded);
    chargedHeapBytes.addAndGet(heapCharge(object, loaded.held()));
  }

  /**
   * Makes all the objects of a patched segment resident, or none. They are freed like any other.
   */
  public List<OpenObject> keepPatched(Piece piece, List<byte[]> built) throws IOException {
    List<StoredObject> objects = piece.content().objects();
    var open = new ArrayList<OpenObject>();
    try {
      for (StoredObject object : objects) {
        Held held = engines.builtIn.memory.open(object, built.get(open.size()));
        enter(object, new Resident(engines.builtIn, held, null, true));
        open.add(held.open());
      }
      return open;
    } catch (IOException | RuntimeException | Error e) {
      objects.subList(0, open.size()).forEach(this::tryFree);
      throw e;
    }
  }

  private CompletableFuture<Resident> loadSmall(Load load, Peers peers) {
    StoredObject object = load.object();
    byte[] atHand = object.inLog() ? object.logged() : deliveries.takeSmall(object);
    CompletableFuture<byte[]> bytes =
        atHand != null
            ? CompletableFuture.completedFuture(atHand)
            : download(load, () -> cache.read(object, peers, load::progress));
    return bytes.thenApply(fetched -> openSmall(object, fetched));
  }

  private Resident openSmall(StoredObject object, byte[] bytes) {
    try {
      Held held = engines.builtIn.memory.open(object, bytes);
      if (SmallFiles.covers(object)) {
        smallFiles.keep(object, bytes);
      }
      return new Resident(engines.builtIn, held, null, false);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private CompletableFuture<Resident> loadLarge(Load load, Peers peers) {
    Hold hold = cache.hold(load.object());
    Runnable stopPrefetch = prefetcher.handOver(load.object());
    deliveries.take(load.object());
    // The next wake of a sleeper reads its files again, and so does each page of a pinned cursor.
    boolean readAgain = load.spec().onDemand() || pinned.containsKey(load.object());
    return openOrFetch(load, hold, peers)
        .thenApply(held -> new Resident(engines.of(load.spec()), held, hold, false))
        .whenComplete(
            (_, failure) -> {
              stopPrefetch.run();
              hold.keepFor(failure == null ? 0 : RESUME_MS);
              deliveries.release(load.object());
              if (failure != null) {
                hold.close();
              } else if (!readAgain) {
                spentPages.add(hold.file());
              }
            });
  }

  /** A file that is here is read only once, since its copy is checked anyway. */
  private CompletableFuture<Held> openOrFetch(Load load, Hold hold, Peers peers) {
    if (!hold.hasFile()) {
      return fetchAndOpen(load, hold, peers);
    }
    load.fetched();
    return CompletableFuture.supplyAsync(() -> open(load, hold, peers), loads)
        .exceptionallyCompose(
            failure ->
                hold.hasFile()
                    ? CompletableFuture.failedFuture(failure)
                    : fetchAndOpen(load, hold, peers));
  }

  private CompletableFuture<Held> fetchAndOpen(Load load, Hold hold, Peers peers) {
    load.progress(0);
    return download(load, () -> fetch(load, hold, peers))
        .thenApplyAsync(_ -> open(load, hold, peers), loads);
  }

  private <T> CompletableFuture<T> download(Load load, Callable<T> request) {
    var download = new Download<>(request);
    var _ = Objects.requireNonNull(running.get(load)).thenRun(download::cancel);
    return download.start(loads);
  }

  private Path fetch(Load load, Hold hold, Peers peers) throws IOException {
    if (faults.strikes(DISK_FULL)) {
      throw new IOException("No space left on device");
    }
    return hold.fetch(peers, load::progress);
  }

  private Held open(Load load, Hold hold, Peers peers) {
    StoredObject object = load.object();
    load.fetched();
    try {
      return engines
          .of(load.spec())
          .load(load.spec(), object, hold.file(), () -> hold.fetch(peers, _ -> {}));
    } catch (IOException | RuntimeException | Error e) {
      // A file that has gone bad on this disk says nothing about the store's, or about the engine.
      // The check deletes it.
      throw new CompletionException(
          isStillWhole(hold) ? e : new IOException("its local copy was bad", e));
    }
  }

  private static boolean isStillWhole(Hold hold) {
    try {
      return hold.check();
    } catch (IOException _) {
      return false;
    }
  }

  private synchronized void warn(StoredObject object, Throwable failure) {
    long now = System.nanoTime();
    if (now - quietUntilNanos >= 0) {
      quietUntilNanos = now + QUIET_NANOS;
      LOG.warn("Cannot load {}: {}", object.id(), failure.getMessage());
    }
  }

  /** Begins to download objects whose loads wait for room. */
  public void prefetch(List<StoredObject> objects, long nowMs) {
    if (!faults.strikes(DISK_FULL)) {
      prefetcher.want(objects.stream().filter(it -> !resident.containsKey(it)).toList(), nowMs);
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

  /**
   * Drops what has waited too long, and the deliveries that pass the budget's {@code freeBytes}.
   */
  public void advance(long freeBytes, long nowMs) {
    prefetcher.advance(nowMs);
    deliveries.trim(freeBytes, nowMs, chores);
    if (nowMs >= evictAtMs) {
      evictAtMs = nowMs + EVICT_EVERY_MS;
      chores.execute(cache::evictExpired);
      chores.execute(() -> spentPages.advance(nowMs));
    }
  }

  /** Whether the store says that it lacks an object. */
  public CompletableFuture<Boolean> isMissing(StoredObject object) {
    var probe = new Download<>(() -> store.isMissing(object));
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
    boolean pins = keepFile && !pinned.containsKey(object);
    Hold keep = pins ? pinned.computeIfAbsent(object, cache::hold) : null;
    Executor thread =
        switch (loaded.held().home()) {
          case HEAP -> keep == null ? Runnable::run : frees;
          case PAGES, NATIVE -> frees;
          case ENGINE -> loads; // One that hangs must hold up no other engine's frees.
        };
    thread.execute(
        () -> {
          if (keep != null && loaded.file() == null) {
            writeForPins(object, keep);
          }
          boolean freed = !faults.strikes(FREE_FAILURE) && tryFree(object);
          log.accept(freed ? Kind.FREED : Kind.FREE_FAILED);
          ended.accept(freed);
        });
  }

  /** Has an object's file outlast its free, for the wake that may follow. */
  public void keepCached(StoredObject object) {
    try (Hold hold = cache.hold(object)) {
      hold.keepFor(ASLEEP_MS);
    }
  }

  /** A file that cannot be written only ends the pins that need it. */
  private void writeForPins(StoredObject object, Hold hold) {
    try {
      hold.write(Objects.requireNonNull(bytesOf(object)));
    } catch (IOException e) {
      LOG.warn("Cannot keep {} for pinned cursors: {}", object.id(), e.toString());
    }
  }

  /** Writes the file of an object that was built for pinned cursors, and is not resident. */
  Path pin(StoredObject object, byte[] bytes) throws IOException {
    return pinned.computeIfAbsent(object, cache::hold).write(ByteBuffer.wrap(bytes));
  }

  /** Lets go of the file that a free has kept for pinned cursors, or is about to. */
  public void unpin(StoredObject object) {
    frees.execute(Objects.requireNonNull(pinned.remove(object))::close);
  }

  private boolean tryFree(StoredObject object) {
    Held held = resident(object).held();
    try {
      resident(object).engine().free(object, held);
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("Cannot free {}: {}", object.id(), e.toString());
      return false;
    }
    Resident freed = resident(object);
    resident.remove(object);
    chargedHeapBytes.addAndGet(-heapCharge(object, held));
    if (freed.file() != null) {
      freed.file().close();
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
    return new ParkedSlices(this, marks, engines.builtIn);
  }

  /** Puts an object back into the store if this node has it. */
  public void restore(StoredObject object) {
    restorer.restore(object, bytesOf(object));
  }

  public ObjectServer server() {
    return server;
  }

  /** The bytes of a resident object of the built-in engine. */
  private @Nullable ByteBuffer bytesOf(StoredObject object) {
    Resident loaded = resident.get(object);
    return loaded == null ? null : loaded.held().bytes();
  }

  /** Deletes what an earlier run cached and this one has not asked for. */
  public void evictLeftovers() {
    chores.execute(cache::evictLeftovers);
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
    marks.close();
    server.close();
    engines.close();
    for (Map.Entry<StoredObject, Resident> each : resident.entrySet()) {
      each.getValue().engine().free(each.getKey(), each.getValue().held());
    }
  }
}
