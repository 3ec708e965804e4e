package dev.tidemark.core.write;

import dev.tidemark.model.DraftName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Brings to light the hang-ups that came before a call. Any thread may use it.
 *
 * <p>A caller hangs up on a slow write, and sends a newer one on another connection. Another event
 * loop may read that one first, when no fence is yet {@link OwedFences owed}, and the old write
 * would then undo it. So a call first waits until each loop that has an unanswered call of its
 * collection has polled its sockets. That costs a task for each such loop, however many calls it
 * has. See {@code HangUpTest}.
 */
public final class UnansweredCalls {
  /** How many calls each poller has, by collection. A draft's count as its collection's. */
  private final Map<String, Map<Arrival.Poller, Integer>> calls = new HashMap<>();

  /**
   * Counts a call until the result is run. Count it before asking whether its caller has hung up: a
   * hang-up is then seen either by that question or by the next call's poll.
   */
  public synchronized Runnable add(String collection, Arrival.Poller poller) {
    String owner = DraftName.owner(collection);
    calls.computeIfAbsent(owner, _ -> new LinkedHashMap<>()).merge(poller, 1, Integer::sum);
    return () -> remove(owner, poller);
  }

  private synchronized void remove(String owner, Arrival.Poller poller) {
    Map<Arrival.Poller, Integer> counts = Objects.requireNonNull(calls.get(owner));
    counts.computeIfPresent(poller, (_, count) -> count == 1 ? null : count - 1);
    if (counts.isEmpty()) {
      calls.remove(owner);
    }
  }

  /** Runs {@code task} once every hang-up so far on a call of this collection has been seen. */
  public void afterPolling(String collection, Runnable task) {
    List<Arrival.Poller> pollers = pollersOf(DraftName.owner(collection));
    if (pollers.isEmpty()) {
      task.run();
      return;
    }
    var left = new AtomicInteger(pollers.size());
    Runnable polled =
        () -> {
          if (left.decrementAndGet() == 0) {
            task.run();
          }
        };
    pollers.forEach(poller -> poller.afterPoll(polled));
  }

  private synchronized List<Arrival.Poller> pollersOf(String owner) {
    return List.copyOf(calls.getOrDefault(owner, Map.of()).keySet());
  }
}
