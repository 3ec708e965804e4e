package dev.tidemark.core.write;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's own fences to one cell until they arrive. Any thread may use it.
 *
 * <p>A fence that was lost with the coordinators left its request in a slow worker, to be saved
 * over a later write. So it is repeated, and no later call of that collection overtakes it: a call
 * waits for a fence's first attempt, and is refused once that has failed. That also keeps an outage
 * from piling fences up. A draft counts as its collection, since a publish or a following draft
 * carries changes from one to the other. See {@code OwedFencesTest}.
 */
public final class OwedFences {
  static final long PAUSE_MS = 200;

  /** Callers choose the names, so past this many no call of any collection is passed on. */
  static final int MAX_OWED = 4_096;

  private record Owed(String collection, Consumer<Outcome<Call.Fenced>> send) {}

  /** A fence's first attempt, with the calls that came between it and the next fence. */
  private static final class Sent {
    final List<Runnable> behind = new ArrayList<>();
    boolean ended;
  }

  private final Hindsight.Clock clock;

  /** By collection, oldest first. A call waits for no fence that came after it, so none starves. */
  private final Map<String, Deque<Sent>> underWay = new HashMap<>();

  /** Only the first is under way, so that a new leader is not met with them all. */
  private final Deque<Owed> failed = new ArrayDeque<>();

  private final Map<String, Integer> counts = new HashMap<>();
  private @Nullable TidemarkException lastFailure;

  public OwedFences(Hindsight.Clock clock) {
    this.clock = clock;
  }

  /** Runs {@code call} once the collection's fences so far have arrived, or refuses it. */
  public void admit(String name, Runnable call, Consumer<TidemarkException> refused) {
    String collection = DraftName.owner(name);
    Runnable decide =
        () -> Optional.ofNullable(obstacleTo(collection)).ifPresentOrElse(refused, call);
    if (!queues(collection, decide)) {
      decide.run();
    }
  }

  private synchronized boolean queues(String collection, Runnable call) {
    Deque<Sent> line = underWay.get(collection);
    return line != null && obstacleTo(collection) == null && line.getLast().behind.add(call);
  }

  /** Why a call of this collection may not be passed on now, if it may not. */
  synchronized @Nullable TidemarkException obstacleTo(String collection) {
    return counts.containsKey(collection) || failed.size() >= MAX_OWED ? lastFailure : null;
  }

  public void fence(String name, Consumer<Outcome<Call.Fenced>> send) {
    String collection = DraftName.owner(name);
    Sent sent = begin(collection);
    send.accept(
        new Outcome<>(
            _ -> end(collection, sent).forEach(Runnable::run),
            why -> {
              if (mayPass(why) && owe(new Owed(collection, send), why)) {
                clock.after(PAUSE_MS, this::repeatFirst);
              }
              end(collection, sent).forEach(Runnable::run);
            }));
  }

  private synchronized Sent begin(String collection) {
    var sent = new Sent();
    underWay.computeIfAbsent(collection, _ -> new ArrayDeque<>()).add(sent);
    return sent;
  }

  /** Gives the calls that have nothing left to wait for. */
  private synchronized List<Runnable> end(String collection, Sent sent) {
    sent.ended = true;
    Deque<Sent> line = Objects.requireNonNull(underWay.get(collection));
    var released = new ArrayList<Runnable>();
    while (!line.isEmpty() && line.getFirst().ended) {
      released.addAll(line.remove().behind);
    }
    if (line.isEmpty()) {
      underWay.remove(collection);
    }
    return released;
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
