package dev.tidemark.coordinator.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.store.ArchiveStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The archive's folders, on the heap. */
final class MemoryArchive implements ArchiveStore {
  final NavigableMap<String, byte[]> files = new TreeMap<>();
  int writes;

  /** The time of each history's first snapshot, by the time at which it began. */
  final NavigableMap<Long, Long> firstSnapshots = new TreeMap<>();

  @Override
  public synchronized ArchiveRequest.Reply serve(ArchiveRequest request) {
    switch (request) {
      case ArchiveRequest.Get get -> {
        byte[] bytes = files.get(get.key());
        return bytes == null
            ? ArchiveRequest.Reply.MISSING
            : new ArchiveRequest.Reply(false, bytes, List.of());
      }
      case ArchiveRequest.ListKeys list -> {
        Stream<String> keys =
            files.tailMap(list.after(), false).keySet().stream()
                .takeWhile(key -> key.startsWith(list.folder()));
        return new ArchiveRequest.Reply(false, new byte[0], keys.limit(list.limit()).toList());
      }
      case ArchiveRequest.EarlyRead early -> {
        return serve(early.read());
      }
      case ArchiveRequest.Put put -> {
        if (put.follows() != null && !files.containsKey(put.follows())) {
          return ArchiveRequest.Reply.MISSING;
        }
        ArchivedSnapshot.of(put.key())
            .filter(head -> head.key().startsWith(INDEX))
            .ifPresent(
                head ->
                    firstSnapshots.merge(
                        head.generation().historyMs(),
                        isOvertaken(head) ? Long.MAX_VALUE : head.timeMs(),
                        Math::min));
        byte[] old = files.put(put.key(), put.bytes());
        assertThat(old == null || Arrays.equals(old, put.bytes()))
            .as("%s keeps its bytes", put.key())
            .isTrue();
      }
      case ArchiveRequest.Delete delete -> delete.keys().forEach(files::remove);
    }
    writes++;
    return ArchiveRequest.Reply.DONE;
  }

  /** No leader counted on a head that arrives after a later claim, or kept its files. */
  private boolean isOvertaken(ArchivedSnapshot head) {
    return keys(INDEX).stream()
        .flatMap(key -> Generation.of(key).stream())
        .anyMatch(each -> each.compareTo(head.generation()) > 0);
  }

  List<String> keys(String pattern) {
    return files.keySet().stream().filter(Pattern.compile(pattern).asPredicate()).toList();
  }
}
