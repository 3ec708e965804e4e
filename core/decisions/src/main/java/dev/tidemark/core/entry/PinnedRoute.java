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
 * A route that pinned cursors read, with a {@link Lease} on each of its copies. It holds the
 * barrier only until every node has taken its lease, and at most for as long as a search may.
 */
final class PinnedRoute {
  static final long RENEW_MS = Lease.LASTS_MS / 6;

  /** How soon a lease is sent again to a node that has not taken the first. */
  static final long RETRY_MS = 1_000;

  /** What its pages are admitted at. */
  final Admission at;

  /** Guarded by its {@link PinnedCursors}. */
  int cursors;

  /**
   * The last change of the directory after which its collection was known to exist. Guarded too.
   */
  long confirmedAfter = -1;

  private final QueryRouter.Io io;
  private final Lease.Id id;
  private final Map<String, List<SliceId>> viewsByNode = new TreeMap<>();
  private final Set<String> awaited;
  private final long openedAtMs;
  private long sentAtMs;
  private @Nullable Admission barrier;

  /** The caller holds a reference to {@code admission}. */
  PinnedRoute(Admission admission, Lease.Id id, QueryRouter.Io io, long nowMs) {
    this.at = admission.under(id);
    this.id = id;
    this.io = io;
    this.openedAtMs = nowMs;
    for (Copy copy : at.route.copies()) {
      viewsByNode
          .computeIfAbsent(copy.node(), _ -> new ArrayList<>())
          .add(SliceId.of(at.version, copy.shards()));
    }
    awaited = new HashSet<>(viewsByNode.keySet());
    admission.references.acquire();
    barrier = admission;
  }

  synchronized void sendLeases(long nowMs) {
    sentAtMs = nowMs;
    viewsByNode.forEach(
        (node, views) ->
            io.lease(
                node, new Lease(id, at.spec.name(), views, at.served.length()), () -> taken(node)));
  }

  private synchronized void taken(String node) {
    if (awaited.remove(node) && awaited.isEmpty()) {
      leaveBarrier();
    }
  }

  synchronized void advance(long nowMs) {
    if (nowMs - openedAtMs >= Timing.MAX_DEADLINE_MS) {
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
