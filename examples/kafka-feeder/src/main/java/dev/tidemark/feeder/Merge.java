package dev.tidemark.feeder;

import dev.tidemark.feeder.Timeline.Stretch;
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
    var unsaved = new Unsaved(track, track.next(), track.end(), log);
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
            .flatMap(it -> rivalsIn(it, next).stream())
            .toList();
    return next.stream()
        .takeWhile(entry -> rivals.stream().allMatch(it -> it.letsPass(entry)))
        .toList();
  }

  /** Each stretch is read by itself, so a late record is reached without reading all before it. */
  private List<Rival> rivalsIn(Track track, List<Entry> write) {
    var rivals = new ArrayList<Rival>();
    List<Stretch> stretches = track.timeline.stretches();
    for (int at = 0; at < stretches.size(); at++) {
      Stretch stretch = stretches.get(at);
      long from = Math.max(stretch.from(), track.next());
      long to = Math.min(track.timeline.endOf(at), track.end());
      if (from < to) {
        long floor =
            from == track.next()
                ? track.nextTime().orElseThrow() - stretch.lateness()
                : stretch.oldest();
        rivals.add(new Rival(new Unsaved(track, from, to, log), floor, stretch.lateness(), write));
      }
    }
    return rivals;
  }

  /** One that cannot be read changes no row. */
  private static Set<String> rowsOf(Entry entry) {
    return entry.ids().orElse(Set.of());
  }

  /** Walks a track's records between two offsets: those in memory, and then those in Kafka. */
  private static final class Unsaved {
    private final Track track;
    private final BiFunction<Partition, Long, Chunk> log;
    private final long to;
    private Iterator<Entry> atHand;
    private long restFrom;

    Unsaved(Track track, long from, long to, BiFunction<Partition, Long, Chunk> log) {
      this.track = track;
      this.to = to;
      this.log = log;
      Window window = track.partition.window;
      atHand = window.entries(track.collection, from).takeWhile(it -> it.offset() < to).iterator();
      restFrom = window.covers(from) ? window.end() : from;
    }

    boolean hasNext(boolean mayRead) {
      while (mayRead && !atHand.hasNext() && restFrom < to) {
        Chunk chunk = log.apply(track.partition, restFrom).below(to);
        atHand = chunk.byCollection().getOrDefault(track.collection, List.of()).iterator();
        restFrom = chunk.to();
      }
      return atHand.hasNext();
    }

    Entry next() {
      return atHand.next();
    }

    boolean needsRead() {
      return !atHand.hasNext() && restFrom < to;
    }
  }

  /**
   * A stretch of another partition's unsaved records, as far as they can be older than a write's.
   */
  private static final class Rival {
    private final Unsaved unsaved;
    private final List<Entry> write;
    private final Map<String, Long> oldestByRow = new HashMap<>();
    private final long lateness;

    /** No record that is yet to be noted is older than this. */
    private long floor;

    /** The write's rows. Once Kafka is read only these are noted, which bounds the memory. */
    private @Nullable Set<String> wanted;

    Rival(Unsaved unsaved, long floor, long lateness, List<Entry> write) {
      this.unsaved = unsaved;
      this.write = write;
      this.floor = floor;
      this.lateness = lateness;
    }

    /** Only a write's first record wins a tie, or is worth starting to read Kafka for. */
    boolean letsPass(Entry entry) {
      boolean isFirst = entry.offset() == write.getFirst().offset();
      long time = isFirst ? entry.timestamp() - 1 : entry.timestamp();
      while (floor <= time) {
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
      floor = Math.max(floor, entry.timestamp() - lateness);
      for (String row : rowsOf(entry)) {
        if (wanted == null || wanted.contains(row)) {
          oldestByRow.merge(row, entry.timestamp(), Math::min);
        }
      }
    }
  }
}
