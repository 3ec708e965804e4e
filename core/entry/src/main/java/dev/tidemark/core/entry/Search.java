package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One search at its entry, from admission to its outcome.
 *
 * <ol>
 *   <li>It waits until the gate's route is late enough and whole, and pins it.
 *   <li>It fans out. If that fails and the gate has a later route, it starts again there.
 *   <li>It fans out once more on the same route if its caller {@link Caller#asksAgain asks again},
 *       and once for each copy if that {@link Caller#goesInSteps goes in steps}.
 *   <li>Without a client's version it also waits for a confirmation, and starts again if that names
 *       a later version than it read.
 *   <li>If it does not suit its version's definition, it is refused for good only once a
 *       confirmation has said that there is no later one.
 * </ol>
 */
final class Search<P> {
  /** Every entry hears of a promotion at once, so one that is behind for longer is cut off. */
  static final long BEHIND_MS = 1_000;

  final String collection;
  final int number;
  private final QueryRouter entry;
  private final RoutePins gate;
  private final Read read;
  private final Caller<P> caller;
  private final Mailbox mailbox = new Mailbox();

  private long deadlineMs;
  private long minVersion;
  private long behindSinceMs = Long.MAX_VALUE;
  private volatile boolean awaitsConfirmation;

  /** Whether a confirmation has said that {@link #minVersion} names the newest definition. */
  private boolean definitionIsKnown;

  /** Why it did not suit the last version that it was tried at. */
  private @Nullable TidemarkException unsuited;

  private boolean registered;
  private boolean hasRoomToWait;
  private boolean ended;

  /** The pinned route and the attempt at it. Both are null while it waits at the gate. */
  private @Nullable Admission admission;

  private @Nullable FanOut<P> fanOut;

  /** The last step whose parts its caller was given. */
  private @Nullable FanOut<P> stepGiven;

  Search(
      QueryRouter entry,
      RoutePins gate,
      int number,
      String collection,
      Read read,
      long deadlineMs,
      Caller<P> caller) {
    this.entry = entry;
    this.gate = gate;
    this.number = number;
    this.collection = collection;
    this.read = read;
    this.deadlineMs = deadlineMs;
    this.caller = caller;
    if (read instanceof Read.Current current) {
      Long seen = current.minVersion();
      awaitsConfirmation = seen == null;
      minVersion = seen == null ? 0 : seen;
    }
  }

  boolean awaitsConfirmation() {
    return awaitsConfirmation;
  }

  void start() {
    on(
        () -> {
          if (awaitsConfirmation) {
            askForConfirmation();
          }
          admit();
        });
    on(this::register);
  }

  private void askForConfirmation() {
    takeRoomToWait();
    awaitsConfirmation = true;
    entry.confirmations.add(this, entry.nowMs());
  }

  Patience patience(long busyMs) {
    return new Patience(gate.latency.promptMs(), busyMs);
  }

  /** A search that has ended by now, as a light one on a whole replica has, takes no lock. */
  private void register() {
    if (!entry.runningRoom.tryTake(collection, 1)) {
      throw overloaded("are under way");
    }
    registered = true;
    entry.watch(this);
  }

  /** Those that wait have a limit of their own, so that they never crowd out the rest. */
  private void takeRoomToWait() {
    if (!hasRoomToWait && !entry.waitingRoom.tryTake(collection, 1)) {
      throw overloaded("wait for a version");
    }
    hasRoomToWait = true;
  }

  private TidemarkException overloaded(String why) {
    return new TidemarkException(
        ErrorCode.OVERLOADED, "too many searches of " + collection + " " + why + " on this node");
  }

  void routeChanged() {
    on(
        () -> {
          if (admission == null) {
            admit();
          }
        });
  }

  void answered(ShardRequest<P> ask, List<Part<P>> parts, int backlog) {
    long nowMs = entry.nowMs();
    patience(0).answered(ask.peer, backlog, ask.sentAtMs, nowMs);
    on(
        () -> {
          if (fanOut != null && ask.state != ShardRequest.State.ENDED) {
            gate.latency.add(nowMs - ask.sentAtMs);
            fanOut.answered(ask, parts);
            proceed();
          }
        });
  }

  void failed(ShardRequest<P> ask, TidemarkException why) {
    ask.peer.failed(why.code(), entry.nowMs());
    on(
        () -> {
          if (fanOut == null || ask.state == ShardRequest.State.ENDED) {
            return;
          }
          if (why.code().httpStatus() < 500 && !why.code().retryable()) {
            throw why; // The search itself is at fault, and every copy would say the same.
          }
          fanOut.failed(ask, why);
          proceed();
        });
  }

  void confirmed(long current, boolean redefined) {
    on(
        () -> {
          if (!awaitsConfirmation) {
            return;
          }
          awaitsConfirmation = false;
          if (current == 0) {
            throw new TidemarkException(
                ErrorCode.NOT_FOUND, "there is no collection named " + collection);
          }
          definitionIsKnown = !redefined;
          minVersion = Math.max(minVersion, redefined && unsuited != null ? current + 1 : current);
          if (admission != null && admission.served.version() >= current) {
            proceed();
          } else {
            admit();
          }
        });
  }

  void advance(long nowMs) {
    on(
        () -> {
          if (nowMs >= deadlineMs || nowMs - BEHIND_MS >= behindSinceMs) {
            throw timeout();
          }
          if (caller.hasGone()) {
            throw new TidemarkException(ErrorCode.BAD_REQUEST, "the client has hung up");
          }
          if (fanOut != null && fanOut.markOverdue(nowMs)) {
            proceed();
          }
        });
  }

  /** Runs one event. An exception from it is the search's refusal. */
  private void on(Runnable event) {
    mailbox.run(
        () -> {
          if (ended) {
            return;
          }
          try {
            event.run();
          } catch (RuntimeException | Error e) {
            end();
            caller.refuse(
                e instanceof TidemarkException refusal
                    ? refusal
                    : new TidemarkException(ErrorCode.INTERNAL, "the search failed: " + e, e));
          }
        });
  }

  private void admit() {
    unpin();
    switch (read) {
      case Read.NextPage page -> attempt(entry.cursors.resume(collection, page, entry.nowMs()));
      case Read.Current current -> admitAtGate(current.minChange());
    }
  }

  private void admitAtGate(long minChange) {
    for (Admission at = gate.admit(); at != null; at = gate.admit()) {
      if (at.spec.hasLost(minChange)) {
        at.references.release();
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "change "
                + minChange
                + " is lost: it is from before a restore, a forced restart or a lone coordinator's restart, and this collection never had it");
      }
      boolean behind = at.served.version() < minVersion;
      behindSinceMs = behind ? Math.min(behindSinceMs, entry.nowMs()) : Long.MAX_VALUE;
      if (!behind && at.route.whole() && at.served.through() >= minChange) {
        attempt(at);
        return;
      }
      at.references.release();
      takeRoomToWait();
      if (gate.await(at, this)) {
        return;
      }
    }
    end();
    caller.forward();
  }

  private void attempt(Admission at) {
    // Waiting for a seal pins nothing, so only from here is the time bounded.
    deadlineMs = Math.min(deadlineMs, entry.nowMs() + Timing.MAX_DEADLINE_MS);
    admission = at;
    ShardSet needed;
    try {
      needed = caller.prepare(at.spec);
    } catch (TidemarkException why) {
      awaitDefinition(why);
      return;
    }
    unsuited = null;
    ask(at, needed);
  }

  private void ask(Admission at, ShardSet shards) {
    fanOut = new FanOut<>(entry, this, at, caller.goesInSteps() ? ofOneCopy(at, shards) : shards);
    proceed();
  }

  private static ShardSet ofOneCopy(Admission at, ShardSet shards) {
    return at.route.copies().stream()
        .map(copy -> copy.shards().intersection(shards))
        .filter(some -> !some.isEmpty())
        .min(Comparator.comparingInt(ShardSet::size))
        .orElse(shards);
  }

  private void giveStep(Admission at, FanOut<P> step) {
    if (stepGiven == step) {
      return;
    }
    stepGiven = step;
    step.close();
    caller.takeStep(
        new Answer<>(at.spec, at.served.version(), at.served.through(), step.parts(), 0),
        next ->
            on(
                () -> {
                  if (fanOut == step) {
                    stepGiven = null;
                    ask(at, next);
                  }
                }));
  }

  /**
   * A field may have been added that this version lacks. Its caller has been told that it exists,
   * and would not try again after "no such field" ({@code QueryRouterTest}).
   */
  private void awaitDefinition(TidemarkException why) {
    if (definitionIsKnown || read instanceof Read.NextPage || why.code().retryable()) {
      throw why;
    }
    unsuited = why;
    unpin();
    if (!awaitsConfirmation) {
      askForConfirmation();
    }
  }

  private void proceed() {
    Admission at = Objects.requireNonNull(admission);
    FanOut<P> attempt = Objects.requireNonNull(fanOut);
    if (attempt.complete() && caller.goesInSteps()) {
      if (!attempt.needed.isEmpty()) {
        giveStep(at, attempt);
        return;
      }
    } else if (attempt.complete() && caller.asksAgain(attempt.parts())) {
      attempt.close();
      attempt = new FanOut<>(entry, this, at, attempt.needed);
      fanOut = attempt;
    }
    if (attempt.complete()) {
      if (!awaitsConfirmation) {
        answer(at, attempt.parts());
      }
      return;
    }
    List<ShardRequest<P>> asks;
    try {
      asks = attempt.plan(entry.nowMs());
    } catch (TidemarkException noCopyLeft) {
      Admission admitting = gate.peek();
      if (read instanceof Read.NextPage) {
        boolean current = admitting != null && admitting.served.version() == at.served.version();
        throw current || noCopyLeft.code() != ErrorCode.VIEW_NOT_HELD
            ? noCopyLeft
            : PinnedCursors.expired();
      }
      if (noCopyLeft.code() == ErrorCode.OVERLOADED || admitting == at) {
        throw noCopyLeft;
      }
      admit();
      return;
    }
    asks.forEach(caller::send);
  }

  private void answer(Admission at, List<Part<P>> parts) {
    long cursor =
        switch (read) {
          case Read.NextPage page -> page.cursor();
          case Read.Current current -> current.pin() ? entry.cursors.open(at, entry.nowMs()) : 0;
        };
    end();
    caller.answer(new Answer<>(at.spec, at.served.version(), at.served.through(), parts, cursor));
  }

  private TidemarkException timeout() {
    if (unsuited != null) {
      return new TidemarkException(
          ErrorCode.BEHIND,
          "this node may not have the collection's newest definition yet: "
              + unsuited.getMessage());
    }
    if (fanOut == null) {
      Admission admitting = gate.peek();
      if (admitting != null && !admitting.route.whole()) {
        return Route.notWhole(collection);
      }
      boolean forVersion = behindSinceMs != Long.MAX_VALUE;
      return new TidemarkException(
          ErrorCode.BEHIND,
          forVersion
              ? "this node has not reached version " + minVersion
              : "the change that was asked for is not in service yet");
    }
    return fanOut.complete() && awaitsConfirmation
        ? new TidemarkException(
            ErrorCode.UNAVAILABLE,
            "no coordinator confirmed the current version; a search with min_version needs none")
        : new TidemarkException(ErrorCode.TIMEOUT, "the search did not finish in time");
  }

  private void unpin() {
    if (fanOut != null) {
      fanOut.close();
      fanOut = null;
    }
    if (admission == null) {
      gate.forget(this);
    } else {
      admission.references.release();
      admission = null;
    }
  }

  private void end() {
    ended = true;
    awaitsConfirmation = false;
    unpin();
    if (hasRoomToWait) {
      entry.waitingRoom.release(collection, 1);
    }
    if (registered) {
      entry.runningRoom.release(collection, 1);
      entry.ended(this);
    }
  }
}
