package dev.tidemark.node.search;

import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The searches that one event loop has read and not yet started. It is confined to that loop.
 *
 * <p>A loop that started each search as it read it would leave the excess in its sockets, where a
 * flood and its neighbours wait alike and nothing can be refused. So it reads first, and starts
 * searches for a short turn between reads. The collection that has used the least time goes next,
 * unless the cores have enough of its searches already. A flood therefore waits here, unparsed.
 *
 * <p>Searches with {@code min_change} take turns with their collection's others. A flood would
 * otherwise keep every writer from seeing its rows, long after they are in service. See {@code
 * TurnsTest.aWriterReadsItsRowsThroughAFlood}.
 *
 * <p>A search is refused on arrival if its collection's queue is full, and for no other reason. The
 * queue is measured in CPU time and not by how long it has waited, so a node that is paused or
 * starved is slow but refuses no sooner.
 */
final class Turns {
  static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /**
   * The work that may wait, in {@link Shares}. One collection alone gets half a second of the two
   * cores behind a loop.
   */
  static final long FULL_MICROS = 2_000_000;

  /** What the lightest search counts for, and one that runs elsewhere. */
  static final long LEAST_MICROS = 500;

  /** So many always fit, since a cold JVM's first searches say little about the next. */
  static final int SHORTEST_FULL = 32;

  static final int MAX_WAITING = 16_384;

  /** What runs the searches once they are started. */
  interface Cores {
    boolean haveRoomFor(String collection);

    /**
     * Is told of every search, also of one that is then refused. It returns the CPU time that the
     * collection's searches take here, or 0 if they run elsewhere.
     */
    long arrived(String collection);

    void started(String collection, long waitedMs);
  }

  /** What to do next after a turn. */
  enum Next {
    IDLE,
    ANOTHER_TURN,
    /** What is left cannot go yet. */
    REST
  }

  private record Queued(Waiter waiter, long sinceNanos) {}

  private final LongSupplier clock;
  private final Cores cores;
  private final Refusals refusals;
  private final FairQueue<Queued> queue = new FairQueue<>();

  Turns(LongSupplier clock, Cores cores) {
    this.clock = clock;
    this.cores = cores;
    this.refusals = new Refusals(clock.getAsLong());
  }

  void add(String collection, Waiter waiter) {
    long micros = Math.max(LEAST_MICROS, cores.arrived(collection));
    if (isFull(collection, micros)) {
      refusals.add(
          waiter,
          new TidemarkException(
              ErrorCode.OVERLOADED, "too many searches of " + collection + " wait on this node"));
      return;
    }
    var queued = new Queued(waiter, clock.getAsLong());
    if (queue.size(collection) > 0 && waiter.followsWrite()) {
      queue.addBeside(collection, queued, micros);
    } else {
      queue.addLast(collection, queued, micros);
    }
  }

  int waiting(String collection) {
    return queue.size(collection);
  }

  private boolean isFull(String collection, long micros) {
    int own = queue.size(collection);
    return !Shares.allows(own + 1L, queue.size() + 1L, MAX_WAITING)
        || (own >= SHORTEST_FULL
            && !Shares.allows(queue.cost(collection) + micros, queue.cost() + micros, FULL_MICROS));
  }

  /** Starts searches for about {@link #TURN_NANOS}, and sends the refusals that are due. */
  Next take() {
    long nowNanos = clock.getAsLong();
    long endNanos = nowNanos + TURN_NANOS;
    FairQueue.Tenant<Queued> tenant = next();
    for (; tenant != null && nowNanos < endNanos; tenant = next()) {
      long startNanos = nowNanos;
      Queued next = queue.start(tenant);
      long waitedMs = TimeUnit.NANOSECONDS.toMillis(startNanos - next.sinceNanos());
      cores.started(tenant.collection, waitedMs);
      next.waiter().start(waitedMs);
      nowNanos = clock.getAsLong();
      queue.finished(tenant, nowNanos - startNanos);
    }
    refusals.sendDue(nowNanos);
    if (tenant != null) {
      return Next.ANOTHER_TURN;
    }
    return queue.size() == 0 && refusals.isEmpty() ? Next.IDLE : Next.REST;
  }

  private FairQueue.@Nullable Tenant<Queued> next() {
    return queue.leastServed(tenant -> cores.haveRoomFor(tenant.collection));
  }
}
