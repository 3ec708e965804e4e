package dev.tidemark.core.write;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.model.WriteToken;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a node knew of one cell before a call can have arrived. A call that comes without a {@link
 * WriteToken} is given that. Any thread may use it.
 *
 * <p>No clock can be trusted to show that the node was paused while the call waited in its socket,
 * and a node that wakes may hear the news before it reads the call. So news comes into use only
 * once the node has run for long enough to read its sockets. A call can wait longer than that
 * behind pipelined requests, so if the news shows that the node has missed epochs, the connections
 * that it already had never get it. See FrozenNodeTest.
 */
public final class DelayedTokenSource {
  /** Ample for a process to read what its sockets hold. */
  public static final long DRAIN_MS = 10_000;

  /** The wait is made of steps, so that a second pause can use up only one of them. */
  private static final int STEPS = 4;

  /** A node is not ready until the first news is in use, so a young one waits less for it. */
  private static final int UPTIME_PER_FIRST_DRAIN = 10;

  private static final long MIN_DRAIN_MS = 100;

  /** News that is more epochs ahead of what is in use shows that the node was away. */
  private static final int MAX_USUAL_LEAD = 2;

  private static final int REVISIONS_KEPT = 1_024;

  /** The node's own clock, which only has to run while the node does. */
  public interface Clock {
    /** Since the node started. */
    long nowMs();

    void after(long delayMs, Runnable task);
  }

  private record InUse(WriteToken token, long sinceMs) {}

  private final Clock clock;
  private final Deque<InUse> newestFirst = new ArrayDeque<>();
  private WriteToken latest = WriteToken.NONE;

  /** When each revision was first heard of. To forget one only makes it seem later. */
  private final NavigableMap<Long, Long> heardAtMs = new TreeMap<>();

  /** Connections from before this have lived through an absence. */
  private long backAtMs = Long.MIN_VALUE;

  /** How much news of an absence has yet to come into use. */
  private int absences;

  public DelayedTokenSource(Clock clock) {
    this.clock = clock;
  }

  /** Takes in news, unless it is old. */
  public synchronized void heard(WriteToken news, long epochMs) {
    if (!news.isAfter(latest)) {
      return;
    }
    long drainMs = Math.min(DRAIN_MS, epochMs);
    if (latest.equals(WriteToken.NONE)) {
      drainMs = Math.min(drainMs, Math.max(MIN_DRAIN_MS, clock.nowMs() / UPTIME_PER_FIRST_DRAIN));
    }
    latest = news;
    heardOf(news.revision());
    long lead =
        newestFirst.isEmpty()
            ? clock.nowMs() / epochMs
            : news.epoch() - newestFirst.getFirst().token().epoch();
    boolean away = lead > MAX_USUAL_LEAD;
    absences += away ? 1 : 0;
    afterRunning(drainMs / STEPS, STEPS, () -> use(news, away));
  }

  /** Notes that the cell has reached a revision. */
  synchronized void heardOf(long revision) {
    if (heardAtMs.ceilingKey(revision) == null) {
      heardAtMs.put(revision, clock.nowMs());
    }
    if (heardAtMs.size() > REVISIONS_KEPT) {
      heardAtMs.pollFirstEntry();
    }
  }

  /** Whether the cell is known to have reached a revision before a call was read. */
  synchronized boolean cameAfter(Arrival call, long revision) {
    Map.Entry<Long, Long> news = heardAtMs.ceilingEntry(revision);
    return news != null && news.getValue() < call.readMs();
  }

  private void afterRunning(long stepMs, int steps, Runnable task) {
    clock.after(stepMs, steps == 1 ? task : () -> afterRunning(stepMs, steps - 1, task));
  }

  private synchronized void use(WriteToken news, boolean away) {
    if (away) {
      absences--;
      backAtMs = clock.nowMs();
    }
    if (newestFirst.isEmpty() || news.isAfter(newestFirst.getFirst().token())) {
      newestFirst.addFirst(new InUse(news, clock.nowMs()));
    }
    while (newestFirst.getLast().token().epoch() < news.epoch() - Catalog.OPEN_EPOCHS) {
      newestFirst.removeLast();
    }
  }

  /** The latest news, which is good for any call that has yet to be sent. */
  public synchronized WriteToken latest() {
    return latest;
  }

  /** Whether any news is in use. */
  public synchronized boolean isReady() {
    return !newestFirst.isEmpty();
  }

  /** The token of a call that came without one. */
  synchronized WriteToken stamp(Arrival call) {
    long atMs = call.readMs();
    if (absences > 0 || call.connectedMs() < backAtMs) {
      atMs = call.connectedMs();
      call.caller().closeAfterReply();
    }
    for (InUse each : newestFirst) {
      if (each.sinceMs() <= atMs) {
        return each.token();
      }
    }
    return WriteToken.FIRST;
  }
}
