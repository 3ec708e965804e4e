package dev.tidemark.core.keeper;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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
 * it up.
 *
 * <p>While a lane's loads are slow, it is bounded by their bytes instead. If each request to the
 * store was slow, 64 shards otherwise took five rounds where one would do ({@code
 * ResidentLedgerTest}).
 */
final class Lanes {
  /** Up to this size a load is mostly the store's time to first byte, so many run at once. */
  static final long SMALL_BYTES = 8 << 20;

  /** A load that is still getting bytes after this long is slow. */
  static final long SLOW_MS = 1_000;

  static final long SLOW_LANE_BYTES = 256 << 20;

  /** Each has a thread. */
  static final int SLOW_LANE_LOADS = 128;

  private static final long MINOR_BYTES = 512 << 10;
  private static final long TINY_BYTES = 64 << 10;

  static final class Lane {
    private final int slots;
    private final SequencedMap<Account, SequencedSet<Resident>> queues = new LinkedHashMap<>();
    private final Map<Account, Integer> runningOf = new HashMap<>();
    private final Set<Load> running = new HashSet<>();
    private long runningBytes;
    private boolean slow;

    /** Those that did not fit when their turn came. A free looks only at the smallest. */
    private final NavigableSet<Resident> awaitingRoom =
        new TreeSet<>(
            Comparator.comparingLong((Resident resident) -> resident.object.charge())
                .thenComparingLong(resident -> resident.serial));

    private Lane(int slots) {
      this.slots = slots;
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
      return running.size() < (runningOf.containsKey(next.account) ? slots : 2 * slots)
          || (slow
              && running.size() < SLOW_LANE_LOADS
              && runningBytes + next.object.length() <= SLOW_LANE_BYTES);
    }

    void noteSpeed(long nowMs) {
      slow =
          running.stream()
              .anyMatch(load -> load.isArriving() && nowMs - load.startedAtMs >= SLOW_MS);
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
      running.add(load);
      runningBytes += load.object().length();
      runningOf.merge(load.resident.account, 1, Integer::sum);
    }

    void ended(Load load) {
      running.remove(load);
      runningBytes -= load.object().length();
      runningOf.computeIfPresent(
          load.resident.account, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private final Lane smallNeeded = new Lane(32);
  private final Lane largeNeeded = new Lane(8);
  // A gather's output is staged too, and must not queue behind a wave of much larger ones.
  private final Lane tinyStaged = new Lane(8);
  private final Lane minorStaged = new Lane(8);
  private final Lane smallStaged = new Lane(12);
  private final Lane largeStaged = new Lane(2);

  /** From the disk, and only once there is room. */
  private final Lane pages = new Lane(1 << 20);

  /** In the order in which they get room. */
  final List<Lane> all =
      List.of(smallNeeded, largeNeeded, tinyStaged, minorStaged, smallStaged, largeStaged, pages);

  void add(Resident resident) {
    laneOf(resident)
        .queues
        .computeIfAbsent(resident.account, _ -> new LinkedHashSet<>())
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
