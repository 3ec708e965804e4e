package dev.tidemark.store;

import dev.tidemark.model.ArchiveRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The two folders of the store that hold the archive, reached directly or through a peer. */
public interface ArchiveStore {
  /** The few small files that say what the archive has. */
  String INDEX = "histories/";

  /** The parts of the log and of its snapshots. */
  String DATA = "archive/";

  /** Blocks until the store has answered. */
  ArchiveRequest.Reply serve(ArchiveRequest request) throws IOException;

  /** Returns false, and saves nothing, if the store lacks the file that this one follows. */
  default boolean put(String key, byte[] bytes, @Nullable String follows) throws IOException {
    return !serve(new ArchiveRequest.Put(key, bytes, follows)).missing();
  }

  default Optional<byte[]> get(String key, int length) throws IOException {
    ArchiveRequest.Reply reply = serve(new ArchiveRequest.Get(key, length));
    return reply.missing() ? Optional.empty() : Optional.of(reply.bytes());
  }

  /** The keys of a folder whose names sort between these two. */
  default List<String> list(String folder, String after, String before) throws IOException {
    var keys = new ArrayList<String>();
    // A directory is read whole for each page, so pages grow.
    for (int limit = Backend.PAGE; ; limit = Math.min(4 * limit, 16 * Backend.PAGE)) {
      String last = keys.isEmpty() ? folder + after : keys.getLast();
      List<String> page =
          serve(new ArchiveRequest.ListKeys(folder, last, limit)).keys().stream()
              .filter(key -> key.compareTo(folder + before) < 0)
              .toList();
      keys.addAll(page);
      if (page.size() < limit) {
        return keys;
      }
    }
  }

  default void delete(List<String> keys) throws IOException {
    for (List<String> some : keys.stream().gather(Gatherers.windowFixed(Backend.PAGE)).toList()) {
      var _ = serve(new ArchiveRequest.Delete(some));
    }
  }

  /** This archive, by {@link ArchiveRequest.EarlyRead}. */
  default ArchiveStore early(long markedBy) {
    return read -> serve(new ArchiveRequest.EarlyRead(markedBy, read));
  }

  /** The {@linkplain ObjectStore#claimKey claims} that are in the store. */
  default List<String> claims() throws IOException {
    return list(ObjectStore.CLUSTERS, "", "~");
  }

  /** The clusters that have a mark in the store. */
  default List<Long> marked() throws IOException {
    return list(StoreId.FOLDER, "", "~").stream()
        .flatMap(key -> StoreId.clusterOf(key).stream())
        .toList();
  }
}
