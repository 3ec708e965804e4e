package dev.tidemark.node.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Makes the files that own engines are given: copies in memory, which no disk can change once they
 * have been checked ({@code EngineFilesTest}).
 */
interface EngineFiles extends Closeable {
  /** It stays at its path until it is closed. */
  record Copy(Path path, Closeable release) implements Closeable {
    @Override
    public void close() throws IOException {
      release.close();
    }
  }

  /**
   * Files in {@code /dev/shm} if that has room for the budget, and else sealed ones. The first have
   * ordinary paths, which SQLite needs: it follows the link to a sealed file, and finds nothing.
   * Other systems have neither, and their engines get the file on the disk.
   */
  static EngineFiles forBudget(long bytes) throws IOException {
    if (!Linux.IS_HERE) {
      return file -> new Copy(file, () -> {});
    }
    if (SharedMemoryFiles.haveRoom(SharedMemoryFiles.ROOT, bytes)) {
      return new SharedMemoryFiles(SharedMemoryFiles.ROOT);
    }
    LoggerFactory.getLogger(EngineFiles.class)
        .warn(
            "{} has less room than --memory, so engines get their files as links in /proc. An"
                + " engine that resolves links, as SQLite does, needs that room.",
            SharedMemoryFiles.ROOT);
    return EngineFiles::sealedCopyOf;
  }

  Copy copyOf(Path file) throws IOException;

  @Override
  default void close() throws IOException {}

  static Copy sealedCopyOf(Path file) throws IOException {
    int descriptor = Linux.createMemoryFile("tidemark-object");
    try {
      Path path = Path.of("/proc/self/fd").toRealPath().resolve(Integer.toString(descriptor));
      try (FileChannel from = FileChannel.open(file);
          FileChannel to = FileChannel.open(path, StandardOpenOption.WRITE)) {
        for (long at = 0; at < from.size(); ) {
          at += from.transferTo(at, Long.MAX_VALUE - at, to);
        }
      }
      Linux.seal(descriptor);
      var closed = new AtomicBoolean();
      return new Copy(
          path,
          () -> {
            if (!closed.getAndSet(true)) {
              Linux.close(descriptor);
            }
          });
    } catch (IOException | RuntimeException | Error e) {
      Linux.close(descriptor);
      throw e;
    }
  }
}
