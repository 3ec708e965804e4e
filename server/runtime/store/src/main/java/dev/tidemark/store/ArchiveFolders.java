package dev.tidemark.store;

import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Carries out requests to the archive, and to no other part of the store.
 *
 * @param anywhere the same place, without proof that it is the cluster's
 * @param isInUse throws if this place is a copy of the store that the cluster has left
 */
record ArchiveFolders(
    Backend backend, Backend anywhere, MarkFinder marks, ObjectStore.Check isInUse)
    implements ArchiveStore {
  private static final Pattern KEY =
      Pattern.compile("(" + INDEX + "|" + DATA + ")[0-9][0-9a-z.-]*");
  private static final Set<String> LISTED =
      Set.of(INDEX, DATA, StoreId.FOLDER, ObjectStore.CLUSTERS);

  @Override
  public ArchiveRequest.Reply serve(ArchiveRequest request) throws IOException {
    return switch (request) {
      case ArchiveRequest.Put put -> save(put);
      case ArchiveRequest.Get get -> read(get);
      case ArchiveRequest.EarlyRead early -> readEarly(early.markedBy(), early.read());
      case ArchiveRequest.ListKeys(String folder, String after, int limit) -> {
        require(LISTED.contains(folder), folder);
        yield new ArchiveRequest.Reply(false, new byte[0], backend.list(folder, after, limit));
      }
      case ArchiveRequest.Delete(List<String> keys) -> {
        // Whatever else somebody has left in the folders stays there.
        backend.delete(keys.stream().filter(KEY.asMatchPredicate()).toList());
        yield ArchiveRequest.Reply.DONE;
      }
    };
  }

  private ArchiveRequest.Reply save(ArchiveRequest.Put put) throws IOException {
    isInUse.run();
    String follows = put.follows();
    if (follows != null && !backend.has(checked(follows))) {
      return ArchiveRequest.Reply.MISSING;
    }
    backend.put(checked(put.key()), Payload.of(put.bytes()));
    return ArchiveRequest.Reply.DONE;
  }

  private ArchiveRequest.Reply read(ArchiveRequest.Get get) throws IOException {
    Optional<InputStream> file = backend.open(checked(get.key()), 0, get.length());
    if (file.isEmpty()) {
      return ArchiveRequest.Reply.MISSING;
    }
    try (InputStream in = file.get()) {
      return new ArchiveRequest.Reply(false, in.readNBytes(get.length()), List.of());
    }
  }

  private ArchiveRequest.Reply readEarly(long cluster, ArchiveRequest read) throws IOException {
    require(
        read instanceof ArchiveRequest.Get || read instanceof ArchiveRequest.ListKeys,
        "an early write");
    requireMark(cluster);
    ArchiveRequest.Reply reply = new ArchiveFolders(anywhere, anywhere, marks, isInUse).serve(read);
    requireMark(cluster); // A volume may have been unmounted meanwhile.
    return reply;
  }

  private void requireMark(long cluster) throws IOException {
    if (cluster != 0 && !marks.hasMark(cluster)) {
      throw new IOException(
          "its store has no mark of this cluster. Mount its volume, or correct --store");
    }
  }

  private static String checked(String key) {
    require(KEY.matcher(key).matches(), key);
    return key;
  }

  private static void require(boolean isOfArchive, String name) {
    if (!isOfArchive) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, name + " is no part of the archive");
    }
  }
}
