package dev.tidemark.core.planner.residency;

import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.DraftName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/**
 * When on-demand collections were searched, which says whom to put to sleep. A collection ranks by
 * its last use but one, as in LRU-2. A sweep uses each collection once, so those that it wakes rank
 * below all that are in regular use, and displace only each other ({@code SleepTest}).
 */
final class Uses {
  /** A collection that was used once ranks as if it had also been used this long before. */
  private static final long FORGOTTEN_MS = 600_000;

  /** Nodes report the searches that woke a collection within this long, which is no second use. */
  private static final long REPORTED_MS = 1_500;

  /** Nor are the reports of several copies that come this close together. */
  private static final long SAME_USE_MS = 500;

  /** A collection is in use for this long after any use. */
  private static final long RECENT_MS = 3_000;

  /** It also is while it has had two uses within this long. */
  private static final long REGULAR_MS = 30_000;

  /** So many sleepers are remembered. One that has slept for longer wakes as a newcomer. */
  private static final int MAX_ASLEEP = 65_536;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** One collection's last two uses, and the nodes that it last had. */
  static final class Use {
    private long last = NEVER;
    private long previous = NEVER;
    private long countsFrom;
    List<String> holders = List.of();

    long rank() {
      return Math.max(previous, last - FORGOTTEN_MS);
    }

    boolean isNewcomer() {
      return previous < last - FORGOTTEN_MS;
    }

    boolean isIdle(long now) {
      return now - last >= RECENT_MS && now - previous >= REGULAR_MS;
    }

    /** Whether it has had one use at most, as far back as uses count. */
    boolean isCold(long now) {
      return now - rank() >= FORGOTTEN_MS;
    }

    void note(long now) {
      previous = last;
      last = now;
      countsFrom = now + SAME_USE_MS;
    }

    /** The searches that woke it are running now. */
    void woke(long now) {
      countsFrom = now + REPORTED_MS;
    }
  }

  private final PlannerState planner;
  private final Map<String, Use> awake = new HashMap<>();
  private final SequencedMap<String, Use> asleep = new LinkedHashMap<>();

  Uses(PlannerState planner) {
    this.planner = planner;
  }

  /** Of a collection that is awake or about to be. If it was not known to be, that is a use. */
  Use of(String collection) {
    return awake.computeIfAbsent(
        collection,
        _ -> {
          Use use = Objects.requireNonNullElseGet(asleep.remove(collection), Use::new);
          use.note(planner.now());
          return use;
        });
  }

  /** A node has reported searches of these collections and drafts. */
  void searched(Set<String> names) {
    for (String name : awake.isEmpty() ? Set.<String>of() : names) {
      Use use = awake.get(DraftName.owner(name));
      if (use != null && planner.now() >= use.countsFrom) {
        use.note(planner.now());
      }
    }
  }

  void fellAsleep(String collection) {
    Use use = awake.remove(collection);
    if (use != null) {
      asleep.putLast(collection, use);
    }
    if (asleep.size() > MAX_ASLEEP) {
      asleep.pollFirstEntry();
    }
  }

  void forget(String collection) {
    awake.remove(collection);
    asleep.remove(collection);
  }
}
