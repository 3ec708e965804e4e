package dev.tidemark.coordinator.backup;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.BlockChecksums;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.TemporaryFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Where a restore finds its objects. Its {@code toString} names it in messages. */
public interface RestoreSource {
  /** Whether it has the object, with the right checksum. */
  boolean holds(StoredObject object) throws IOException;

  /**
   * Makes {@code target} a copy of the object.
   *
   * @throws LostObjectException unless it {@link #holds} it
   */
  void download(StoredObject object, Path target) throws IOException;

  /** What to try if it lacks a collection or a file. */
  String remedy();

  /** Throws if there are any {@code damaged} files, each of which is given by its objects. */
  default void requireUndamaged(List<List<StoredObject>> damaged) throws IOException {
    if (!damaged.isEmpty()) {
      String file = damaged.getFirst().getFirst().file();
      throw new DamagedSourceException(
          "%s is damaged: %d of its files, such as %s, are missing or fail their checksums. %s"
              .formatted(this, damaged.size(), file, remedy()),
          file);
    }
  }

  /**
   * Rebuilds the file that had these objects, and saves it in {@code store} as {@code name}. It has
   * zeros where it had objects that are no longer used.
   */
  default void copyFile(List<StoredObject> objects, ObjectStore store, String name)
      throws IOException {
    try (var whole = new TemporaryFile()) {
      if (objects.size() == 1 && objects.getFirst().offset() == 0) {
        download(objects.getFirst(), whole.path());
        appendBlockChecksums(objects.getFirst(), whole.path());
      } else {
        assemble(objects, whole.path());
      }
      store.put(name, Payload.of(whole.path()));
    }
  }

  private void assemble(List<StoredObject> objects, Path file) throws IOException {
    try (var part = new TemporaryFile();
        FileChannel out = FileChannel.open(file, StandardOpenOption.WRITE)) {
      for (StoredObject object : objects) {
        download(object, part.path());
        Files.copy(part.path(), Channels.newOutputStream(out.position(object.offset())));
      }
    }
  }

  /** Without them, a worker that needs only a segment's ids would read all its rows. */
  private static void appendBlockChecksums(StoredObject object, Path file) throws IOException {
    long length = object.length();
    if (object.declaredCharge() > 0 || !BlockChecksums.suit(length) || length > Integer.MAX_VALUE) {
      return;
    }
    try (var arena = Arena.ofConfined();
        var channel = FileChannel.open(file, StandardOpenOption.READ)) {
      ByteBuffer bytes =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, length, arena).asByteBuffer();
      Files.write(file, BlockChecksums.listFor(bytes).array(), StandardOpenOption.APPEND);
    }
  }
}
