package dev.tidemark.node.load;

import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of parked slices: their marks, and their objects that have been freed. No name is used
 * twice, so a late deletion harms nothing. None outlasts the process, as no pin does, and one that
 * cannot be written only ends its pins.
 */
final class PinnedFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PinnedFiles.class);

  /** The heap for marks that wait for the disk. One slice's are taken whatever their size. */
  private static final int UNWRITTEN_BYTES = 32 << 20;

  private final Path dir;
  private final AtomicLong names = new AtomicLong();
  private final Map<StoredObject, CompletableFuture<Path>> objects = new ConcurrentHashMap<>();
  private final Map<ParkedSlice, CompletableFuture<MarksFile>> marks = new ConcurrentHashMap<>();
  private final Semaphore unwritten = new Semaphore(UNWRITTEN_BYTES);
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("pins").factory());

  PinnedFiles(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir);
    try (Stream<Path> files = Files.list(dir)) {
      files.forEach(DiskCache::delete);
    }
  }

  private Path newFile() {
    return dir.resolve(Long.toString(names.incrementAndGet()));
  }

  /**
   * Says that an object is to have a file, and gives the step that makes it, if it has none yet.
   *
   * @param bytes those of a small object. A large one's file is {@code cached}.
   */
  @Nullable Runnable keep(StoredObject object, @Nullable ByteBuffer bytes, Path cached) {
    var kept = new CompletableFuture<Path>();
    if (objects.putIfAbsent(object, kept) != null) {
      return null;
    }
    return () -> {
      Path file = newFile();
      try {
        kept.complete(bytes == null ? Files.createLink(file, cached) : write(file, bytes));
      } catch (IOException e) {
        LOG.warn("Cannot keep {} for pinned cursors: {}", object.id(), e.toString());
        DiskCache.delete(file);
        kept.completeExceptionally(e);
      }
    };
  }

  private static Path write(Path file, ByteBuffer bytes) throws IOException {
    try (var out =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (ByteBuffer rest = bytes.duplicate(); rest.hasRemaining(); ) {
        out.write(rest);
      }
    }
    return file;
  }

  @Nullable CompletableFuture<Path> find(StoredObject object) {
    return objects.get(object);
  }

  void delete(StoredObject object) {
    var _ =
        Objects.requireNonNull(objects.remove(object)).thenAcceptAsync(DiskCache::delete, thread);
  }

  /** Starts writing the dead rows of a slice's segments, and says how many bytes they take. */
  long park(ParkedSlice slice, Map<Long, BitSet> dead) {
    long bytes = MarksFile.lengthOf(dead);
    int heap = (int) Math.min(bytes, UNWRITTEN_BYTES);
    var written = new CompletableFuture<MarksFile>();
    marks.put(slice, written);
    if (!unwritten.tryAcquire(heap)) {
      written.completeExceptionally(new IOException("the disk is too slow for pinned cursors"));
      return 0;
    }
    thread.execute(
        () -> {
          Path file = newFile();
          try {
            written.complete(MarksFile.write(file, dead));
          } catch (IOException e) {
            DiskCache.delete(file);
            written.completeExceptionally(e);
          } finally {
            unwritten.release(heap);
          }
        });
    return bytes;
  }

  CompletableFuture<MarksFile> marksOf(ParkedSlice slice) {
    return Objects.requireNonNull(marks.get(slice));
  }

  void unpark(ParkedSlice slice) {
    var _ = Objects.requireNonNull(marks.remove(slice)).thenAcceptAsync(MarksFile::delete, thread);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }
}
