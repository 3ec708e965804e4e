package dev.tidemark.feeder;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums up a track's timestamps, which need not rise, in a few stretches of offsets. Each fall
 * starts a stretch. With one summary of them all, one late record would have every later backlog
 * read again for each write ({@code CollectionFeedTest}).
 */
final class Timeline {
  private static final int MAX_STRETCHES = 8;

  /**
   * The records from an offset up to the next stretch.
   *
   * @param lateness the most by which one is older than one before it in this stretch
   */
  record Stretch(long from, long oldest, long newest, long lateness) {
    static final Stretch NONE = new Stretch(0, 0, 0, 0);
    static final Stretch UNKNOWN = new Stretch(0, 0, Long.MAX_VALUE, Long.MAX_VALUE);

    Stretch then(Stretch later) {
      return new Stretch(
          from,
          Math.min(oldest, later.oldest),
          Math.max(newest, later.newest),
          Math.max(Math.max(lateness, later.lateness), newest - later.oldest));
    }
  }

  /** Never empty, and the first is from offset 0. */
  private final List<Stretch> stretches;

  /** An earlier feeder's bookmark has no stretches, so its records may be in any order. */
  Timeline(@Nullable List<Stretch> stored) {
    stretches = new ArrayList<>(stored == null ? List.of(Stretch.UNKNOWN) : stored);
  }

  List<Stretch> stretches() {
    return stretches;
  }

  /** The offset at which the stretch of an index ends. */
  long endOf(int at) {
    return at + 1 < stretches.size() ? stretches.get(at + 1).from() : Long.MAX_VALUE;
  }

  void add(Entry entry, long savedBelow) {
    boolean falls = entry.timestamp() < stretches.getLast().newest();
    stretches.add(new Stretch(entry.offset(), entry.timestamp(), entry.timestamp(), 0));
    if (!falls) {
      join(stretches.size() - 2);
    } else if (stretches.size() > MAX_STRETCHES) {
      join(cheapestToJoin(savedBelow));
    }
  }

  /** Joining costs only reads, and those of saved records only after a rollback. */
  private int cheapestToJoin(long savedBelow) {
    return IntStream.range(0, stretches.size() - 1)
        .boxed()
        .min(
            Comparator.<Integer, Boolean>comparing(at -> endOf(at + 1) > savedBelow)
                .thenComparingLong(at -> withNext(at).lateness()))
        .orElseThrow();
  }

  private void join(int at) {
    stretches.set(at, withNext(at));
    stretches.remove(at + 1);
  }

  private Stretch withNext(int at) {
    return stretches.get(at).then(stretches.get(at + 1));
  }
}
