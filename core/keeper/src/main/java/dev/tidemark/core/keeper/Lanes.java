package dev.tidemark.core.keeper;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which load goes next. Each lane has its own slots, so a seal never queues behind a large
 * load and staged loads always have a share of the link. Within a lane, collections take turns, and
 * one with no load running may use a spare slot, so that another's slow or hung loads do not hold
 * it up. A lane whose loads are slow may get more slots: see {@link Width}.
 */
final class Lanes {
  /** Up to this size a load is mostly the store's time to first byte, so many run at once. */
  static final long SMALL_BYTES = 8 << 20;

  private static final long MINOR_BYTES = 512 << 10;
  private static final long TINY_BYTES = 64 << 10;

  private static final Comparator<Resident> OLDEST_FIRST =
      Comparator.comparingLong(resident -> resident.serial);

  static final class Lane {
    private final Width width;
    private final SequencedMap<Account, SequencedSet<Resident>> queues = new LinkedHashMap<>();
    private final Map<Account, Integer> runningOf = new HashMap<>();
    private final Set<Load> running = new LinkedHashSet<>();

    /** Those that did not fit when their turn came. A free looks only at the smallest. */
    private final NavigableSet<Resident> awaitingRoom =
        new TreeSet<>(
            Comparator.comparingLong((Resident resident) -> resident.object.charge())
                .thenComparing(OLDEST_FIRST));

    private Lane(int slots, Width.Link link) {
      this.width = new Width(slots, link);
    }

    /** Takes the next object that has a slot and fits into {@code room}, if there is one. */
    @Nullable Resident next(long room) {
      if (awaitsRoom()
          && awaitingRoom.first().object.charge() <= room
          && hasSlotFor(awaitingRoom.first())) {
        return awaitingRoom.removeFirst();
      }
      Resident next = poll();
      for (; next != null && next.object.charge() > room; next = poll()) {
        awaitingRoom.add(next);
      }
      return next;
    }

    boolean awaitsRoom() {
      return !awaitingRoom.isEmpty();
    }

    private boolean hasSlotFor(Resident next) {
      return running.size() < Math.max(width.get(), usualSlots(next.account));
    }

    private int usualSlots(Account account) {
      return runningOf.containsKey(account) ? width.least : 2 * width.least;
    }

    void review(long nowMs) {
      width.review(running, !queues.isEmpty(), nowMs);
    }

    private @Nullable Resident poll() {
      for (Map.Entry<Account, SequencedSet<Resident>> each : queues.entrySet()) {
        Account account = each.getKey();
        SequencedSet<Resident> queue = each.getValue();
        if (hasSlotFor(queue.getFirst())) {
          queues.remove(account);
          Resident next = queue.removeFirst();
          if (!queue.isEmpty()) {
            queues.putLast(account, queue);
          }
          return next;
        }
      }
      return null;
    }

    void started(Load load) {
      if (running.size() >= usualSlots(load.resident.account)) {
        width.tryOut(load);
      }
      running.add(load);
      runningOf.merge(load.resident.account, 1, Integer::sum);
    }

    void ended(Load load) {
      running.remove(load);
      runningOf.computeIfPresent(
          load.resident.account, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private final Width.Link link = new Width.Link();
  private final Lane smallNeeded = new Lane(32, link);
  private final Lane largeNeeded = new Lane(8, link);
  // A gather's output is staged too, and must not queue behind a wave of much larger ones.
  private final Lane tinyStaged = new Lane(8, link);
  private final Lane minorStaged = new Lane(8, link);
  private final Lane smallStaged = new Lane(12, link);
  private final Lane largeStaged = new Lane(2, link);

  /** From the disk, and only once there is room. */
  private final Lane pages = new Lane(1 << 20, link);

  /** In the order in which they get room. */
  final List<Lane> all =
      List.of(smallNeeded, largeNeeded, tinyStaged, minorStaged, smallStaged, largeStaged, pages);

  void add(Resident resident) {
    laneOf(resident)
        .queues
        .computeIfAbsent(resident.account, _ -> new TreeSet<>(OLDEST_FIRST))
        .add(resident);
  }

  /** Takes an object out of the lane of its present purpose, if it is there. */
  void remove(Resident resident) {
    laneOf(resident).awaitingRoom.remove(resident);
    var queues = laneOf(resident).queues;
    SequencedSet<Resident> queue = queues.get(resident.account);
    if (queue != null && queue.remove(resident) && queue.isEmpty()) {
      queues.remove(resident.account);
    }
  }

  private Lane laneOf(Resident resident) {
    if (resident.purpose == Purpose.PAGE) {
      return pages;
    }
    long length = resident.object.length();
    boolean small = length <= SMALL_BYTES;
    if (resident.purpose == Purpose.STAGED) {
      if (length <= MINOR_BYTES) {
        return length <= TINY_BYTES ? tinyStaged : minorStaged;
      }
      return small ? smallStaged : largeStaged;
    }
    return small ? smallNeeded : largeNeeded;
  }
}
