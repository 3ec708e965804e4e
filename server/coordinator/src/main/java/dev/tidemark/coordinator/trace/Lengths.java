package dev.tidemark.coordinator.trace;

import dev.tidemark.wire.TraceNotes;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The ways of one tail's recent lengths, from next to served. */
final class Lengths {
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private long promoted;

  /** Entries up to a length went to a node. A copy that is catching up holds no write back. */
  void sent(String node, long length, long at) {
    if (length > promoted) {
      rounds.computeIfAbsent(length, _ -> new Round(length, at)).loading.putIfAbsent(node, at);
    }
  }

  /** A node notes no times for a length, so all that it took counts as opening. */
  void readable(String collection, String node, long length, long at) {
    for (Round round : unofferedThrough(length)) {
      round.loaded(node, new TraceNotes.Loaded(collection, 0, 0, at - round.askedAt), at);
    }
  }

  /** A command has named a length as current. That takes no record, and so no time in the log. */
  void offered(long length, long at) {
    if (length > promoted) {
      rounds.computeIfAbsent(length, _ -> new Round(length, at));
      for (Round round : unofferedThrough(length)) {
        round.promotion = new Append(at, at, CompletableFuture.completedFuture(at));
        round.announcedAt = at;
      }
      promoted = length;
    }
  }

  private Collection<Round> unofferedThrough(long length) {
    return rounds.subMap(promoted, false, Math.max(promoted, length), true).values();
  }

  /** The round that has an entry, if it has begun. */
  @Nullable Round of(long change) {
    return valueOf(rounds.ceilingEntry(change));
  }

  private static @Nullable Round valueOf(Map.@Nullable Entry<Long, Round> entry) {
    return entry == null ? null : entry.getValue();
  }

  /** Forgets the rounds that no write after this change needs. */
  void forgetThrough(long change) {
    Long last = rounds.floorKey(change);
    while (last != null && rounds.firstKey() < last) {
      rounds.pollFirstEntry();
    }
  }
}
