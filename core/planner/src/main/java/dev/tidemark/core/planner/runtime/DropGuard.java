package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.WriteToken;

/**
 * Keeps a drop that was held up from deleting a write that was acknowledged meanwhile.
 *
 * <p>A drop needs a token from after the last write. Under a stream of writes no token would be new
 * enough, so a refused drop has the writes wait while its caller, if there still is one, sends the
 * fresh token. The wait only lets that drop through: see {@code LateDropTest}.
 */
public final class DropGuard {
  private static final long HOLD_MS = 2_000;

  private final PlannerState planner;

  /** The catalog's revision at the last write. A new planner must assume one at its start. */
  private long writtenAt;

  private long heldUntil = Long.MIN_VALUE;

  DropGuard(PlannerState planner, CollectionState state) {
    this.planner = planner;
    this.writtenAt = state.counters().seal() == 0 ? -1 : planner.catalog().token().revision();
  }

  public void written() {
    writtenAt = planner.catalog().token().revision();
  }

  public boolean mayBeWrittenSince(WriteToken token) {
    return writtenAt >= token.revision();
  }

  public void holdWrites() {
    heldUntil = planner.now() + HOLD_MS;
  }

  public boolean holdsWrites() {
    return planner.now() < heldUntil;
  }
}
