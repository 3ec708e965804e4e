package dev.tidemark.worker;

import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.ObjectParts;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.engine.RowBounds;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.BlockChecksums;
import dev.tidemark.store.Checksums;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.cache.Hold;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.store.cache.Peers;
import dev.tidemark.wire.RecentObjects;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the inputs of a build through the cache, side by side and checksummed. */
final class Fetcher {
  /** A larger object is mapped from its file, to leave the heap to the build. */
  private static final long HEAP_BYTES = 1 << 20;

  /** And so is any object once a build has this much on the heap. */
  private static final long HEAP_BYTES_IN_ALL =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** The parts that any job reads of a shorter object come to most of it. */
  private static final long LEAST_BYTES_IN_PARTS = 512 << 10;

  /** Work on fetched objects, whose bytes it must not keep. */
  interface Use<T> {
    T apply(ObjectSource source) throws IOException;
  }

  private final ObjectStore store;
  private final ObjectCache cache;
  private final Threads threads;
  private final RecentObjects recent;
  private final long keptMs;
  private final ObjectNotes notes = new ObjectNotes();

  /** {@code keptMs} is how long a file stays in the cache after the last build that named it. */
  Fetcher(
      ObjectStore store, ObjectCache cache, long keptMs, Threads threads, RecentObjects recent) {
    this.keptMs = keptMs;
    this.store = store;
    this.cache = cache;
    this.threads = threads;
    this.recent = recent;
  }

  /** Fetches {@code objects} and passes them to {@code use}, which may also ask for others. */
  <T> T with(List<StoredObject> objects, Use<T> use) throws IOException {
    return with(objects, List.of(), use);
  }

  /**
   * The same, and all of {@code shared} that it or another job has read stay on the disk, however
   * small. Each job of a publish looks a few ids up in the same rows, and writers wait for the
   * last. While each fetched the rows anew, a large collection was never published beside a stream
   * of patches.
   */
  <T> T with(List<StoredObject> objects, List<StoredObject> shared, Use<T> use) throws IOException {
    try (var source = new Cached(Set.copyOf(shared))) {
      T result = source.passTo(objects, use);
      // Only now is it known that the files which these were found in were good.
      source.bounds.forEach(
          (object, found) ->
              Optional.ofNullable(found.get()).ifPresent(it -> notes.note(object, it)));
      return result;
    }
  }

  /**
   * As {@link #with(List, Use)}, but every byte is read from the store, to prove that it is there.
   */
  <T> T withFromStore(List<StoredObject> objects, Use<T> use) throws IOException {
    try (var source = new FromStore()) {
      return source.passTo(objects, use);
    }
  }

  /** Takes an object off the disk once no job uses it, since no later one will. */
  void forget(StoredObject object) {
    try (Hold hold = cache.hold(object)) {
      hold.keepFor(0);
    }
  }

  /** What one build has read. */
  private abstract class Inputs implements ObjectSource, AutoCloseable {
    private final Arena mappings = Arena.ofShared();
    private final Map<StoredObject, ByteBuffer> buffers = new ConcurrentHashMap<>();
    private final AtomicLong heapLeft = new AtomicLong(HEAP_BYTES_IN_ALL);

    /** The bytes of an object that needs no waiting for. */
    Optional<byte[]> atHand(StoredObject object) {
      return Optional.ofNullable(object.logged());
    }

    abstract ByteBuffer fetch(StoredObject object) throws IOException;

    /** Reads its files through again. */
    abstract boolean hasBadFile() throws IOException;

    /**
     * A file can go bad while it is mapped. Neither the result nor a refusal of the rows may then
     * stand, since a new checksum would vouch for the damage ({@code FetcherTest}).
     */
    <T> T passTo(List<StoredObject> objects, Use<T> use) throws IOException {
      T result;
      try {
        prefetch(objects);
        result = use.apply(this);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } catch (RuntimeException | InternalError e) {
        requireGoodFiles();
        throw e;
      }
      requireGoodFiles();
      return result;
    }

    private void requireGoodFiles() throws IOException {
      if (hasBadFile()) {
        throw new IOException("a file went bad on the worker's disk while it was read");
      }
    }

    @Override
    public void prefetch(List<StoredObject> objects) throws IOException {
      var missing = new LinkedHashSet<StoredObject>();
      for (StoredObject object : objects) {
        if (!buffers.containsKey(object)) {
          atHand(object)
              .ifPresentOrElse(
                  bytes -> buffers.put(object, ByteBuffer.wrap(bytes)), () -> missing.add(object));
        }
      }
      threads.map(
          List.copyOf(missing),
          object -> {
            buffers.put(object, fetch(object));
            return object;
          });
    }

    @Override
    public ByteBuffer read(StoredObject object) throws IOException {
      prefetch(List.of(object));
      return Objects.requireNonNull(buffers.get(object)).duplicate();
    }

    boolean takeHeapFor(StoredObject object) {
      return object.length() <= HEAP_BYTES && heapLeft.addAndGet(-object.length()) >= 0;
    }

    ByteBuffer map(StoredObject object, Path file) throws IOException {
      try (FileChannel channel = FileChannel.open(file)) {
        return channel
            .map(FileChannel.MapMode.READ_ONLY, 0, object.length(), mappings)
            .asByteBuffer();
      }
    }

    @Override
    public void close() {
      mappings.close();
    }
  }

  /** Its files stay for a while after it, for the jobs that follow and for its own next attempt. */
  private final class Cached extends Inputs {
    /** The objects that stay on the disk, and the parts of them that have been asked for. */
    private final Set<StoredObject> shared = ConcurrentHashMap.newKeySet();

    private final Map<StoredObject, AtomicReference<@Nullable RowBounds>> bounds =
        new ConcurrentHashMap<>();
    private final Map<StoredObject, Hold> holds = new HashMap<>();
    private boolean closed;

    /** A split reads its inputs once for each output. The cache checks those in files. */
    private final Set<StoredObject> checked = ConcurrentHashMap.newKeySet();

    Cached(Set<StoredObject> shared) {
      this.shared.addAll(shared);

      shared.forEach(object -> holds.put(object, cache.hold(object)));
    }

    @Override
    Optional<byte[]> atHand(StoredObject object) {
      return super.atHand(object)
          .or(() -> shared.contains(object) ? Optional.empty() : recent.get(object));
    }

    @Override
    ByteBuffer fetch(StoredObject object) throws IOException {
      if (!shared.contains(object) && takeHeapFor(object)) {
        byte[] bytes = cache.read(object, Peers.NONE, _ -> {});
        recent.put(object, bytes);
        return ByteBuffer.wrap(bytes);
      }
      Path file = hold(object).fetch(Peers.NONE, _ -> {});
      checked.add(object);
      // Linux gives a process 65,530 mappings, and the JVM ends without one.
      return object.isSmall() && takeHeapFor(object)
          ? ByteBuffer.wrap(Files.readAllBytes(file))
          : map(object, file);
    }

    @Override
    public ByteBuffer readIntact(StoredObject object) throws IOException {
      ByteBuffer bytes = read(object);
      if (!checked.contains(object)) {
        InvalidObjectException.requireIntact(object, bytes);
        checked.add(object);
      }
      return bytes;
    }

    @Override
    public <T> List<T> openInParts(List<StoredObject> objects, Function<ObjectParts, T> open)
        throws IOException {
      return objects.stream().anyMatch(this::comesInParts)
          ? threads.map(objects, object -> open.apply(partsOf(object)))
          : super.openInParts(objects, open);
    }

    private boolean comesInParts(StoredObject object) {
      return (BlockChecksums.suit(object.length())
              || (shared.contains(object) && object.length() >= LEAST_BYTES_IN_PARTS))
          && atHand(object).isEmpty();
    }

    private ObjectParts partsOf(StoredObject object) throws IOException {
      if (!comesInParts(object)) {
        return ObjectParts.of(readIntact(object));
      }
      Optional<BlockChecksums> blocks =
          hold(object).hasFile() ? Optional.empty() : blocksOf(object);
      return new ObjectParts(
          Math.toIntExact(object.length()),
          blocks.isEmpty()
              ? readIntact(object).slice()::slice
              : (from, length) -> readPart(object, blocks.get(), from, length),
          bounds.computeIfAbsent(object, _ -> new AtomicReference<>(notes.boundsOf(object))));
    }

    /**
     * Empty if it must be read whole. A publish's job then works the checksums out for the next,
     * since the disk may lack room to keep the object ({@code PartsOfObjectsTest}).
     */
    private Optional<BlockChecksums> blocksOf(StoredObject object) throws IOException {
      Optional<BlockChecksums> blocks = notes.blocksOf(object);
      if (blocks.isEmpty() && BlockChecksums.suit(object.length())) {
        blocks =
            tryPart(object, BlockChecksums.listOf(object))
                .flatMap(list -> BlockChecksums.read(object, list));
      }
      if (blocks.isEmpty() && shared.contains(object)) {
        BlockChecksums.of(object, readIntact(object)).ifPresent(it -> notes.note(object, it));
      }
      return blocks;
    }

    private ByteBuffer readPart(StoredObject object, BlockChecksums blocks, int from, int length) {
      StoredObject part = blocks.covering(from, length);
      try {
        Optional<ByteBuffer> bytes = tryPart(object, part);
        return bytes.isPresent()
            ? bytes.get().slice((int) (object.offset() + from - part.offset()), length)
            : readIntact(object).slice(from, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /**
     * Empty if the store lacks it. The whole object is then read, since only that can have been put
     * back, or be reported as lost.
     */
    private Optional<ByteBuffer> tryPart(StoredObject object, StoredObject part)
        throws IOException {
      if (shared.contains(object)) {
        shared.add(part);
      }
      try {
        return Optional.of(readIntact(part));
      } catch (LostObjectException _) {
        return Optional.empty();
      }
    }

    /** A job that fails does not wait for its other fetches. */
    private synchronized Hold hold(StoredObject object) throws IOException {
      if (closed) {
        throw new InterruptedIOException("its job has ended");
      }
      return holds.computeIfAbsent(object, cache::hold);
    }

    @Override
    synchronized boolean hasBadFile() throws IOException {
      return threads.map(List.copyOf(holds.values()), Hold::hasGoneBad).contains(true);
    }

    @Override
    public synchronized void close() {
      closed = true;
      for (Hold hold : holds.values()) {
        hold.keepFor(keptMs);
        hold.close();
      }
      super.close();
    }
  }

  private final class FromStore extends Inputs {
    private final Map<Path, StoredObject> files = new HashMap<>();
    private boolean closed;

    @Override
    ByteBuffer fetch(StoredObject object) throws IOException {
      if (takeHeapFor(object)) {
        return ByteBuffer.wrap(store.read(object));
      }
      cache.makeRoom(object.length());
      Path file = cache.newTemporary();
      try {
        store.download(object, file, _ -> {});
        return keep(object, file);
      } catch (IOException | RuntimeException e) {
        ObjectCache.delete(file);
        throw e;
      }
    }

    /** A job that fails does not wait for its other fetches. */
    private synchronized ByteBuffer keep(StoredObject object, Path file) throws IOException {
      if (closed) {
        throw new InterruptedIOException("its job has ended");
      }
      files.put(file, object);
      return map(object, file);
    }

    @Override
    synchronized boolean hasBadFile() throws IOException {
      return threads
          .map(
              List.copyOf(files.entrySet()),
              each -> Checksums.matches(each.getValue(), each.getKey()))
          .contains(false);
    }

    @Override
    public synchronized void close() {
      closed = true;
      files.keySet().forEach(ObjectCache::delete);
      super.close();
    }
  }
}
