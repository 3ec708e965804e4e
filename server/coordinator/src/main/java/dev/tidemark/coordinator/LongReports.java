package dev.tidemark.coordinator;

import dev.tidemark.core.protocol.Timing;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the {@link Inbox}'s other events pass its long reports. After a take-over every node reports
 * all that it holds, and thousands of copies take a turn of half a second. A write that needed its
 * collection's definition would otherwise wait for all those turns ({@code InboxTest}).
 *
 * <p>Each peer's events keep their order. Only the planner's thread uses it, but for {@link #size}.
 */
final class LongReports {
  /** A burst takes no more once its messages have so many places beyond their first. */
  private static final int PLACES_PER_BURST = 8;

  /**
   * The rest then wait for this fraction of the time that it took. A write takes several turns, and
   * would otherwise wait for a long report in each.
   */
  private static final int REST_PART = 4;

  /** Ticks count towards the silence of the nodes whose reports wait. */
  private static final long MAX_REST_MS = Timing.TICK_MS / 2;

  private final LongSupplier clockMs;
  private final Queue<Inbox.Event> waiting = new LinkedBlockingQueue<>();
  private final Set<String> waitingPeers = new HashSet<>();

  /** What the latest burst has taken, and when it last took any. */
  private int places;

  private long takenAt;
  private long restUntil = Long.MIN_VALUE;

  LongReports(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Begins a burst with the events that need wait no longer. */
  void begin(List<Inbox.Event> burst) {
    if (places >= PLACES_PER_BURST) {
      long now = clockMs.getAsLong();
      restUntil = now + Math.min((now - takenAt) / REST_PART, MAX_REST_MS);
    }
    places = 0;
    waitingPeers.clear();
    for (int left = waiting.size(); left > 0; left--) {
      addOrKeep(waiting.remove(), burst);
    }
  }

  /** Adds an event to the burst, or keeps it for a later one. */
  void addOrKeep(Inbox.Event event, List<Inbox.Event> burst) {
    String peer = peerOf(event);
    if (peer != null && (waitingPeers.contains(peer) || !tryTakePlaces(event))) {
      waiting.add(event);
      waitingPeers.add(peer);
    } else {
      burst.add(event);
    }
  }

  private boolean tryTakePlaces(Inbox.Event event) {
    int more = event instanceof Inbox.Received it ? Inbox.placesOf(it.message()) - 1 : 0;
    if (more == 0) {
      return true;
    }
    long now = clockMs.getAsLong();
    if (places >= PLACES_PER_BURST || now < restUntil) {
      return false;
    }
    places += more;
    takenAt = now;
    return true;
  }

  private static @Nullable String peerOf(Inbox.Event event) {
    return switch (event) {
      case Inbox.Received received -> received.peer();
      case Inbox.Linked linked -> linked.peer();
      case Inbox.Request<?> _, Inbox.Wake _ -> null;
    };
  }

  /** How soon another burst is due even if no event comes. */
  long dueInMs() {
    if (waiting.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long now = clockMs.getAsLong();
    return Math.max(restUntil, now) - now;
  }

  int size() {
    return waiting.size();
  }
}
