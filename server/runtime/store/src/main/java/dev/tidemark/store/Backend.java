package dev.tidemark.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Where the bytes are kept. A key is {@code folder/name}, and {@link ObjectStore} has checked it.
 */
interface Backend extends Closeable {
  /** How many keys one request lists. */
  int PAGE = 1_000;

  /**
   * Returns once the bytes are durable. Readers see all of them or none. A key that exists may keep
   * the bytes that it has, so other bytes need a delete first.
   */
  void put(String key, Payload payload) throws IOException;

  Multipart multipart();

  /** Throws if repeating a {@link #put} could harm what the first one saved. It may write. */
  default void requireSafeRetries() throws IOException {}

  /**
   * Opens a range, or gives nothing if there is no such key. The stream ends early only if the file
   * does; a broken transfer throws. It may go on past the range.
   */
  Optional<InputStream> open(String key, long offset, long length) throws IOException;

  /**
   * Whether there is such a key. It reads, since a listing costs twelve times as much at Amazon,
   * and must step over a versioned bucket's delete markers.
   */
  default boolean has(String key) throws IOException {
    Optional<InputStream> first = open(key, 0, 1);
    if (first.isPresent()) {
      first.get().close();
    }
    return first.isPresent();
  }

  /** Deletes those of the keys that exist. */
  void delete(List<String> keys) throws IOException;

  /**
   * The first {@code limit} keys that sort after {@code after}; fewer only at the end.
   *
   * @param folder the only one to list, with its slash, or empty for all
   */
  List<String> list(String folder, String after, int limit) throws IOException;

  /** Every key of a folder that is longer than {@code prefix} and begins with it. */
  default List<String> listAll(String folder, String prefix) throws IOException {
    var keys = new ArrayList<String>();
    List<String> page;
    do {
      page =
          list(folder, keys.isEmpty() ? prefix : keys.getLast(), PAGE).stream()
              .filter(key -> key.startsWith(prefix))
              .toList();
      keys.addAll(page);
    } while (page.size() == PAGE);
    return keys;
  }
}
