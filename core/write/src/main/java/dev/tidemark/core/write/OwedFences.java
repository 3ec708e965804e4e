package dev.tidemark.core.write;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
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
import java.util.stream.Stream;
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

  /** So many are repeated at once, which share a log entry. More could swamp a new leader. */
  static final int BATCH = 128;

  private record Owed(String collection, Consumer<Outcome<Call.Fenced>> send) {}

  /** A fence's first attempt, with the calls that came between it and the next fence. */
  private static final class Sent {
    final List<Runnable> behind = new ArrayList<>();
    boolean ended;
  }

  private final DelayedTokenSource.Clock clock;

  /** By collection, oldest first. A call waits for no fence that came after it, so none starves. */
  private final Map<String, Deque<Sent>> underWay = new HashMap<>();

  /** Those that wait to be repeated. */
  private final Deque<Owed> failed = new ArrayDeque<>();

  /** How many are owed in all, and how many of those are being repeated now. */
  private int owing;

  private int repeating;
  private boolean someArrived;

  private final Map<String, Integer> counts = new HashMap<>();
  private @Nullable TidemarkException lastFailure;

  public OwedFences(DelayedTokenSource.Clock clock) {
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
    return counts.containsKey(collection) || owing >= MAX_OWED ? lastFailure : null;
  }

  public void fence(String name, Consumer<Outcome<Call.Fenced>> send) {
    String collection = DraftName.owner(name);
    Sent sent = begin(collection);
    send.accept(
        new Outcome<>(
            _ -> end(collection, sent).forEach(Runnable::run),
            why -> {
              if (mayPass(why) && owe(new Owed(collection, send), why)) {
                clock.after(PAUSE_MS, () -> repeat(1));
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
    return ++owing == 1;
  }

  private void repeat(int most) {
    for (Owed owed : take(most)) {
      owed.send()
          .accept(
              new Outcome<>(_ -> ended(owed, null), why -> ended(owed, mayPass(why) ? why : null)));
    }
  }

  private synchronized List<Owed> take(int most) {
    repeating = Math.min(most, failed.size());
    someArrived = false;
    return Stream.generate(failed::remove).limit(repeating).toList();
  }

  /**
   * One that fails again goes last, since the others' collections may have room. While none
   * arrives, one at a time finds out whether the coordinators are back.
   */
  private synchronized void ended(Owed owed, @Nullable TidemarkException failure) {
    owing--;
    counts.computeIfPresent(owed.collection(), (_, count) -> count == 1 ? null : count - 1);
    if (failure == null) {
      someArrived = true;
    } else {
      owe(owed, failure);
    }
    if (--repeating == 0 && !failed.isEmpty()) {
      int most = someArrived ? BATCH : 1;
      clock.after(someArrived ? 0 : PAUSE_MS, () -> repeat(most));
    }
  }
}
