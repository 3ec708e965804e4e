package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.FromPeer;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Works out a report's heat: how much of this node each collection's searches ask for, whether or
 * not they get it.
 *
 * <p>The CPU time that searches obtain says little of that. It falls when a neighbour, the host or
 * other work takes the cores, which is just when more copies are needed. So a search that waits or
 * is refused counts too. And while searches wait for their turn the node has no core to spare,
 * however few it then gets, so all is scaled up until that time counts as full.
 */
public final class HeatMeter {
  /** A search that waited this long for its turn has met a node with no core to spare. */
  static final long LATE_MS = 20;

  /**
   * A node is taken to get at least one in so many of its cores. One late search would otherwise
   * make an idle node hot.
   */
  static final int LEAST_SHARE = 16;

  private static final long PERIOD_MS = 1_000;

  /** One collection's part, in microseconds of CPU. Any thread may add to it. */
  public final class Demand {
    private final Sums own = new Sums();
    private final AtomicLong usual = new AtomicLong();

    private Demand() {}

    /** What its searches have lately taken here, on average. */
    public long usualMicros() {
      return usual.get();
    }

    /** A search has come. It counts at the usual price until it starts, or for good if refused. */
    public void arrived() {
      addUnserved(usualMicros());
    }

    /** The turn of a search that has {@link #arrived} has come. */
    public void started(long waitedMs) {
      long micros = usualMicros();
      addUnserved(-micros);
      if (waitedMs >= LATE_MS) {
        late.add(micros);
      }
    }

    void served(long micros) {
      own.served.add(micros);
      all.served.add(micros);
      usual.updateAndGet(mean -> mean + (micros - mean) / 16);
    }

    void applied(long micros) {
      own.applied.add(micros);
      all.applied.add(micros);
    }

    private void addUnserved(long micros) {
      own.unserved.add(micros);
      all.unserved.add(micros);
    }
  }

  /** What has been counted in this period. */
  private static final class Sums {
    final LongAdder served = new LongAdder();
    final LongAdder unserved = new LongAdder();
    final LongAdder applied = new LongAdder();

    /**
     * Every copy applies every write, so more copies do not help a feed. It counts only up to what
     * the searches beside it ask for, and not at all without any.
     */
    long demand() {
      long searches = served.sum() + Math.max(0, unserved.sum());
      return searches + Math.min(searches, applied.sum());
    }

    void reset() {
      served.reset();
      unserved.reset();
      applied.reset();
    }
  }

  private final int cores;

  /** Adding up thousands of collections for each report took a fifth of a node. */
  private final Sums all = new Sums();

  private final LongAdder late = new LongAdder();
  private long takenAtMs;

  HeatMeter(int cores, long nowMs) {
    this.cores = cores;
    this.takenAtMs = nowMs;
  }

  Demand open() {
    return new Demand();
  }

  @Nullable Map<String, Long> takeIfDue(
      Collection<? extends LocalCollection<?>> collections, long nowMs) {
    long elapsedMs = nowMs - takenAtMs;
    if (elapsedMs < PERIOD_MS / 4) {
      return null;
    }
    double scale = scale(elapsedMs);
    // Once there is enough to make the whole period hot, its end is not waited for.
    double hotMicros = FromPeer.Report.HOT_SHARE * cores * PERIOD_MS * 1_000;
    if (elapsedMs < PERIOD_MS && scale * all.demand() <= hotMicros) {
      return null;
    }
    all.reset();
    late.reset();
    var heat = new TreeMap<String, Long>();
    for (LocalCollection<?> local : collections) {
      long perSecond = (long) (scale * local.demand.own.demand() * 1_000 / elapsedMs);
      local.demand.own.reset();
      if (perSecond > 0) {
        heat.put(local.name, perSecond);
      }
    }
    takenAtMs = nowMs;
    return heat;
  }

  /**
   * The cores that the node was told it has, over those that it really gets. The share of the work
   * that was late is the share of the time for which it had none to spare.
   */
  private double scale(long elapsedMs) {
    double served = Math.max(1, all.served.sum());
    double used = (served + all.applied.sum()) / (1e3 * elapsedMs * cores);
    return Math.clamp(Math.min(1, late.sum() / served) / used, 1, LEAST_SHARE);
  }
}
