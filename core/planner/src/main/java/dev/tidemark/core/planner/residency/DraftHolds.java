package dev.tidemark.core.planner.residency;

import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Says which of the drafts that callers wait for may keep their room from wakes. That is a lease
 * which only the draft's load renews. While retries renewed it, a caller who could never be
 * answered starved every other sleeper ({@code HoldsTest}).
 */
final class DraftHolds {
  /** It outlasts one attempt to publish a draft that has loaded. */
  private static final long LEASE_MS = 12_000;

  private final PlannerState planner;
  private final Map<CollectionRuntime, Long> heldUntil = new HashMap<>();

  DraftHolds(PlannerState planner) {
    this.planner = planner;
  }

  /** Renews the lease of a draft that is loading, and says whether it has one. */
  boolean renew(CollectionRuntime draft) {
    ReplicaSet replicas = draft.replicas();
    if (replicas.isDropped()
        || replicas.isAsleep()
        || replicas.replicas().stream().anyMatch(it -> !it.troubles().isEmpty())
        || draft.unloaded().lastingShortages().findAny().isPresent()) {
      heldUntil.remove(draft);
    } else if (!replicas.isCoveredBy(replicas.inSync())
        && (replicas.isCoveredBy(replicas.active()) || draft.admission().awaitsRoom())) {
      heldUntil.put(draft, planner.now() + LEASE_MS);
    }
    return heldUntil.containsKey(draft);
  }

  void tick() {
    heldUntil.values().removeIf(until -> until <= planner.now());
  }
}
