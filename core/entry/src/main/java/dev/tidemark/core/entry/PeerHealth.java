package dev.tidemark.core.entry;

import dev.tidemark.model.ErrorCode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What this node has lately seen of the others. It only steers searches, so races are harmless. */
public final class PeerHealth {
  /** How often a node that stopped answering is given one search, to see whether it is back. */
  static final long PROBE_MS = 1_000;

  private static final long BACKLOG_KEPT_MS = 200;
  private static final int REFUSING = 1_000;
  private static final int UNRESPONSIVE = 1_000_000;

  /** One other node, or this one. */
  public static final class Peer {
    final String id;
    final AtomicInteger outstanding = new AtomicInteger();
    private volatile int backlog;
    private volatile long heardAtMs = Long.MIN_VALUE / 2;
    private volatile boolean suspect;
    private volatile long probeAtMs;

    private Peer(String id) {
      this.id = id;
    }

    /** Notes a prompt answer. */
    void heard(int itsBacklog, long nowMs) {
      backlog = itsBacklog;
      heardAtMs = nowMs;
      suspect = false;
    }

    /** Notes a refusal, or a failure to reach it. */
    public void failed(ErrorCode code, long nowMs) {
      switch (code) {
        case UNAVAILABLE, TIMEOUT -> suspect(nowMs);
        case OVERLOADED -> heard(REFUSING, nowMs);
        default -> heard(backlog, nowMs);
      }
    }

    void suspect(long nowMs) {
      probeAtMs = nowMs + PROBE_MS;
      suspect = true;
    }

    /** Notes that it is being asked something, which is its probe if one is due. */
    public void asked(long nowMs) {
      if (suspect) {
        probeAtMs = nowMs + PROBE_MS;
      }
    }

    boolean silentFor(long periodMs, long nowMs) {
      return nowMs - heardAtMs >= periodMs;
    }

    /** Whether it has stopped answering, and is not due for a probe. */
    public boolean avoided(long nowMs) {
      return suspect && nowMs < probeAtMs;
    }

    int backlog() {
      return backlog;
    }

    /** Roughly how many searches a new one would wait behind. */
    int cost(long nowMs) {
      if (avoided(nowMs)) {
        return UNRESPONSIVE + outstanding.get();
      }
      return outstanding.get() + (silentFor(BACKLOG_KEPT_MS, nowMs) ? 0 : backlog);
    }
  }

  private final Map<String, Peer> byId = new ConcurrentHashMap<>();

  public Peer get(String node) {
    Peer known = byId.get(node);
    return known != null ? known : byId.computeIfAbsent(node, Peer::new);
  }
}
