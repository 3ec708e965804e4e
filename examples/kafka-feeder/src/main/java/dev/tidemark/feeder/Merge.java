package dev.tidemark.feeder;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Orders a collection's records in several partitions by their timestamps. Adding partitions moves
 * keys, and an old partition's backlog would otherwise put old prices over new ones ({@code
 * KafkaFaultsTest}).
 *
 * <p>A write has one source, and a partition's timestamps need not rise. So there is one rule: a
 * record waits for the older records of its own rows in other partitions, wherever they are.
 *
 * @param log reads what a partition has at an offset that is not in memory
 */
record Merge(BiFunction<Partition, Long, Chunk> log) {
  private static final int MAX_WRITE_BYTES = 4 << 20;

  /** The track with the oldest unsaved record, once each has found its next. */
  static Optional<Track> oldest(List<Track> behind) {
    return behind.stream().anyMatch(track -> track.nextTime().isEmpty())
        ? Optional.empty()
        : behind.stream()
            .min(
                Comparator.<Track>comparingLong(track -> track.nextTime().orElseThrow())
                    .thenComparingInt(track -> track.partition.id.partition()));
  }

  /** The records of a track that can be saved next, in one write. None, if its first must wait. */
  List<Entry> batch(Track track, List<Track> behind, int maxRecords) {
    var next = new ArrayList<Entry>();
    var unsaved = new Unsaved(track, log);
    long bytes = 0;
    while (next.size() < maxRecords && unsaved.hasNext(next.isEmpty())) {
      Entry entry = unsaved.next();
      bytes += entry.lines().length;
      if (!next.isEmpty() && bytes > MAX_WRITE_BYTES) {
        break;
      }
      next.add(entry);
    }
    List<Rival> rivals =
        behind.stream()
            .filter(it -> !it.equals(track))
            .map(it -> new Rival(new Unsaved(it, log), next))
            .toList();
    return next.stream()
        .takeWhile(entry -> rivals.stream().allMatch(it -> it.letsPass(entry)))
        .toList();
  }

  /** One that cannot be read changes no row. */
  private static Set<String> rowsOf(Entry entry) {
    return entry.ids().orElse(Set.of());
  }

  /** Walks a track's unsaved records: those in memory, and then those in Kafka. */
  private static final class Unsaved {
    private final Track track;
    private final BiFunction<Partition, Long, Chunk> log;
    private Iterator<Entry> atHand;
    private long restFrom;

    Unsaved(Track track, BiFunction<Partition, Long, Chunk> log) {
      this.track = track;
      this.log = log;
      Window window = track.partition.window;
      atHand = track.unsaved().iterator();
      restFrom = window.covers(track.next()) ? window.end() : track.next();
    }

    boolean hasNext(boolean mayRead) {
      while (mayRead && !atHand.hasNext() && restFrom < track.end()) {
        Chunk chunk = log.apply(track.partition, restFrom);
        atHand = chunk.byCollection().getOrDefault(track.collection, List.of()).iterator();
        restFrom = chunk.to();
      }
      return atHand.hasNext();
    }

    Entry next() {
      return atHand.next();
    }

    boolean needsRead() {
      return !atHand.hasNext() && restFrom < track.end();
    }
  }

  /** The unsaved records of another partition, as far as they can be older than a write's. */
  private static final class Rival {
    private final Unsaved unsaved;
    private final List<Entry> write;
    private final Map<String, Long> oldestByRow = new HashMap<>();
    private long newest;

    /** The write's rows. Once Kafka is read only these are noted, which bounds the memory. */
    private @Nullable Set<String> wanted;

    Rival(Unsaved unsaved, List<Entry> write) {
      this.unsaved = unsaved;
      this.write = write;
      newest = unsaved.track.nextTime().orElseThrow();
    }

    /** Only a write's first record wins a tie, or is worth starting to read Kafka for. */
    boolean letsPass(Entry entry) {
      boolean isFirst = entry.offset() == write.getFirst().offset();
      long time = isFirst ? entry.timestamp() - 1 : entry.timestamp();
      while (newest - unsaved.track.lateness() <= time) {
        if (wanted == null && unsaved.needsRead()) {
          if (!isFirst) {
            return false;
          }
          wanted = write.stream().flatMap(it -> rowsOf(it).stream()).collect(Collectors.toSet());
        }
        if (!unsaved.hasNext(true)) {
          break;
        }
        note(unsaved.next());
      }
      return oldestByRow.isEmpty()
          || rowsOf(entry).stream()
              .allMatch(row -> oldestByRow.getOrDefault(row, Long.MAX_VALUE) > time);
    }

    private void note(Entry entry) {
      newest = Math.max(newest, entry.timestamp());
      for (String row : rowsOf(entry)) {
        if (wanted == null || wanted.contains(row)) {
          oldestByRow.merge(row, entry.timestamp(), Math::min);
        }
      }
    }
  }
}
