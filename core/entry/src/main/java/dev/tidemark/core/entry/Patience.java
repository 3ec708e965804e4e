package dev.tidemark.core.entry;

/**
 * When a call to a peer is hedged, by asking another too. It is the one rule for shard requests,
 * forwarded searches and writes.
 *
 * <p>An answer that is not prompt counts as no answer. A peer that answers everything late would
 * otherwise never look silent, and would set every search's tail. See {@code
 * QueryRouterTest.aNodeThatAnswersLateIsAvoidedLikeADeadOne}.
 *
 * @param promptMs the longest that a prompt answer takes
 * @param busyMs how long to wait for a peer that answers other calls promptly. It is merely busy,
 *     and hedging early would only add to the load.
 */
public record Patience(long promptMs, long busyMs) {
  /** Whether to hedge a call to {@code peer}, which is avoided from now on if it is silent. */
  public boolean isOver(PeerHealth.Peer peer, long sentAtMs, long nowMs) {
    long waitedMs = nowMs - sentAtMs;
    if (waitedMs >= promptMs && peer.silentFor(promptMs, nowMs)) {
      peer.suspect(nowMs);
      return true;
    }
    return waitedMs >= Math.max(promptMs, busyMs);
  }

  /** Notes an answer of {@code peer}, which has {@code backlog} calls waiting. */
  public void answered(PeerHealth.Peer peer, int backlog, long sentAtMs, long nowMs) {
    if (nowMs - sentAtMs <= promptMs) {
      peer.heard(backlog, nowMs);
    }
  }
}
