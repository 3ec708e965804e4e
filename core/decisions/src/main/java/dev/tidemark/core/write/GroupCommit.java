package dev.tidemark.core.write;

import dev.tidemark.core.write.Sealer.Parsed;
import dev.tidemark.model.Segment;
import dev.tidemark.model.SourcePosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Lets concurrent small writes to a collection share a seal, since the log and the nodes pay for
 * each seal. A write starts at once, unless a seal of its collection is on its way to the log. Then
 * it goes when that one ends, with all that came meanwhile.
 *
 * <p>Writers that wait for each answer would then split into two bands that take turns, each with a
 * seal of its own. So once a seal has answered several writes, the next waits until as many have
 * come again, but no longer than that seal took. See journal/small-seals-in-the-log.md.
 */
final class GroupCommit<W extends Write, R extends Write.Rows> {
  /** How many of the newest waiting groups a write tries to join. */
  private static final int GROUPS_TRIED = 4;

  /** A seal that took longer met a failover or the store, which says nothing of the next. */
  private static final long MAX_LINGER_MICROS = 10_000;

  /** A collection with seals on their way. */
  private final class Busy {
    int running = 1;
    List<Group> waiting = new ArrayList<>();
    long startedMicros = clock.nowMicros();

    /** How many writes the running seals have. Once they have ended, how many are awaited. */
    int writes = 1;

    /** Counts departures, so that a timer is for one wait only. */
    long round;
  }

  private final BiConsumer<List<Parsed<W, R>>, Runnable> save;
  private final Sealer.Clock clock;
  private final Map<Long, Busy> busy = new HashMap<>();

  /**
   * @param save saves a group, and then runs its second argument
   */
  GroupCommit(Sealer.Clock clock, BiConsumer<List<Parsed<W, R>>, Runnable> save) {
    this.clock = clock;
    this.save = save;
  }

  void add(Parsed<W, R> write) {
    long collection = write.rules().spec().id();
    start(collection, join(collection, write));
  }

  /** Takes back the writes that wait behind a running seal. The next seal will wait for nobody. */
  synchronized List<Parsed<W, R>> withdraw(long collection) {
    Busy line = Objects.requireNonNull(busy.get(collection));
    List<Group> groups = line.waiting;
    line.waiting = new ArrayList<>();
    line.writes = 1;
    return groups.stream().flatMap(group -> group.writes.stream()).toList();
  }

  private void start(long collection, List<Group> groups) {
    for (Group group : groups) {
      save.accept(group.writes, () -> start(collection, ended(collection)));
    }
  }

  /** This and the next two give the groups that are to start now. */
  private synchronized List<Group> join(long collection, Parsed<W, R> write) {
    Busy line = busy.get(collection);
    if (line == null) {
      busy.put(collection, new Busy());
      return List.of(new Group(write));
    }
    line.waiting.reversed().stream()
        .limit(GROUPS_TRIED)
        .filter(group -> group.fits(write))
        .findFirst()
        .ifPresentOrElse(group -> group.add(write), () -> line.waiting.add(new Group(write)));
    return line.running == 0 && --line.writes == 0 ? depart(collection, line) : List.of();
  }

  private synchronized List<Group> ended(long collection) {
    Busy line = Objects.requireNonNull(busy.get(collection));
    if (--line.running > 0) {
      return List.of();
    }
    if (line.writes == 1) {
      return depart(collection, line);
    }
    long round = line.round;
    clock.after(
        Math.min(MAX_LINGER_MICROS, clock.nowMicros() - line.startedMicros),
        () -> start(collection, timeIsUp(collection, line, round)));
    return List.of();
  }

  private synchronized List<Group> timeIsUp(long collection, Busy line, long round) {
    return line.round == round ? depart(collection, line) : List.of();
  }

  private List<Group> depart(long collection, Busy line) {
    List<Group> groups = line.waiting;
    line.waiting = new ArrayList<>();
    line.round++;
    line.running = groups.size();
    line.writes = groups.stream().mapToInt(group -> group.writes.size()).sum();
    line.startedMicros = clock.nowMicros();
    if (groups.isEmpty()) {
      busy.remove(collection);
    }
    return groups;
  }

  /** Writes with one definition, and no key, id or source in common. */
  private final class Group {
    final List<Parsed<W, R>> writes = new ArrayList<>();
    private final Set<String> keys = new HashSet<>();
    private final Set<String> ids = new HashSet<>();
    private final Set<String> sources = new HashSet<>();
    private long bytes;

    Group(Parsed<W, R> first) {
      add(first);
    }

    /**
     * A full node takes a seal of nothing but deletes, which other rows or revisions would spoil. A
     * delete by filter goes alone, since a draft runs it again in place of its whole seal.
     */
    boolean fits(Parsed<W, R> write) {
      Parsed<W, R> first = writes.getFirst();
      // A quarter leaves room for indexes, so that the seal stays one segment.
      long maxBytes = Math.min(Sealer.SMALL_BYTES, first.rules().maxSpanningBytes() / 4);
      return bytes + write.write().bytes() <= maxBytes
          && ids.size() + write.rows().ids().size() <= Segment.TINY_ROWS
          && write.rows().onlyDeletes() == first.rows().onlyDeletes()
          && (!first.rows().onlyDeletes() || write.rows().hasEdits() == first.rows().hasEdits())
          && write.write().identity().findsRows() == first.write().identity().findsRows()
          && !write.write().identity().byFilter()
          && !first.write().identity().byFilter()
          && Objects.equals(write.rules().spec(), first.rules().spec())
          && !keys.contains(write.write().identity().key())
          && sourceOf(write).filter(sources::contains).isEmpty()
          && Collections.disjoint(ids, write.rows().ids());
    }

    private Optional<String> sourceOf(Parsed<W, R> write) {
      return Optional.ofNullable(write.write().identity().source()).map(SourcePosition::source);
    }

    void add(Parsed<W, R> write) {
      writes.add(write);
      sourceOf(write).ifPresent(sources::add);
      bytes += write.write().bytes();
      keys.add(write.write().identity().key());
      ids.addAll(write.rows().ids());
    }
  }
}
