package dev.tidemark.coordinator.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A lock that the operating system gives up if the process dies. */
public final class LockFile {
  private LockFile() {}

  /** Takes the lock until the result is closed, or throws with {@code ifTaken}. */
  public static Closeable take(Path file, String ifTaken) throws IOException {
    var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // This process holds it.
    }
    channel.close();
    throw new IOException(ifTaken);
  }
}
