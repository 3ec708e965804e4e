package dev.tidemark.engine.buffer;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * By shard, how many rows a buffer has gained and how many lines it has ignored, at any length. It
 * lists the lines that changed either, and goes on or back from the length that was last asked for.
 */
public final class Tally {
  /** What a line did. */
  enum Event {
    BORN,
    DIED,
    IGNORED
  }

  private static final Event[] EVENTS = Event.values();

  /** Each event is its write's number, and then its shard and kind. */
  private long[] events = {};

  private int size;

  /** The sums are those of the events before this one. */
  private int summed;

  private final Map<Integer, Long> gained = new HashMap<>(0);
  private final Map<Integer, Long> ignored = new HashMap<>(0);

  synchronized void add(long change, int shard, Event event) {
    if (2 * size == events.length) {
      events = Arrays.copyOf(events, 2 * (size + size / 2 + 1));
    }
    events[2 * size] = change;
    events[2 * size++ + 1] = (long) shard * EVENTS.length + event.ordinal();
  }

  /** It leaves out the shards that have neither gained nor lost. */
  public synchronized Map<Integer, Long> gainedAt(long length) {
    sumThrough(length);
    return Map.copyOf(gained);
  }

  /** It leaves out the shards that have none. */
  public synchronized Map<Integer, Long> ignoredAt(long length) {
    sumThrough(length);
    return Map.copyOf(ignored);
  }

  private void sumThrough(long length) {
    while (summed < size && events[2 * summed] <= length) {
      count(summed++, 1);
    }
    while (summed > 0 && events[2 * summed - 2] > length) {
      count(--summed, -1);
    }
  }

  private void count(int index, long sign) {
    int shard = (int) (events[2 * index + 1] / EVENTS.length);
    Event event = EVENTS[(int) (events[2 * index + 1] % EVENTS.length)];
    (event == Event.IGNORED ? ignored : gained)
        .merge(shard, event == Event.DIED ? -sign : sign, (a, b) -> a + b == 0 ? null : a + b);
  }
}
