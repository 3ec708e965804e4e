package dev.tidemark.core.write;

import dev.tidemark.model.DraftName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Brings to light the hang-ups that came before a call. Any thread may use it.
 *
 * <p>A caller hangs up on a slow write, and sends a newer one on another connection. Another event
 * loop may read that one first, when no fence is yet {@link OwedFences owed}, and the old write
 * would then undo it. So a call first waits until each loop that has an unanswered call of its
 * collection has polled its sockets. That costs a task for each such loop, however many calls it
 * has. A loop is left asleep if the system says that its few callers are all still connected. See
 * {@code HangUpTest}.
 */
public final class UnansweredCalls {
  /** Asking about so many connections costs less than waking their loop. */
  private static final int MOST_ASKED = 8;

  /**
   * Each poller's callers, with how many calls each has, by collection. A draft's count as its
   * collection's.
   */
  private final Map<String, Map<Arrival.Poller, Map<Arrival.Caller, Integer>>> calls =
      new HashMap<>();

  /** {@code callers} is empty if there are too many to ask. */
  private record Watched(Arrival.Poller poller, List<Arrival.Caller> callers) {
    boolean mayHaveHangUp() {
      return callers.isEmpty() || !callers.stream().allMatch(Arrival.Caller::isSurelyConnected);
    }
  }

  /**
   * Counts a call until the result is run. Count it before asking whether its caller has hung up: a
   * hang-up is then seen either by that question or by the next call's poll.
   */
  public synchronized Runnable add(String collection, Arrival.Caller caller) {
    String owner = DraftName.owner(collection);
    Arrival.Poller poller = caller.poller();
    calls
        .computeIfAbsent(owner, _ -> new LinkedHashMap<>())
        .computeIfAbsent(poller, _ -> new LinkedHashMap<>())
        .merge(caller, 1, Integer::sum);
    return () -> remove(owner, poller, caller);
  }

  private synchronized void remove(String owner, Arrival.Poller poller, Arrival.Caller caller) {
    var byPoller = Objects.requireNonNull(calls.get(owner));
    Map<Arrival.Caller, Integer> counts = Objects.requireNonNull(byPoller.get(poller));
    counts.computeIfPresent(caller, (_, count) -> count == 1 ? null : count - 1);
    if (counts.isEmpty()) {
      byPoller.remove(poller);
    }
    if (byPoller.isEmpty()) {
      calls.remove(owner);
    }
  }

  /** Runs {@code task} once every hang-up so far on a call of this collection has been seen. */
  public void afterPolling(String collection, Runnable task) {
    List<Arrival.Poller> pollers = pollersToWake(DraftName.owner(collection));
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

  private List<Arrival.Poller> pollersToWake(String owner) {
    var pollers = new ArrayList<Arrival.Poller>();
    for (Watched each : watched(owner)) {
      if (each.mayHaveHangUp()) {
        pollers.add(each.poller());
      }
    }
    return pollers;
  }

  private synchronized List<Watched> watched(String owner) {
    var all = new ArrayList<Watched>();
    for (var its : calls.getOrDefault(owner, Map.of()).entrySet()) {
      Set<Arrival.Caller> callers = its.getValue().keySet();
      all.add(
          new Watched(
              its.getKey(), callers.size() > MOST_ASKED ? List.of() : List.copyOf(callers)));
    }
    return all;
  }
}
