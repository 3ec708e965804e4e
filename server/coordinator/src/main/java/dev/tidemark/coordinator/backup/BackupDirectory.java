package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Checksums;
import dev.tidemark.wire.DirectoryLock;
import dev.tidemark.wire.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A backup on disk: a manifest, and a file for each object. The manifest is replaced last, so the
 * directory holds the previous backup, whole, until it holds the new one.
 */
record BackupDirectory(Path root) {
  private static final String MARKER = "tidemark-backup";
  private static final String RESTORES = "restores";

  /** Takes the directory for writing. It must be new, empty or a backup, since this deletes. */
  Closeable lock() throws IOException {
    Files.createDirectories(root);
    try (Stream<Path> entries = Files.list(root)) {
      if (!Files.exists(root.resolve(MARKER)) && entries.findAny().isPresent()) {
        throw new IOException(root + " is neither empty nor a Tidemark backup");
      }
    }
    Files.writeString(
        root.resolve(MARKER), "Written by 'tidemark backup'. Read by 'tidemark restore'.\n");
    return new DirectoryLock(root);
  }

  boolean isFinished() {
    return Files.exists(manifestFile());
  }

  Manifest manifest() throws IOException {
    if (!isFinished()) {
      throw new IOException(root + " holds no finished backup");
    }
    try {
      return Format.unpack(Files.newInputStream(manifestFile()), Manifest.class);
    } catch (IOException e) {
      throw new IOException("could not read " + manifestFile() + ": " + e.getMessage(), e);
    }
  }

  /** Objects that start at the same byte share a file, which holds the longest. */
  Path path(StoredObject object) {
    // Parsing keeps a name from reaching outside the directory.
    FileName name = FileName.parse(object.file()).orElseThrow();
    return objectFolder().resolve(name + "." + object.offset());
  }

  /** Whether it has the object, with the right checksum. */
  boolean holds(StoredObject object) throws IOException {
    return Files.exists(path(object)) && Checksums.begins(object, path(object));
  }

  /** Makes {@code manifest} the backup, and deletes the objects that it does not use. */
  void commit(Manifest manifest) throws IOException {
    DurableFiles.syncAll(Files.createDirectories(objectFolder()));
    DurableFiles.replace(manifestFile(), out -> Format.pack(manifest, out));
    Set<Path> used = manifest.objects().stream().map(this::path).collect(Collectors.toSet());
    try (Stream<Path> paths = Files.walk(objectFolder())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (!used.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  /** The files that note a restore of this backup, or of one that it has replaced. */
  List<String> restores() throws IOException {
    if (!Files.isDirectory(root.resolve(RESTORES))) {
      return List.of();
    }
    try (Stream<Path> notes = Files.list(root.resolve(RESTORES))) {
      return notes.map(note -> root.relativize(note).toString()).toList();
    }
  }

  /** Where the coordinators were that a note of {@link #restores} is about. */
  List<String> addressesIn(String note) throws IOException {
    return Files.readAllLines(root.resolve(note));
  }

  /** A backup that is read-only takes no note, and is restored all the same. */
  void addRestore(String note, List<String> addresses) throws IOException {
    Path folder = root.resolve(RESTORES);
    if (Files.isWritable(Files.exists(folder) ? folder : root)) {
      DurableFiles.replace(
          Files.createDirectories(folder).resolve(note),
          out -> out.write(String.join("\n", addresses).getBytes(StandardCharsets.UTF_8)));
    }
  }

  private Path manifestFile() {
    return root.resolve("manifest");
  }

  private Path objectFolder() {
    return root.resolve("objects");
  }
}
