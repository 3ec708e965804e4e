package dev.tidemark.feeder;

import dev.tidemark.feeder.Timeline.Stretch;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One collection's records in one partition, and how far they are saved. */
final class Track {
  static final long NO_CHANGE = -1;
  private static final int MAX_GAPS = 8;

  /**
   * @param first the offset of its first record that was scanned
   * @param hasEarlier whether it has saved records from before that one
   * @param end the offset after its last record that was scanned
   * @param position where the collection is believed to be
   * @param next at that position, it needs no record below this offset
   * @param highest the highest position that it is known to have had
   * @param doubted records below this offset may have been saved and rolled back unseen
   * @param id the collection's id when it last gave its positions, or 0
   * @param change the collection's newest change that was heard of, or {@link #NO_CHANGE}
   * @param gaps for some earlier positions, the offset of the record that was saved next
   * @param skipped the first and last offsets of each run of records that were skipped as bad
   * @param stretches those of its {@link Timeline}, or null in the bookmark of an earlier feeder
   */
  record Stored(
      long first,
      boolean hasEarlier,
      long end,
      long position,
      long next,
      long highest,
      long doubted,
      long id,
      long change,
      Map<Long, Long> gaps,
      Map<Long, Long> skipped,
      @Nullable List<Stretch> stretches) {
    static Stored at(long first) {
      return new Stored(
          first,
          false,
          first,
          0,
          first,
          0,
          0,
          0,
          NO_CHANGE,
          Map.of(),
          Map.of(),
          List.of(Stretch.NONE));
    }
  }

  final String collection;
  final Partition partition;
  final Timeline timeline;
  private final Map<Long, Long> gaps;
  private final NavigableMap<Long, Long> skipped;
  private final long first;
  private boolean hasEarlier;
  private long end;
  private long position;
  private long next;
  private long highest;
  private long doubted;
  private long id;
  private long change;

  /** The timestamp of the record at {@link #next}, once that has been found. */
  private OptionalLong nextTime = OptionalLong.empty();

  Track(String collection, Partition partition, Stored stored) {
    this.collection = collection;
    this.partition = partition;
    first = stored.first();
    hasEarlier = stored.hasEarlier();
    end = stored.end();
    position = stored.position();
    next = stored.next();
    highest = stored.highest();
    doubted = stored.doubted();
    id = stored.id();
    change = stored.change();
    timeline = new Timeline(stored.stretches());
    gaps = new HashMap<>(stored.gaps());
    skipped = new TreeMap<>(stored.skipped());
  }

  Stored stored() {
    return new Stored(
        first,
        hasEarlier,
        end,
        position,
        next,
        highest,
        doubted,
        id,
        change,
        gaps,
        skipped,
        timeline.stretches());
  }

  long first() {
    return first;
  }

  long id() {
    return id;
  }

  long change() {
    return change;
  }

  void doubtBelow(long offset) {
    doubted = offset;
    partition.markChanged();
  }

  long position() {
    return position;
  }

  long next() {
    return next;
  }

  long end() {
    return end;
  }

  OptionalLong nextTime() {
    return nextTime;
  }

  boolean isBehind() {
    return next < end;
  }

  /** Those of its unsaved records that are in memory. */
  Stream<Entry> unsaved() {
    return partition.window.entries(collection, next);
  }

  void grow(List<Entry> entries) {
    if (!isBehind() && entries.getFirst().offset() >= next) {
      stopAt(entries.getFirst());
    }
    entries.forEach(entry -> timeline.add(entry, next));
    end = Math.max(end, entries.getLast().offset() + 1);
  }

  /** Moves over other collections' records, as far as they are in memory. */
  void findNext() {
    if (nextTime.isEmpty() && partition.window.covers(next)) {
      unsaved().findFirst().ifPresentOrElse(this::stopAt, () -> moveTo(partition.window.end()));
    }
  }

  void saved(List<Entry> entries, long asChange) {
    change = asChange;
    rememberGap(entries.getFirst().offset());
    position = entries.getLast().offset() + 1;
    highest = Math.max(highest, position);
    moveTo(position);
  }

  /**
   * A quiet collection's position can be older than all that Kafka has. Without its widest gaps, a
   * rollback to there would stop the feeder though nothing is missing ({@code KafkaFaultsTest}).
   */
  private void rememberGap(long until) {
    if (position > 0 && until > position) {
      gaps.put(position, until);
    }
    if (gaps.size() > MAX_GAPS) {
      Comparator<Map.Entry<Long, Long>> width =
          Comparator.comparingLong(gap -> gap.getValue() - gap.getKey());
      gaps.remove(Collections.min(gaps.entrySet(), width).getKey());
    }
  }

  void skip(Entry entry) {
    if (!wasSkipped(entry)) {
      Long run = skipped.floorKey(entry.offset());
      skipped.put(run != null && run >= position ? run : entry.offset(), entry.offset());
    }
    moveTo(entry.offset() + 1);
  }

  boolean mayHaveSaved(Entry entry) {
    return entry.offset() < Math.max(highest, doubted)
        && entry.ids().isPresent()
        && !wasSkipped(entry);
  }

  private boolean wasSkipped(Entry entry) {
    Map.Entry<Long, Long> run = skipped.floorEntry(entry.offset());
    return run != null && entry.offset() <= run.getValue();
  }

  boolean hasNeverReached(long saved) {
    return saved > highest;
  }

  /** Takes the position that the collection says it has. */
  void foundAt(long saved, long furthest, long collectionId, long newestChange) {
    id = collectionId;
    change = newestChange;
    partition.markChanged();
    highest = Math.max(Math.max(highest, furthest), Math.max(position, saved));
    hasEarlier |= 0 < saved && saved <= first;
    if (saved > position) {
      rememberGap(Math.min(next, saved - 1));
      moveTo(Math.max(next, saved));
    } else if (saved < position) {
      moveTo(saved == 0 && !hasEarlier ? first : gaps.getOrDefault(saved, saved));
    }
    position = saved;
  }

  /** Forgets what only a replay of deleted records could need. */
  void forgetBelow(long start) {
    gaps.values().removeIf(until -> until < start);
    skipped.values().removeIf(last -> last < start);
  }

  private void stopAt(Entry entry) {
    next = entry.offset();
    nextTime = OptionalLong.of(entry.timestamp());
  }

  private void moveTo(long offset) {
    next = offset;
    nextTime = OptionalLong.empty();
    partition.markChanged();
  }
}
