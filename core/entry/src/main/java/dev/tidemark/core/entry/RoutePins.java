package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Served;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where one collection's searches are admitted: the entry's side of the version barrier. The public
 * methods are for the view keeper's thread.
 */
public final class RoutePins {
  /** Of the collection's shard requests. */
  final UsualLatency latency = new UsualLatency();

  private final PinnedCursors cursors;
  private final Runnable unpinned;

  /** The routes that it has left, some of which are still pinned. */
  private final List<Admission> left = new ArrayList<>();

  /** Searches that wait for a later route. Guarded by this gate's monitor. */
  private final Set<Search<?>> waiting = new LinkedHashSet<>();

  private volatile @Nullable Admission admitting;

  /** When it left the oldest route that is still pinned. */
  volatile long pinnedSinceMs = Long.MAX_VALUE;

  RoutePins(PinnedCursors cursors, Runnable unpinned) {
    this.cursors = cursors;
    this.unpinned = unpinned;
  }

  /** Admits searches at {@code route} from now on. */
  public void offer(CollectionSpec spec, Route route, Version version, Served served, long nowMs) {
    Admission old = admitting;
    if (old == null || old.route.id() != route.id()) {
      replace(new Admission(spec, route, version, served, old, unpinned), nowMs);
    }
  }

  /**
   * Admits searches at a longer tail from now on, if that is on the base that it admits them at.
   */
  public void lengthen(Served served) {
    Admission old = admitting;
    if (old != null
        && old.served.base() == served.base()
        && old.served.version() < served.version()) {
      admitAt(old.at(served)).forEach(Search::routeChanged);
    }
  }

  /** Returns the searches that waited. */
  private synchronized List<Search<?>> admitAt(@Nullable Admission fresh) {
    admitting = fresh;
    List<Search<?>> woken = List.copyOf(waiting);
    waiting.clear();
    return woken;
  }

  /** Admits no more searches. Those running keep their pins. */
  public void stop(long nowMs) {
    if (admitting != null) {
      replace(null, nowMs);
    }
  }

  public ReplicaReport.@Nullable Pin admitting() {
    Admission now = admitting;
    return now == null ? null : now.pin();
  }

  /** The version that its answers name, or 0. */
  public long served() {
    Admission now = admitting;
    return now == null ? 0 : now.served.version();
  }

  /** The older routes in use. One that is not listed can never be pinned again. */
  public List<ReplicaReport.Pin> pins() {
    left.removeIf(admission -> !admission.references.held());
    pinnedSinceMs = left.isEmpty() ? Long.MAX_VALUE : left.getFirst().replacedAtMs;
    return left.stream().map(Admission::pin).toList();
  }

  private void replace(@Nullable Admission fresh, long nowMs) {
    Admission old = admitting;
    List<Search<?>> woken = admitAt(fresh);
    if (fresh != null && (old == null || fresh.version.number() == old.version.number())) {
      cursors.move(fresh, nowMs);
    }
    if (old != null) {
      old.replacedAtMs = nowMs;
      left.add(old);
      old.references.release();
    }
    woken.forEach(Search::routeChanged);
  }

  @Nullable Admission peek() {
    return admitting;
  }

  /** Pins the present route, if there is one. */
  @Nullable Admission admit() {
    Admission now;
    do {
      now = admitting;
    } while (now != null && !now.references.tryAcquire());
    return now;
  }

  /** Has {@code search} told when {@code seen} is replaced. False if it already has been. */
  synchronized boolean await(Admission seen, Search<?> search) {
    if (admitting != seen) {
      return false;
    }
    waiting.add(search);
    return true;
  }

  synchronized void forget(Search<?> search) {
    waiting.remove(search);
  }
}
