package dev.tidemark.feeder;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One partition, which is one source: its {@link Bookmark} as of now, and its {@link Window}. */
final class Partition {
  final TopicPartition id;
  final String source;
  final Path file;
  final Window window = new Window();
  final Map<String, Track> tracks = new HashMap<>();

  private long scanned;
  private @Nullable Mark last;
  private boolean changed;

  /** Whatever any partition got before a record below this offset has been scanned too. */
  long ordered;

  Partition(TopicPartition id, String source, Path file, Bookmark bookmark) {
    this.id = id;
    this.source = source;
    this.file = file;
    scanned = bookmark.scanned();
    last = bookmark.last();
    bookmark.collections().forEach((name, it) -> tracks.put(name, new Track(name, this, it)));
  }

  long scanned() {
    return scanned;
  }

  @Nullable Mark last() {
    return last;
  }

  /** Accounts for the next chunk, and names the tracks that have grown. */
  void scan(Chunk chunk, Consumer<Track> grown) {
    chunk
        .byCollection()
        .forEach(
            (name, entries) -> {
              long first = entries.getFirst().offset();
              Track track =
                  tracks.computeIfAbsent(name, _ -> new Track(name, this, Track.Stored.at(first)));
              track.grow(entries);
              grown.accept(track);
            });
    scanned = chunk.to();
    if (!chunk.records().isEmpty()) {
      last = Mark.of(chunk.records().getLast());
    }
    changed = true;
  }

  void markChanged() {
    changed = true;
  }

  boolean hasChanged() {
    return changed;
  }

  void writeBookmark() {
    var stored = new HashMap<String, Track.Stored>();
    tracks.forEach((name, track) -> stored.put(name, track.stored()));
    JsonFiles.write(file, new Bookmark(Bookmark.FORMAT, scanned, last, stored));
    changed = false;
  }
}
