package dev.tidemark.node.load;

import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.store.cache.ObjectCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

/**
 * The files of parked slices' marks. No name is used twice, so a late deletion harms nothing. None
 * outlasts the process, as no pin does, and one that cannot be written only ends its pins.
 */
final class ParkedMarks implements AutoCloseable {
  /** The heap for marks that wait for the disk. One slice's are taken whatever their size. */
  private static final int UNWRITTEN_BYTES = 32 << 20;

  private final Path dir;
  private final AtomicLong names = new AtomicLong();
  private final Map<ParkedSlice, CompletableFuture<MarksFile>> marks = new ConcurrentHashMap<>();
  private final Semaphore unwritten = new Semaphore(UNWRITTEN_BYTES);
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("pins").factory());

  ParkedMarks(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir);
    try (Stream<Path> files = Files.list(dir)) {
      files.forEach(ObjectCache::delete);
    }
  }

  private Path newFile() {
    var _ = dir.toFile().mkdir(); // It is mostly empty, so a cleaner may have taken it.

    return dir.resolve(Long.toString(names.incrementAndGet()));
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
            ObjectCache.delete(file);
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
