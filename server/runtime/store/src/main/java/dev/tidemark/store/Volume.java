package dev.tidemark.store;

import dev.tidemark.model.StoredObject;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Files under any keys, in a directory or under a bucket's prefix. A backup is kept in one. Unlike
 * an {@link ObjectStore} it belongs to no cluster, and can be read without being written to.
 */
public interface Volume extends Closeable {
  /**
   * A file in a listing.
   *
   * @param tag stays the same only while its bytes do. It is empty where nothing promises that.
   */
  record Listed(long length, String tag) {}

  /** Gives a local file its bytes. */
  interface Filler {
    void fill(Path file) throws IOException;
  }

  boolean isEmpty() throws IOException;

  /** Every file at any depth under a folder, which ends in a slash, by its key. */
  SortedMap<String, Listed> list(String folder) throws IOException;

  /** Opens a range, or gives nothing if there is no such key. It may go on past the range. */
  Optional<InputStream> open(String key, long offset, long length) throws IOException;

  /**
   * Saves a file, of which readers see all or nothing.
   *
   * @throws AccessDeniedException if the volume is read-only
   */
  void put(String key, Filler filler) throws IOException;

  /** Whether a {@link #put} replaces a file that exists. If not, that file stays as it is. */
  boolean replaces();

  /** Returns once every file under a folder outlasts a loss of power. */
  void sync(String folder) throws IOException;

  void delete(List<String> keys) throws IOException;

  default boolean hasLock() {
    return false;
  }

  /** Readies it for one writer. If it {@link #hasLock}, another is refused until this is closed. */
  Closeable beginWriting() throws IOException;

  /** Whether a file begins with the object's bytes. It reads them all. */
  default boolean holds(String key, StoredObject object) throws IOException {
    try {
      new ObjectTransfer(object, (_, _) -> {}).completeFrom(sourceOf(key, object));
      return true;
    } catch (LostObjectException _) {
      return false;
    }
  }

  /** The start of a file, as a copy of the object. */
  default Source sourceOf(String key, StoredObject object) {
    return (offset, length) ->
        open(key, offset, length)
            .orElseThrow(
                () ->
                    new LostObjectException(
                        object, LostObjectException.Reason.MISSING, "is not in " + this));
  }
}
