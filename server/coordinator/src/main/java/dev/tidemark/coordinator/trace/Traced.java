package dev.tidemark.coordinator.trace;

import dev.tidemark.model.status.ChangeTrace;

/** A trace, and when its last stage ended. */
record Traced(ChangeTrace trace, long endedAt) {
  ChangeTrace seenAt(long now) {
    return new ChangeTrace(
        trace.collection(),
        trace.change(),
        trace.served(),
        trace.totalMs(),
        Math.round((now - endedAt) / 1e3 + trace.totalMs()),
        trace.bytes(),
        trace.stages());
  }
}
