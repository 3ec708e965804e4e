package dev.tidemark.coordinator.trace;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Served;
import dev.tidemark.wire.TraceNotes;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What has lately happened to one collection's seals, versions and entries. */
final class Timeline {
  /**
   * How long a version is remembered with no seal that needs it: one may be on its way to the log.
   */
  private static final long KEPT_MICROS = 5_000_000;

  /**
   * How long a seal is followed while its collection has no entry, as an opaque sleeper has none.
   */
  private static final long WITHOUT_ENTRY_MICROS = 60_000_000;

  private static final int MAX_ROUNDS = 1_024;
  private static final int MAX_SEALS = 4_096;

  /** The seals that an entry serves, and the offer that it has yet to acknowledge. */
  private static final class Entry {
    long through;
    long base;
    @Nullable Served offered;
    long offeredAt;
  }

  final String collection;

  /** Those that are not finished, by number. */
  final NavigableMap<Long, Seal> seals = new TreeMap<>();

  /** By version. */
  final NavigableMap<Long, Round> rounds = new TreeMap<>();

  final Lengths lengths = new Lengths();
  private final Map<String, Entry> entries = new HashMap<>();

  /** A seal is staged before its number is answered. */
  private final NavigableMap<Long, Seal.Staging> stagings = new TreeMap<>();

  private long current;

  /**
   * What counts as served while it has no entry, as a sleeper has none, and when that last rose.
   */
  private long unreadThrough;

  private long unreadAt = Long.MIN_VALUE;

  Timeline(String collection) {
    this.collection = collection;
  }

  void saved(Seal seal) {
    if (seal.change > servedThrough() && seals.size() < MAX_SEALS) {
      seal.staging = stagings.get(seal.change);
      seals.putIfAbsent(seal.change, seal);
    }
  }

  void promoted(Append append) {
    if (!rounds.isEmpty() && rounds.lastKey() > current) {
      rounds.lastEntry().getValue().promotion = append;
    }
  }

  /**
   * No search waits for such writes, so the time until a wake must not pass for their freshness.
   */
  void becameCurrent(long through, long at) {
    unreadThrough = Math.max(unreadThrough, through);
    if (entries.isEmpty()) {
      unreadAt = at;
      seals.headMap(through, true).clear();
    }
  }

  /** Whether nothing would be lost with it, once {@link #trim} has left nothing. */
  boolean isIdle() {
    return entries.isEmpty();
  }

  void told(String node, Assignment assignment, long at) {
    VersionDelta now = assignment.current();
    if (now.number() > current) {
      current = now.number();
      Round round = rounds.computeIfAbsent(current, _ -> new Round(now.through(), at));
      if (round.promotion == null) { // It was an earlier planner's, or had nothing to load.
        round.promotion = new Append(at, at, CompletableFuture.completedFuture(at));
      }
      round.announcedAt = at;
    }
    VersionDelta next = assignment.next();
    if (next != null) {
      Round round = rounds.computeIfAbsent(next.number(), _ -> new Round(next.through(), at));
      if (next.base() != next.number()
          && assignment.slices().stream().anyMatch(it -> it.viewVersion() == next.number())) {
        round.loading.putIfAbsent(node, at);
      }
    }
    assignment.staged().forEach(staged -> staged(staged.change(), new Seal.Staging(node, at)));
    if (!assignment.entry()) {
      left(node, at);
      return;
    }
    Served served =
        Objects.requireNonNullElse(
            assignment.served(), new Served(now.number(), now.number(), now.through(), 0));
    CollectionSpec spec = assignment.spec();
    if (entries.isEmpty() && spec != null && spec.onDemand()) {
      seals
          .clear(); // An engine's own seals have slept with their collection, and no search waited.
    }
    Entry entry = entries.get(node);
    if (entry == null) {
      entry = new Entry();
      entry.through = assignment.offer() == null ? served.through() : 0;
      entry.base = now.number();
      entries.put(node, entry);
    }
    if (assignment.offer() != null) {
      entry.offered = served;
      entry.offeredAt = at;
    }
  }

  private void staged(long change, Seal.Staging staging) {
    Seal seal = seals.get(change);
    if (seal != null && seal.staging == null) {
      seal.staging = staging;
    }
    stagings.putIfAbsent(change, staging);
    if (stagings.size() > MAX_ROUNDS) {
      stagings.pollFirstEntry();
    }
  }

  void loaded(String node, TraceNotes.Loaded took, long at) {
    Round round = rounds.get(took.version());
    if (round != null) {
      round.loaded(node, took, at);
    }
  }

  void admitted(String node, TraceNotes.Admitted took, long at, Hops hops) {
    Entry entry = entries.get(node);
    Served offered = entry == null ? null : entry.offered;
    if (entry != null && offered != null && offered.base() == took.version()) {
      long network = hops.oneWay(node, at - entry.offeredAt - took.until() - took.since());
      var admission =
          new Seal.Admission(
              node, entry.offeredAt, network, entry.offeredAt + network + took.until());
      admit(entry, offered, admission);
      entry.offered = null;
    }
  }

  /** An entry takes a longer tail only on the base that it has. */
  void lengthened(Served served, Seal.Admission admission) {
    Entry entry = entries.get(admission.node());
    if (entry != null && entry.base == served.base()) {
      admit(entry, served, admission);
    }
  }

  private void admit(Entry entry, Served served, Seal.Admission admission) {
    long through = Math.max(entry.through, served.through());
    seals
        .subMap(entry.through, false, through, true)
        .values()
        .forEach(seal -> seal.admitted(admission));
    entry.through = through;
    entry.base = served.base();
  }

  /** A node has stopped being an entry. The seals that it lacked have waited for it until now. */
  void left(String node, long at) {
    Entry entry = entries.remove(node);
    if (entry != null) {
      seals
          .tailMap(entry.through, false)
          .values()
          .forEach(seal -> seal.admitted(new Seal.Admission(node, at, 0, at)));
      if (entries.isEmpty()) {
        unreadThrough = Math.max(unreadThrough, entry.through);
        seals.subMap(entry.through, false, unreadThrough, true).clear();
      }
    }
  }

  /** The last seal that every entry has. */
  long servedThrough() {
    long through = entries.isEmpty() ? unreadThrough : Long.MAX_VALUE;
    for (Entry entry : entries.values()) {
      through = Math.min(through, entry.through);
    }
    return through;
  }

  /** An entry that lacks a seal. */
  Optional<String> lacking(Seal seal) {
    return entries.keySet().stream()
        .filter(node -> Objects.requireNonNull(entries.get(node)).through < seal.change)
        .findAny();
  }

  /** Forgets the versions that no trace needs any more, and says whether any is left to forget. */
  boolean trim(long now) {
    if (entries.isEmpty()) {
      seals.values().removeIf(seal -> now - seal.arrivedAt > WITHOUT_ENTRY_MICROS);
    }
    lengths.forgetThrough(seals.isEmpty() ? servedThrough() : seals.firstKey() - 1);
    long needed = (seals.isEmpty() ? now : seals.firstEntry().getValue().arrivedAt) - KEPT_MICROS;
    while (!rounds.isEmpty()
        && (rounds.size() > MAX_ROUNDS
            || ((rounds.firstKey() <= current || isIdle())
                && endOf(rounds.firstEntry().getValue()) < needed
                && (seals.isEmpty()
                    || rounds.firstEntry().getValue().through < seals.firstKey())))) {
      rounds.pollFirstEntry();
    }
    if (rounds.isEmpty() && seals.isEmpty() && unreadAt < needed) {
      stagings.clear();
      return false;
    }
    return true;
  }

  /** One that was abandoned is never announced. */
  private static long endOf(Round round) {
    return round.announcedAt == Long.MAX_VALUE ? round.askedAt : round.announcedAt;
  }
}
