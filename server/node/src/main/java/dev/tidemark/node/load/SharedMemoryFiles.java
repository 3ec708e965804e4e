package dev.tidemark.node.load;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tidemark.wire.DirectoryLock;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Read-only files in a folder of a file system in memory. They outlive a node that is killed, so
 * each node locks its folder, and begins by deleting those that are not locked.
 */
final class SharedMemoryFiles implements EngineFiles {
  static final Path ROOT = Path.of("/dev/shm");

  private static final String PREFIX = "tidemark-engine-";

  /** To look at a lock of this process would release it. */
  private static final Set<Path> OWN = ConcurrentHashMap.newKeySet();

  private final Path dir;
  private final DirectoryLock lock;
  private final AtomicLong names = new AtomicLong();

  static boolean haveRoom(Path root, long bytes) throws IOException {
    if (!Files.isWritable(root)) {
      return false;
    }
    FileStore store = Files.getFileStore(root);
    return store.type().equals("tmpfs") && store.getTotalSpace() >= bytes;
  }

  SharedMemoryFiles(Path root) throws IOException {
    // It gets the name that others look for only once it is locked.
    Path unnamed = Files.createTempDirectory(root, "");
    lock = new DirectoryLock(unnamed);
    dir = root.resolve(PREFIX + unnamed.getFileName());
    OWN.add(dir);
    Files.move(unnamed, dir);
    try (DirectoryStream<Path> others = Files.newDirectoryStream(root, PREFIX + "*")) {
      others.forEach(this::deleteIfAbandoned);
    }
  }

  private void deleteIfAbandoned(Path other) {
    try {
      if (!OWN.contains(other)
          && Files.isDirectory(other, NOFOLLOW_LINKS)
          && Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(dir))) {
        try (var _ = new DirectoryLock(other)) {
          delete(other);
        }
      }
    } catch (IOException _) {
      // Its node runs, or another has just deleted it.
    }
  }

  private static void delete(Path folder) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
    Files.delete(folder);
  }

  @Override
  public Copy copyOf(Path file) throws IOException {
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    // A cleaner may have taken the folder, as systemd does when its user logs out.
    Files.createDirectories(dir, PosixFilePermissions.asFileAttribute(ownerOnly));
    Path path = dir.resolve(Long.toString(names.incrementAndGet()));
    var copy = new Copy(path, () -> Files.deleteIfExists(path));
    try {
      Files.copy(file, path);
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("r--------"));
      return copy;
    } catch (IOException | RuntimeException | Error e) {
      copy.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (Files.exists(dir)) {
        delete(dir);
      }
    } finally {
      OWN.remove(dir);
    }
  }
}
