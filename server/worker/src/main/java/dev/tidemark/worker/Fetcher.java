package dev.tidemark.worker;

import static dev.tidemark.engine.InvalidObjectException.requireIntact;

import dev.tidemark.engine.ObjectSource;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.RecentObjects;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the inputs of a build from the store, side by side and checksummed. */
final class Fetcher {
  /** A larger object is mapped from a scratch file, to leave the heap to the build. */
  private static final long HEAP_BYTES = 1 << 20;

  /** And so is any object once a build has this much on the heap. */
  private static final long HEAP_BYTES_IN_ALL = 32 << 20;

  /** Work on fetched objects, whose bytes it must not keep. */
  interface Use<T> {
    T apply(ObjectSource source) throws IOException;
  }

  private final ObjectStore store;
  private final Threads threads;

  private final RecentObjects recent;
  private final Path scratch;
  private final KeptInputs kept;

  Fetcher(ObjectStore store, Threads threads, RecentObjects recent, Path scratch, KeptInputs kept) {
    this.kept = kept;
    this.store = store;
    this.threads = threads;

    this.recent = recent;
    this.scratch = scratch;
  }

  /** Fetches {@code objects} and passes them to {@code use}, which may also ask for others. */
  <T> T with(List<StoredObject> objects, Use<T> use) throws IOException {
    return with(objects, List.of(), use);
  }

  /** The same, and those of {@code shared} that it reads are {@link KeptInputs kept} for others. */
  <T> T with(List<StoredObject> objects, List<StoredObject> shared, Use<T> use) throws IOException {
    try (KeptInputs.Lease lease = kept.lease(shared);
        Arena mappings = Arena.ofShared()) {
      var source = new Fetched(mappings, lease);
      source.prefetch(objects);
      return use.apply(source);
    }
  }

  /** What one build has read. */
  private final class Fetched implements ObjectSource {
    private final Arena mappings;
    private final KeptInputs.Lease lease;
    private final Map<StoredObject, ByteBuffer> buffers = new ConcurrentHashMap<>();
    private final AtomicLong heapLeft = new AtomicLong(HEAP_BYTES_IN_ALL);

    Fetched(Arena mappings, KeptInputs.Lease lease) {
      this.lease = lease;
      this.mappings = mappings;
    }

    @Override
    public void prefetch(List<StoredObject> objects) throws IOException {
      var missing = new LinkedHashSet<StoredObject>();
      for (StoredObject object : objects) {
        if (!buffers.containsKey(object)) {
          Optional.ofNullable(object.logged())
              .or(() -> lease.has(object) ? Optional.empty() : recent.get(object))
              .ifPresentOrElse(
                  bytes -> buffers.put(object, ByteBuffer.wrap(bytes)), () -> missing.add(object));
        }
      }
      threads.map(List.copyOf(missing), this::fetch);
    }

    @Override
    public ByteBuffer read(StoredObject object) throws IOException {
      prefetch(List.of(object));
      return Objects.requireNonNull(buffers.get(object)).duplicate();
    }

    /** One that is kept was checked when it came, which takes too long to repeat. */
    @Override
    public ByteBuffer readIntact(StoredObject object) throws IOException {
      return lease.has(object) ? read(object) : ObjectSource.super.readIntact(object);
    }

    private ByteBuffer fetch(StoredObject object) throws IOException {
      ByteBuffer buffer;
      if (lease.has(object)) {
        buffer = lease.read(object, (it, arena) -> requireIntact(it, map(it, arena)));
      } else if (object.length() > HEAP_BYTES || heapLeft.addAndGet(-object.length()) < 0) {
        buffer = map(object, mappings);
      } else {
        byte[] bytes = store.read(object);
        recent.put(object, bytes);
        buffer = ByteBuffer.wrap(bytes);
      }
      buffers.put(object, buffer);
      return buffer;
    }
  }

  private ByteBuffer map(StoredObject object, Arena mappings) throws IOException {
    kept.makeRoom(object.length());
    Path file = Files.createTempFile(scratch, "input-", ".tmp");
    try {
      store.download(object, file, _ -> {});
      try (FileChannel channel = FileChannel.open(file)) {
        return channel
            .map(FileChannel.MapMode.READ_ONLY, 0, object.length(), mappings)
            .asByteBuffer();
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
