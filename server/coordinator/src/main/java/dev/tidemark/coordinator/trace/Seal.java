package dev.tidemark.coordinator.trace;

import dev.tidemark.wire.TraceNotes;
import org.jspecify.annotations.Nullable;

/** A saved seal or tail entry whose trace is not complete. */
final class Seal {
  /**
   * An entry has come to serve it, or has stopped being an entry.
   *
   * @param network the part of the time since the offer that the entry did not hold it for
   */
  record Admission(String node, long offeredAt, long network, long at) {}

  /** The first node that was told to load it ahead of its version. */
  record Staging(String node, long at) {}

  final long change;
  final boolean inTail;
  final long arrivedAt;
  final long answeredAt;

  /** The batch that saved it, or null if an earlier planner did. */
  final @Nullable Append saved;

  @Nullable Staging staging;

  /** The node that its oldest write came to, and what that has said. */
  String receiver = "";

  TraceNotes.@Nullable Relayed relayed;

  /** The latest so far. */
  @Nullable Admission admission;

  Seal(long change, boolean inTail, long arrivedAt, long answeredAt, @Nullable Append saved) {
    this.inTail = inTail;
    this.change = change;
    this.arrivedAt = arrivedAt;
    this.answeredAt = answeredAt;
    this.saved = saved;
  }

  void admitted(Admission by) {
    if (admission == null || by.at() > admission.at()) {
      admission = by;
    }
  }
}
