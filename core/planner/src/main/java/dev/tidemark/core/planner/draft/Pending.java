package dev.tidemark.core.planner.draft;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.status.CollectionStatus;
import org.jspecify.annotations.Nullable;

/** A call that waits for a draft. */
final class Pending {
  final Call.Guarded<?> call;
  final Outcome<Object> outcome;
  long deadline;

  /** When a publish stops waiting for a gap in the writes, and holds them back. */
  long holdAt = Long.MAX_VALUE;

  boolean holds;

  /** The first status of the draft that it has made. */
  @Nullable CollectionStatus made;

  Pending(Call.Guarded<?> call, Outcome<Object> outcome, long deadline) {
    this.call = call;
    this.outcome = outcome;
    this.deadline = deadline;
  }

  String collection() {
    return ((Call.Steer) call.call()).collection();
  }
}
