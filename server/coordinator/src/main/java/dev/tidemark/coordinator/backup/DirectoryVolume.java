package dev.tidemark.coordinator.backup;

import dev.tidemark.store.Volume;
import dev.tidemark.wire.DirectoryLock;
import dev.tidemark.wire.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A {@link Volume} on this machine. Its files have no tags, since a disk can damage them unseen.
 */
record DirectoryVolume(Path root) implements Volume {
  /** Ends the name of a file until it is whole. */
  private static final String PARTIAL = ".tidemark-part";

  @Override
  public boolean isEmpty() throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(root))) {
      return entries.allMatch(entry -> entry.toString().endsWith(PARTIAL));
    }
  }

  @Override
  public SortedMap<String, Listed> list(String folder) throws IOException {
    var files = new TreeMap<String, Listed>();
    if (Files.isDirectory(root.resolve(folder))) {
      // With the dot, a folder that is itself a link is followed, and no link inside it.
      try (Stream<Path> paths = Files.walk(root.resolve(folder + "."))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          files.put(
              root.normalize().relativize(file.normalize()).toString(),
              new Listed(Files.size(file), ""));
        }
      }
    }
    return files;
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    try {
      return Optional.of(
          Channels.newInputStream(FileChannel.open(root.resolve(key)).position(offset)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public void put(String key, Filler filler) throws IOException {
    Path file = root.resolve(key);
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isWritable(Files.exists(folder) ? folder : root)) {
      throw new AccessDeniedException(file.toString());
    }
    Path partial = Files.createDirectories(folder).resolve(file.getFileName() + PARTIAL);
    Files.deleteIfExists(partial); // A copy of the backup may be a hard link to it.
    filler.fill(partial);
    DurableFiles.sync(partial);
    DurableFiles.move(partial, file);
  }

  @Override
  public boolean replaces() {
    return true;
  }

  @Override
  public void sync(String folder) throws IOException {
    if (Files.isDirectory(root.resolve(folder))) {
      DurableFiles.syncAll(root.resolve(folder));
      DurableFiles.sync(root);
    }
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    for (String key : keys) {
      Files.deleteIfExists(root.resolve(key));
    }
  }

  @Override
  public boolean hasLock() {
    return true;
  }

  @Override
  public Closeable beginWriting() throws IOException {
    return new DirectoryLock(root);
  }

  @Override
  public void close() {}

  @Override
  public String toString() {
    return root.toString();
  }
}
