package dev.tidemark.coordinator.trace;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * A batch on its way to the log. Times are those of {@link TraceNotes#nowMicros}.
 *
 * @param fullSince since when the log had no room for another batch, or else {@code at}
 */
record Append(long fullSince, long at, CompletableFuture<Long> commit) {
  /** When it committed, or {@code otherwise} if it has not. */
  long committedAt(long otherwise) {
    return commit.state() == Future.State.SUCCESS ? commit.resultNow() : otherwise;
  }
}
