package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.core.protocol.Timing;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One node as the entry of its collections. Any thread may start a search. */
public final class QueryRouter {
  /** How often {@link #advance} should be called while searches run, for hedges to be prompt. */
  public static final long TICK_MS = 20;

  /** The most searches at once, and the most of those that wait. See {@link Shares}. */
  static final int MAX_SEARCHES = 8_192;

  static final int MAX_WAITING = 6_144;

  /** What an entry needs from its process. Any thread may call it. */
  public interface Io {
    /** Calls the leading coordinator. A call that fails is simply not answered. */
    void confirm(Call.Confirm call, Consumer<Call.Confirmed> reply);

    /** Gives a node a lease, this one too. A call that fails is simply not answered. */
    void lease(String node, Lease lease, Runnable taken);

    /** How many searches one of this collection would wait behind, for a core on this node. */
    int backlog(String collection);
  }

  final String self;
  final Io io;
  final PinnedCursors cursors;
  final Confirmations confirmations;
  final Shares runningRoom = new Shares(MAX_SEARCHES);
  final Shares waitingRoom = new Shares(MAX_WAITING);
  private final PeerHealth peers = new PeerHealth();
  private final Map<String, RoutePins> gates = new ConcurrentHashMap<>();
  private final Set<Search<?>> running = Collections.synchronizedSet(new LinkedHashSet<>());
  private final AtomicInteger started = new AtomicInteger();
  private final AtomicLong latestMs;

  public QueryRouter(String self, long incarnation, Io io, long nowMs) {
    this.self = self;
    this.io = io;
    this.cursors = new PinnedCursors(self, incarnation, io);
    this.confirmations = new Confirmations(io);
    this.latestMs = new AtomicLong(nowMs);
  }

  /**
   * Starts a search, which ends by {@code timeoutMs}, and within {@link Timing#MAX_DEADLINE_MS} of
   * pinning a route.
   */
  public <P> void search(
      String collection, Read read, long timeoutMs, Caller<P> caller, long nowMs) {
    latestMs.accumulateAndGet(nowMs, Math::max);
    RoutePins gate = gates.get(collection);
    if (read instanceof Read.NextPage && gate == null) {
      gate = new RoutePins(cursors, () -> {}); // A cursor outlasts this node's copies.
    }
    if (gate == null || (read instanceof Read.Current && gate.peek() == null)) {
      caller.forward();
    } else {
      long deadlineMs = nowMs + timeoutMs;
      new Search<>(this, gate, started.incrementAndGet(), collection, read, deadlineMs, caller)
          .start();
    }
  }

  /** Says that a pinned cursor has given its last page. */
  public void finishCursor(long cursor) {
    cursors.finish(cursor, nowMs());
  }

  /** Says that some collection may have been dropped, whose pinned cursors must then end. */
  public void directoryChanged() {
    cursors.directoryChanged(nowMs());
  }

  /** Hedges, times out and expires whatever is due. */
  public void advance(long nowMs) {
    latestMs.accumulateAndGet(nowMs, Math::max);
    for (Search<?> search : running.toArray(new Search<?>[0])) {
      search.advance(nowMs);
    }
    confirmations.advance(nowMs);
    cursors.advance(nowMs);
  }

  /**
   * Makes a collection's gate, which admits nothing until it is offered a route.
   *
   * @param unpinned called on any thread when an older route's last pin is gone
   */
  public RoutePins addGate(String collection, Runnable unpinned) {
    var gate = new RoutePins(cursors, unpinned);
    gates.put(collection, gate);
    return gate;
  }

  public void removeGate(String collection) {
    gates.remove(collection);
  }

  public PeerHealth peers() {
    return peers;
  }

  /** How long ago the oldest route that is still pinned was replaced, or 0. */
  public long oldestPinMs() {
    long now = nowMs();
    return now
        - gates.values().stream().mapToLong(gate -> gate.pinnedSinceMs).reduce(now, Math::min);
  }

  public int runningSearches() {
    return running.size();
  }

  public int openCursors() {
    return cursors.size();
  }

  long nowMs() {
    return latestMs.get();
  }

  void watch(Search<?> search) {
    running.add(search);
  }

  void ended(Search<?> search) {
    running.remove(search);
  }
}
