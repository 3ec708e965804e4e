package dev.tidemark.coordinator;

import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.output.KeptStates;
import dev.tidemark.core.planner.Planner;
import dev.tidemark.core.planner.Responder;
import dev.tidemark.core.planner.feed.Floors;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One {@link Planner}, from its start until its copy of the catalog can no longer be trusted. Only
 * the planner's thread uses it.
 */
final class PlannerTerm {
  /** Calls wait here for their batch to commit, so a slow log must not let them pile up. */
  private static final int MAX_UNANSWERED = 4 * Inbox.MAX_CALLS;

  private final long raftTerm;
  private final PlannerLoop.Surroundings around;
  private final Executor courier;
  private final Runnable wake;
  private final long restores;

  /** The clock is read once, so that its jumps within a term change nothing. */
  private final long timeOfDayOffsetMs;

  private final Planner leader;
  private final Set<Inbox.Request<?>> unanswered =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<CompletableFuture<Boolean>> batches = new ArrayDeque<>();
  private final Deque<CompletableFuture<Boolean>> rounds = new ArrayDeque<>();
  private final Queue<Adviser.Question> answered = new ConcurrentLinkedQueue<>();

  PlannerTerm(
      long raftTerm,
      PlannerSettings settings,
      PlannerLoop.Surroundings around,
      Advisers advisers,
      Executor courier,
      Runnable wake) {
    this.courier = courier;
    this.wake = wake;
    this.raftTerm = raftTerm;
    this.around = around;
    restores = around.restores();
    timeOfDayOffsetMs = System.currentTimeMillis() - around.nowMs();
    Planner.Io io =
        new Planner.Io() {
          @Override
          public void append(RecordBatch batch) {
            batches.add(begin(() -> around.append(batch)));
          }

          @Override
          public void confirm() {
            rounds.add(begin(() -> around.confirm(raftTerm)));
          }

          @Override
          public void send(String peer, ToPeer message) {
            courier.execute(() -> around.send(peer, message));
          }

          @Override
          public void keepsFloors(Floors floors) {
            around.keepsFloors(raftTerm, floors);
          }

          @Override
          public boolean choosesFirstLevel() {
            return true;
          }

          @Override
          public KeptStates keptStates() {
            return around.keptStates();
          }

          @Override
          public void consult(Adviser.Question question) {
            advisers.think(question, answered::add);
          }
        };
    leader = new Planner(around.committed(), settings, io, around.nowMs());
    leader.resumeEpoch(around.epochAgeMs());
    around.peers().forEach(leader::connected);
    around.opening().ifPresent(call -> call(new Inbox.Called<>(call, new CompletableFuture<>())));
  }

  /** Has the courier ask the log, and the planner woken once the outcome can be read. */
  private CompletableFuture<Boolean> begin(Supplier<CompletableFuture<Boolean>> request) {
    CompletableFuture<Boolean> outcome =
        CompletableFuture.completedFuture(request).thenComposeAsync(Supplier::get, courier);
    var _ = outcome.whenComplete((_, _) -> wake.run());
    return outcome;
  }

  long raftTerm() {
    return raftTerm;
  }

  /** Tells the planner what has come through, and returns false if it must be discarded. */
  boolean settle() {
    return settle(batches, leader::committed)
        && settle(rounds, leader::confirmed)
        && around.restores() == restores;
  }

  /**
   * A restore is the one entry that no planner writes. A round does not notice it, so without the
   * check a status would miss the restored collections. See {@code PlannerLoopTest}.
   */
  private boolean settle(Deque<CompletableFuture<Boolean>> outcomes, Runnable success) {
    while (!outcomes.isEmpty() && outcomes.getFirst().isDone()) {
      if (!outcomes.remove().exceptionally(_ -> false).join() || around.restores() != restores) {
        return false;
      }
      success.run();
    }
    return true;
  }

  void handle(Inbox.Event event) {
    switch (event) {
      case Inbox.Linked(String peer, boolean connected) -> {
        if (connected) {
          leader.connected(peer);
        } else {
          leader.disconnected(peer);
        }
      }
      case Inbox.Received(String peer, FromPeer message) -> leader.receive(peer, message);
      case Inbox.Called<?> called -> call(called);
      case Inbox.Asked<?> asked -> ask(asked);
      case Inbox.Wake _ -> {}
    }
  }

  private <R> void call(Inbox.Called<R> called) {
    put(called, responder -> leader.call(called.call(), responder));
  }

  private <R> void ask(Inbox.Asked<R> asked) {
    put(asked, responder -> asked.question().accept(leader, responder));
  }

  private <R> void put(Inbox.Request<R> called, Consumer<Responder<R>> toPlanner) {
    CompletableFuture<R> answer = called.answer();
    if (unanswered.size() >= MAX_UNANSWERED) {
      answer.completeExceptionally(
          new TidemarkException(ErrorCode.OVERLOADED, "too many calls are waiting for the log"));
      return;
    }
    unanswered.add(called);
    Responder<R> responder =
        new Responder<>() {
          @Override
          public void reply(R value) {
            unanswered.remove(called);
            courier.execute(() -> answer.complete(value));
          }

          @Override
          public void refuse(TidemarkException refusal) {
            unanswered.remove(called);
            courier.execute(() -> answer.completeExceptionally(refusal));
          }
        };
    try {
      leader.setTimeOfDay(timeOfDayOffsetMs + around.nowMs());
      toPlanner.accept(responder);
    } catch (RuntimeException e) {
      // Not retryable, or its caller would bring down each new planner in turn.
      responder.refuse(
          new TidemarkException(
              ErrorCode.INTERNAL, "the planner failed; see the coordinator's log"));
      throw e;
    }
  }

  /** See {@link Planner#advance}. */
  boolean advance(long nowMs, boolean behind) {
    for (int left = answered.size(); left > 0; left--) {
      answered.remove().conclude();
    }
    leader.setTimeOfDay(timeOfDayOffsetMs + nowMs);
    return leader.advance(nowMs, behind);
  }

  /** See {@link Planner#restMs}. */
  long restMs() {
    return leader.restMs();
  }

  /** Sends the unanswered calls to the next planner, by way of their callers. */
  void end() {
    unanswered.forEach(PlannerTerm::refuseAsNotLeader);
    unanswered.clear();
  }

  static void refuseAsNotLeader(Inbox.Request<?> called) {
    called
        .answer()
        .completeExceptionally(
            new TidemarkException(ErrorCode.NOT_LEADER, "this coordinator does not lead"));
  }
}
