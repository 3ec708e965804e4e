package dev.tidemark.bench.s3;

import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** The files that one keeper holds. None is ever overwritten, or seen in part. */
final class Shelf {
  private static final String WHOLE = "key-";
  private static final String PART = "part-";

  private final Path dir;
  private final boolean sync;
  private final NavigableSet<String> keys = new ConcurrentSkipListSet<>();

  Shelf(Path dir, boolean sync) throws IOException {
    this.dir = Files.createDirectories(dir.toAbsolutePath());
    this.sync = sync;
    DurableFiles.sync(this.dir.resolve(".."));
    try (Stream<Path> files = Files.list(dir)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.startsWith(WHOLE)) {
          keys.add(name.substring(WHOLE.length()).replace('~', '/'));
        } else if (name.startsWith(PART)) {
          Files.delete(file);
        }
      }
    }
  }

  static boolean isKey(String key) {
    return key.matches("[\\w/.%+-]{1,200}");
  }

  /** Returns false if the key was there already. */
  boolean put(String key, DurableFiles.Writer content) throws IOException {
    Path part = dir.resolve(PART + UUID.randomUUID());
    boolean created = true;
    try {
      try (OutputStream out = Files.newOutputStream(part)) {
        content.writeTo(out);
      }
      sync(part);
      Files.createLink(fileOf(key), part);
      keys.add(key);
    } catch (FileAlreadyExistsException _) {
      created = false;
    } finally {
      Files.deleteIfExists(part);
    }
    // A writer takes "there already" as confirmation, and the first may not have synced yet.
    sync(dir);
    return created;
  }

  /** A part that is sent twice at once is still whole. */
  void putPart(UUID upload, int number, DurableFiles.Writer content) throws IOException {
    Path arriving = partOf(upload, UUID.randomUUID());
    try (OutputStream out = Files.newOutputStream(arriving)) {
      content.writeTo(out);
    }
    Files.move(arriving, partOf(upload, number), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Joins an upload's parts, as {@link #put} would save them. */
  boolean complete(String key, UUID upload, long parts) throws IOException {
    DurableFiles.Writer joined =
        out -> {
          for (int number = 1; number <= parts; number++) {
            Files.copy(partOf(upload, number), out);
          }
        };
    boolean created = put(key, keys.contains(key) ? _ -> {} : joined);
    deleteParts(upload);
    return created;
  }

  void deleteParts(UUID upload) throws IOException {
    try (var parts = Files.newDirectoryStream(dir, PART + upload + ".*")) {
      for (Path part : parts) {
        Files.deleteIfExists(part);
      }
    }
  }

  private Path partOf(UUID upload, Object name) {
    return dir.resolve(PART + upload + "." + name);
  }

  FileChannel open(String key) throws IOException {
    return FileChannel.open(fileOf(key));
  }

  void delete(String key) throws IOException {
    keys.remove(key);
    Files.deleteIfExists(fileOf(key));
  }

  List<String> list(String prefix, String after, int most) {
    return (prefix.compareTo(after) > 0 ? keys.tailSet(prefix, true) : keys.tailSet(after, false))
        .stream().takeWhile(key -> key.startsWith(prefix)).limit(most).toList();
  }

  private void sync(Path path) throws IOException {
    if (sync) {
      DurableFiles.sync(path);
    }
  }

  private Path fileOf(String key) {
    return dir.resolve(WHOLE + key.replace('/', '~'));
  }
}
