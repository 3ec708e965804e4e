package dev.tidemark.core.write;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's own fences to one cell until they arrive. Any thread may use it.
 *
 * <p>A fence that was lost with the coordinators left its request in a slow worker, to be saved
 * over a later write. So it is repeated, and meanwhile the node passes on no call of that
 * collection. That also keeps an outage from piling fences up. See {@code OwedFencesTest}.
 */
public final class OwedFences {
  static final long PAUSE_MS = 200;

  /** Callers choose the names, so past this many no call of any collection is passed on. */
  static final int MAX_OWED = 4_096;

  private record Owed(String collection, Consumer<Outcome<Call.Fenced>> send) {}

  private final Hindsight.Clock clock;

  /** Only the first is under way, so that a new leader is not met with them all. */
  private final Deque<Owed> failed = new ArrayDeque<>();

  private final Map<String, Integer> counts = new HashMap<>();
  private @Nullable TidemarkException lastFailure;

  public OwedFences(Hindsight.Clock clock) {
    this.clock = clock;
  }

  /** Why a call of this collection may not be passed on now, if it may not. */
  public synchronized @Nullable TidemarkException obstacleTo(String collection) {
    return counts.containsKey(collection) || failed.size() >= MAX_OWED ? lastFailure : null;
  }

  public void fence(String collection, Consumer<Outcome<Call.Fenced>> send) {
    send.accept(
        new Outcome<>(
            _ -> {},
            why -> {
              if (mayPass(why) && owe(new Owed(collection, send), why)) {
                clock.after(PAUSE_MS, this::repeatFirst);
              }
            }));
  }

  /** A fence holds whether or not its collection is found. */
  private static boolean mayPass(TidemarkException why) {
    return why.code().retryable() || why.code() == ErrorCode.INTERNAL;
  }

  /** Says whether it is the only one. */
  private synchronized boolean owe(Owed owed, TidemarkException why) {
    lastFailure =
        new TidemarkException(
            why.code().retryable() ? why.code() : ErrorCode.UNAVAILABLE,
            "this node has yet to fence an earlier call: " + why.getMessage());
    counts.merge(owed.collection(), 1, Integer::sum);
    failed.add(owed);
    return failed.size() == 1;
  }

  private void repeatFirst() {
    first().send().accept(new Outcome<>(_ -> ended(null), why -> ended(mayPass(why) ? why : null)));
  }

  private synchronized Owed first() {
    return failed.getFirst();
  }

  /** One that fails again goes last, since the others' collections may have room. */
  private synchronized void ended(@Nullable TidemarkException failure) {
    Owed owed = failed.remove();
    counts.computeIfPresent(owed.collection(), (_, count) -> count == 1 ? null : count - 1);
    if (failure != null) {
      owe(owed, failure);
    }
    if (!failed.isEmpty()) {
      clock.after(failure == null ? 0 : PAUSE_MS, this::repeatFirst);
    }
  }
}
