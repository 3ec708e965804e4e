package dev.tidemark.wire;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls to the leading coordinator. One is sent again when the leader changes, when it was lost, or
 * when the leader cannot take it yet. It is not sent again for being slow, and a refusal for load
 * goes to its caller. Only an uploaded write waits for a full queue: it would be built again, and a
 * 429 would deny what an earlier attempt may yet save in its name (the planner's {@code Uploads}).
 */
final class LeaderCalls {
  private static final int MAX_CALLS = 8192;
  private static final long FIRST_PAUSE_MS = 50;
  private static final long LONGEST_PAUSE_MS = 400;

  /** Small writes share a packet once there are so many a second: see {@link Cadence}. */
  private static final long APPENDS_PER_MS_OF_GAP = 1_500;

  private static final long LONGEST_GAP_MS = 2;

  private final EventLoop loop;
  private final Gathering appends;
  private final Supplier<@Nullable Connection> leader;
  private final Supplier<Optional<String>> absentMembers;
  private final Shares places = new Shares(MAX_CALLS);

  /** Confined to the event loop, as is every method but {@link #call}. */
  private final Set<Retried<?>> calls = new LinkedHashSet<>();

  LeaderCalls(
      EventLoop loop,
      Supplier<@Nullable Connection> leader,
      Supplier<Optional<String>> absentMembers) {
    this.loop = loop;
    this.absentMembers = absentMembers;
    this.leader = leader;
    var cadence = new Cadence(APPENDS_PER_MS_OF_GAP, LONGEST_GAP_MS, System.nanoTime());
    appends = new Gathering(loop, () -> cadence.gapAfter(1, System.nanoTime()));
  }

  /** See {@link CoordinatorLink#call(Call, long, Runnable)}. */
  <R> CompletableFuture<R> call(Call<R> call, long timeoutMs, Runnable inDoubt) {
    if (!places.tryTake(Call.collectionOf(call), 1)) {
      var full =
          new TidemarkException(ErrorCode.OVERLOADED, "too many calls await the coordinator");
      return CompletableFuture.failedFuture(waitsItsTurn(call) ? full.inDoubt() : full);
    }
    var retried = new Retried<>(call, inDoubt);
    if (loop.inEventLoop()) {
      retried.start(timeoutMs);
    } else {
      try {
        (call instanceof Call.Append ? appends : loop).execute(() -> retried.start(timeoutMs));
      } catch (RejectedExecutionException _) {
        return CompletableFuture.failedFuture(stopping());
      }
    }
    return retried.result;
  }

  void leaderChanged() {
    List.copyOf(calls).forEach(Retried::attempt);
  }

  void giveUp() {
    appends.runWaiting();
    List.copyOf(calls).forEach(call -> call.giveUp(stopping()));
  }

  private static boolean waitsItsTurn(Call<?> call) {
    return call instanceof Call.Submit submit && !submit.writes().isEmpty();
  }

  private static boolean isClientsChange(Call<?> call) {
    return call instanceof Call.Append
        || call instanceof Call.Guarded<?>
        || (call instanceof Call.Submit submit && !submit.writes().isEmpty());
  }

  private static TidemarkException stopping() {
    return new TidemarkException(ErrorCode.UNAVAILABLE, "the process is stopping");
  }

  /** One call and its attempts. Only the latest is listened to. */
  private final class Retried<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final Call<R> call;
    private final Runnable inDoubt;
    private @Nullable Future<?> deadline;
    private int attempts;

    /** How many of them a coordinator has ended for good, as it did not lead. */
    private int turnedAway;

    private long timeoutMs;
    private long pauseMs = FIRST_PAUSE_MS;
    private @Nullable CompletableFuture<byte[]> latest;
    private String obstacle = "no coordinator leads";

    Retried(Call<R> call, Runnable inDoubt) {
      this.call = call;
      this.inDoubt = inDoubt;
    }

    void start(long timeoutMs) {
      this.timeoutMs = timeoutMs;

      calls.add(this);
      deadline =
          loop.schedule(
              () ->
                  giveUp(
                      new TidemarkException(
                          ErrorCode.UNAVAILABLE,
                          "the catalog did not answer in "
                              + timeoutMs
                              + " ms: "
                              + absentMembers.get().orElse(obstacle))),
              timeoutMs,
              TimeUnit.MILLISECONDS);
      var _ = result.whenComplete((_, _) -> forgetIfCalledOff());
      attempt();
    }

    /** Its caller may fail the result, from any thread, and the call is then not sent any more. */
    private void forgetIfCalledOff() {
      if (!loop.inEventLoop()) {
        loop.execute(this::forgetIfCalledOff);
      } else if (finish() && attempts > 0) {
        inDoubt.run();
      }
    }

    /** Sends the call, unless it has to wait for a leader to announce itself. */
    void attempt() {
      Connection known = leader.get();
      if (known == null || known.isClosed() || result.isDone()) {
        return;
      }
      if (attempts > 0) {
        inDoubt.run();
      }
      int attempt = ++attempts;
      obstacle = known.peer() + " is silent";
      callOff();
      latest = known.call(CoordinatorProtocol.CALL, call, timeoutMs);
      var _ =
          latest
              .thenApply(reply -> Codec.<R>of(call.replyType()).fromBytes(reply))
              .whenComplete(
                  (reply, failure) -> {
                    if (failure != null) {
                      failed(attempt, Failures.refusal(failure));
                    } else if (finish()) {
                      result.complete(reply);
                    }
                  });
    }

    private void failed(int attempt, TidemarkException refusal) {
      if (attempt != attempts || !calls.contains(this)) {
        return;
      }
      switch (refusal.code()) {
        case NOT_LEADER -> {
          turnedAway++;
          retryLater(attempt, refusal);
        }
        case UNAVAILABLE, TIMEOUT -> retryLater(attempt, refusal);
        case INTERNAL -> giveUp(refusal);
        case OVERLOADED -> {
          if (waitsItsTurn(call)) {
            retryLater(attempt, refusal);
          } else {
            // A full queue has not looked at the catalog, and cannot speak for an earlier attempt.
            refuse(attempts == 1 ? refusal : refusal.inDoubt());
          }
        }
        default -> refuse(saysTooMuch(refusal) ? refusal.inDoubt() : refusal);
      }
    }

    /**
     * An attempt whose connection broke may still wait in the leader, and be saved after the next
     * has been refused for load. Its caller must fence it ({@code CoordinatorLinkTest}).
     */
    private boolean saysTooMuch(TidemarkException refusal) {
      return refusal.code().retryable() && isClientsChange(call) && attempts - turnedAway > 1;
    }

    private void retryLater(int attempt, TidemarkException refusal) {
      obstacle = refusal.getMessage();
      var _ = loop.schedule(() -> retry(attempt), pauseMs, TimeUnit.MILLISECONDS);
      pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    }

    private void refuse(TidemarkException refusal) {
      if (finish()) {
        result.completeExceptionally(refusal);
      }
    }

    private void retry(int failedAttempt) {
      if (failedAttempt == attempts) {
        String refusal = obstacle;
        attempt();
        obstacle = refusal; // It says more than that the new attempt has no answer yet.
      }
    }

    void giveUp(TidemarkException failure) {
      if (finish()) {
        if (attempts > 0) {
          inDoubt.run();
        }
        result.completeExceptionally(failure);
      }
    }

    private boolean finish() {
      if (!calls.remove(this)) {
        return false;
      }

      places.release(Call.collectionOf(call), 1);
      Objects.requireNonNull(deadline).cancel(false);
      callOff();
      return true;
    }

    private void callOff() {
      if (latest != null && !latest.isDone()) {
        latest.completeExceptionally(new TidemarkException(ErrorCode.UNAVAILABLE, "called off"));
      }
    }
  }
}
