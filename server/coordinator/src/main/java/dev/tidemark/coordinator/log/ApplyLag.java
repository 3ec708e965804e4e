package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.group.GroupRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Whether a member keeps up: it must have applied what the leader had {@link #ALLOWED_MS} ago.
 *
 * <p>A follower with a hung or full disk answers heartbeats and confirms nothing. If it passed for
 * sound, an operator would restart another member, and writes would stop ({@code KeepingUpTest}).
 * The leader's index comes with its polls, so it does not matter why entries fail to arrive.
 */
final class ApplyLag {
  /** As long as the leader waits for a follower to confirm. */
  static final long ALLOWED_MS = Transport.WRITE_TIMEOUT_MS;

  private record Heard(long index, long atMs) {}

  private final LongSupplier applied;
  private final LongSupplier clockMs;

  /** What is not due yet, oldest first. */
  private final Deque<Heard> recent = new ArrayDeque<>();

  /** The latest and not the highest, since a group that was forced may have lost its log's end. */
  private long due = GroupRequest.Poll.NOT_LEADING;

  ApplyLag(LongSupplier applied, LongSupplier clockMs) {
    this.applied = applied;
    this.clockMs = clockMs;
  }

  /** Takes a {@link GroupRequest.Poll#applied}. */
  synchronized void heard(long index) {
    fallDue();
    if (index != GroupRequest.Poll.NOT_LEADING) {
      recent.add(new Heard(index, clockMs.getAsLong()));
    }
  }

  synchronized boolean isBehind() {
    fallDue();
    return applied.getAsLong() < due;
  }

  private void fallDue() {
    while (!recent.isEmpty() && clockMs.getAsLong() - recent.getFirst().atMs() >= ALLOWED_MS) {
      due = recent.removeFirst().index();
    }
  }
}
