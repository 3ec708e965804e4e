package dev.tidemark.engine.buffer;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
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

  private static final List<Event> EVENTS = List.of(Event.values());

  /** Each event is its write's number, and then its shard and kind. */
  private long[] events = {};

  private int size;

  /** The sums are those of the events before this one. */
  private int summed;

  private final int[] gained;
  private final int[] ignored;

  Tally(int shards) {
    gained = new int[shards];
    ignored = new int[shards];
  }

  synchronized void add(long change, int shard, Event event) {
    if (2 * size == events.length) {
      events = Arrays.copyOf(events, 2 * (size + size / 2 + 1));
    }
    events[2 * size] = change;
    events[2 * size++ + 1] = (long) shard * EVENTS.size() + EVENTS.indexOf(event);
  }

  /** A loss is negative. */
  public synchronized int[] gainedAt(long length) {
    sumThrough(length);
    return gained.clone();
  }

  /** It leaves out the shards that have none. */
  public synchronized Map<Integer, Long> ignoredAt(long length) {
    sumThrough(length);
    var some = new HashMap<Integer, Long>();
    for (int shard = 0; shard < ignored.length; shard++) {
      if (ignored[shard] > 0) {
        some.put(shard, (long) ignored[shard]);
      }
    }
    return some;
  }

  private void sumThrough(long length) {
    while (summed < size && events[2 * summed] <= length) {
      count(summed++, 1);
    }
    while (summed > 0 && events[2 * summed - 2] > length) {
      count(--summed, -1);
    }
  }

  private void count(int index, int sign) {
    int shard = (int) (events[2 * index + 1] / EVENTS.size());
    Event event = EVENTS.get((int) (events[2 * index + 1] % EVENTS.size()));
    (event == Event.IGNORED ? ignored : gained)[shard] += event == Event.DIED ? -sign : sign;
  }
}
