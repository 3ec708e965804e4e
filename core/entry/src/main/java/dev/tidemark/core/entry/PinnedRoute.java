package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A version that pinned cursors read, with one {@link Lease} on every copy that a route of it has
 * had. It holds the barrier only until the latest route's nodes have taken their leases, and at
 * most for as long as a search may.
 */
final class PinnedRoute {
  static final long RENEW_MS = Lease.LASTS_MS / 6;

  /** How soon a lease is sent again to a node that has not taken the first. */
  static final long RETRY_MS = 1_000;

  /** What its pages are admitted at. */
  volatile Admission at;

  /** Guarded by its {@link PinnedCursors}. */
  int cursors;

  /**
   * The last change of the directory after which its collection was known to exist. Guarded too.
   */
  long confirmedAfter = -1;

  private final QueryRouter.Io io;
  private final Lease.Id id;
  private Map<String, List<SliceId>> viewsByNode = Map.of();
  private Set<String> awaited = Set.of();
  private long followedAtMs;
  private long sentAtMs;
  private @Nullable Admission barrier;

  /** It has no leases until it is told to {@link #follow}. */
  PinnedRoute(Admission admission, Lease.Id id, QueryRouter.Io io) {
    this.at = admission.under(id);
    this.id = id;
    this.io = io;
  }

  /**
   * Adds the copies of a route to which the caller holds a reference. Those that it lacks keep
   * their leases: a node that is only paused could not get the version back once it had let go of
   * it ({@code QueryRouterTest}).
   */
  synchronized void follow(Admission admission, long nowMs) {
    at = at.following(admission.route);
    viewsByNode = new TreeMap<>();
    for (Copy copy : at.copies) {
      viewsByNode
          .computeIfAbsent(copy.node(), _ -> new ArrayList<>())
          .add(SliceId.of(at.version, copy.shards()));
    }

    admission.references.acquire();
    leaveBarrier();
    barrier = admission;
    followedAtMs = nowMs;
    awaited = new HashSet<>(admission.route.copies().stream().map(Copy::node).toList());
    sendLeases(nowMs);
  }

  private synchronized void sendLeases(long nowMs) {
    sentAtMs = nowMs;
    long route = at.route.id();
    viewsByNode.forEach(
        (node, views) ->
            io.lease(
                node,
                new Lease(id, at.spec.name(), views, at.served.length()),
                () -> taken(node, route)));
  }

  private synchronized void taken(String node, long route) {
    if (route == at.route.id() && awaited.remove(node) && awaited.isEmpty()) {
      leaveBarrier();
    }
  }

  synchronized void advance(long nowMs) {
    if (nowMs - followedAtMs >= Timing.MAX_DEADLINE_MS) {
      leaveBarrier();
    }
    if (nowMs - sentAtMs >= (barrier == null ? RENEW_MS : RETRY_MS)) {
      sendLeases(nowMs);
    }
  }

  synchronized void close() {
    leaveBarrier();
    var ended = new Lease(id, at.spec.name(), List.of(), 0);
    viewsByNode.keySet().forEach(node -> io.lease(node, ended, () -> {}));
  }

  private void leaveBarrier() {
    if (barrier != null) {
      barrier.references.release();
      barrier = null;
    }
  }
}
