package dev.tidemark.coordinator.log.files;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.LogEnd;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.zip.ZipException;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/** A snapshot on disk: a {@link Format#writePreface preface}, and then the replica's state. */
public record SnapshotFile(Path path, LogEnd at) {
  /** What a snapshot of format 1 starts with, having nothing before the replica's state. */
  private static final int GZIP_MAGIC = 0x1f;

  public static Optional<SnapshotFile> named(Path path) {
    Matcher name = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(path.toFile().getName());
    return name.matches()
        ? Optional.of(
            new SnapshotFile(
                path, new LogEnd(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))))
        : Optional.empty();
  }

  public static boolean hasPreface(PushbackInputStream snapshot) throws IOException {
    int first = snapshot.read();
    snapshot.unread(first);
    return first != GZIP_MAGIC;
  }

  public static boolean isSound(Path file) throws IOException {
    return isSound(Files.newInputStream(file));
  }

  /** Whether its checksums are right. This decodes nothing, and closes the stream. */
  public static boolean isSound(InputStream snapshot) throws IOException {
    try (var in = new PushbackInputStream(snapshot)) {
      if (hasPreface(in)) {
        Format.verify(Format.preface(in));
      }
      Format.verify(in);
      return true;
    } catch (ZipException | EOFException _) {
      return false;
    }
  }
}
