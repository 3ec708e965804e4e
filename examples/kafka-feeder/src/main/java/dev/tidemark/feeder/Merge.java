package dev.tidemark.feeder;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Orders a collection's records in several partitions by their timestamps. Adding partitions moves
 * keys, and an old partition's backlog would otherwise put old prices over new ones ({@code
 * KafkaFaultsTest}).
 *
 * <p>A write has one source. So that writes stay large, a record may overtake those of other rows.
 */
final class Merge {
  private static final int MAX_WRITE_BYTES = 4 << 20;

  private Merge() {}

  /** The track with the oldest unsaved record, once each has found its next. */
  static Optional<Track> oldest(List<Track> behind) {
    return behind.stream().anyMatch(track -> track.nextTime().isEmpty())
        ? Optional.empty()
        : behind.stream()
            .min(
                Comparator.<Track>comparingLong(track -> track.nextTime().orElseThrow())
                    .thenComparingInt(track -> track.partition.id.partition()));
  }

  /** The records of the {@link #oldest} track that can be saved next, in one write. */
  static List<Entry> batch(Track oldest, List<Track> behind, long below, int maxRecords) {
    List<Rival> rivals = behind.stream().filter(it -> !it.equals(oldest)).map(Rival::new).toList();
    var batch = new ArrayList<Entry>();
    long bytes = 0;
    for (Entry entry : oldest.unsaved().limit(maxRecords).toList()) {
      bytes += entry.lines().length;
      boolean fits =
          batch.isEmpty()
              || (bytes <= MAX_WRITE_BYTES && rivals.stream().allMatch(it -> it.letsPass(entry)));
      if (!fits || entry.offset() >= below) {
        break;
      }
      batch.add(entry);
    }
    return batch;
  }

  /** The unsaved records of another partition. */
  private static final class Rival {
    private final Deque<Entry> inMemory;
    private final boolean hasMore;
    private final Set<String> overtaken = new HashSet<>();
    private long reached;

    Rival(Track track) {
      inMemory = new ArrayDeque<>(track.unsaved().toList());
      hasMore = inMemory.isEmpty() || inMemory.getLast().offset() + 1 < track.end();
      reached = track.nextTime().orElseThrow();
    }

    boolean letsPass(Entry entry) {
      while (!inMemory.isEmpty() && inMemory.getFirst().timestamp() <= entry.timestamp()) {
        reached = inMemory.getFirst().timestamp();
        Optional<Set<String>> ids = inMemory.removeFirst().ids();
        if (ids.isEmpty()) {
          return false;
        }
        overtaken.addAll(ids.get());
      }
      if (inMemory.isEmpty() && hasMore && reached <= entry.timestamp()) {
        return false;
      }
      return overtaken.isEmpty()
          || entry.ids().filter(ids -> Collections.disjoint(overtaken, ids)).isPresent();
    }
  }
}
