package dev.tidemark.coordinator;

import dev.tidemark.core.planner.feed.Floors;
import dev.tidemark.core.protocol.Call;

/**
 * The {@link Floors} of this member's last planner. They hold only in its Raft term, since another
 * member may have led since and offered more.
 */
final class LeaderFloors {
  private record OfTerm(long raftTerm, Floors floors) {}

  private volatile OfTerm last = new OfTerm(0, new Floors());

  void set(long raftTerm, Floors floors) {
    last = new OfTerm(raftTerm, floors);
  }

  /** A majority must have followed this member in {@code raftTerm} after the call arrived. */
  Call.Confirmed applyTo(long raftTerm, Call.Confirm call, Call.Confirmed ofCatalog) {
    OfTerm known = last;
    return known.raftTerm() == raftTerm ? known.floors().applyTo(call, ofCatalog) : ofCatalog;
  }
}
