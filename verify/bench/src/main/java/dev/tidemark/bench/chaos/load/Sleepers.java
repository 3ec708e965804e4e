package dev.tidemark.bench.chaos.load;

import dev.tidemark.bench.run.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * On-demand collections that do not fit in memory together, so that waking one puts another to
 * sleep. They are written whether they sleep or not.
 */
final class Sleepers {
  private static final int COUNT = 8;
  private static final List<Integer> SHARDS = List.of(4, 1, 8, 2);

  /** Their size together, as a multiple of the memory that the other collections leave. */
  private static final double OVERBOOKING = 1.25;

  final List<Shelf> shelves = new ArrayList<>();
  private final List<Writer> writers = new ArrayList<>();
  private final SplittableRandom writersDice;
  private final SplittableRandom visitorsDice;
  private final long seed;

  /** There are none until {@link #add}. */
  Sleepers(long seed) {
    this.seed = seed;
    this.writersDice = new SplittableRandom(Long.reverse(seed));
    this.visitorsDice = writersDice.split();
  }

  void add(Front front, BooleanSupplier abandoned) {
    for (int i = 0; i < COUNT; i++) {
      var shelf = new Shelf("chaos-" + seed + "-sleeper-" + i, SHARDS.get(i % SHARDS.size()), 2);
      shelf.onDemand = true;
      shelves.add(shelf);
      writers.add(new Writer(front, shelf, 0, writersDice.split(), abandoned));
    }
  }

  /** Overfills a memory that has room for so many more rows, counting every copy. */
  void fill(double freeRows, int batchRows) {
    for (int i = 0; i < COUNT; i++) {
      int rows = (int) (OVERBOOKING * freeRows / COUNT / shelves.get(i).copies);
      int batches = Math.ceilDiv(rows, batchRows);
      for (int batch = 0; batch < batches; batch++) {
        writers.get(i).grow(rows / batches);
      }
    }
  }

  void write() {
    writers.get(writersDice.nextInt(COUNT)).saveUnread();
    Clock.sleep(Duration.ofMillis(writersDice.nextInt(200)));
  }

  /** Looks at the status first, so that the history shows whether the search had to wake it. */
  void visit(Watcher watcher, Reader reader) {
    Shelf shelf = shelves.get(visitorsDice.nextInt(COUNT));
    watcher.status(shelf);
    reader.visit(shelf, visitorsDice);
    Clock.sleep(Duration.ofMillis(visitorsDice.nextInt(500)));
  }

  /** A wake may outlast a search's timeout, so each is woken before its audit. */
  void audit(Watcher watcher, Reader reader, Duration patience) {
    for (Shelf shelf : shelves) {
      watcher.noteSleep(shelf);
      long deadline = Clock.after(patience);
      while (!reader.wake(shelf) && !Clock.isPast(deadline)) {
        Clock.sleep(Duration.ofMillis(250));
      }
      reader.audit(shelf);
    }
    shelves.forEach(watcher::noteSleep);
  }
}
