package dev.tidemark.node.relay;

import dev.tidemark.core.entry.Patience;
import dev.tidemark.core.entry.PeerHealth;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call that any of several processes can answer. The next is asked when the last refuses or is
 * slow, and the first answer wins, so the call must be safe to repeat.
 */
public final class Race<T> {
  /**
   * How to run a race.
   *
   * @param call asks one of the candidates
   * @param elsewhere whether another candidate might do better than this refusal
   */
  public record Rules<T>(
      Function<String, CompletableFuture<T>> call,
      Patience patience,
      Predicate<ErrorCode> elsewhere) {}

  /**
   * Asks whether a candidate that has yet to answer is merely busy. If the question gets no answer,
   * the next is asked at once, however long the call might take.
   */
  public interface Probe {
    CompletableFuture<Boolean> isBusy(String candidate);
  }

  private static final int MAX_ATTEMPTS = 4;
  private static final long PROBE_EVERY_MS = 500;

  @SuppressWarnings("StaticAssignmentOfThrowable") // A marker, known by identity and never thrown.
  private static final TidemarkException CALLED_OFF =
      new TidemarkException(ErrorCode.UNAVAILABLE, "called off");

  private final Wire wire;
  private final PeerHealth peers;
  private final Rules<T> rules;
  private final List<String> candidates;
  private final Completer<T> outcome = new Completer<>();
  private final Queue<CompletableFuture<T>> attempts = new ConcurrentLinkedQueue<>();

  /** Only a call that changes something has one. */
  private final @Nullable Probe probe;

  // Guarded by this. A hedge may start on one event loop just as a refusal arrives on another. If
  // both went ahead, a write would be saved after its caller was told that it was not (RaceTest).
  private int started;
  private int running;
  private boolean inDoubt;
  private boolean lost;

  private Race(
      Wire wire, PeerHealth peers, List<String> candidates, Rules<T> rules, @Nullable Probe probe) {
    this.probe = probe;
    this.wire = wire;
    this.peers = peers;
    this.candidates = candidates;
    this.rules = rules;
  }

  /** Tries the responsive candidates first, and otherwise keeps their order. There must be one. */
  public static <T> CompletableFuture<T> run(
      Wire wire, PeerHealth peers, List<String> candidates, Rules<T> rules) {
    return start(wire, peers, candidates, rules, null);
  }

  /**
   * Like {@link #run}, for a call that changes something. Such calls come too seldom for a silence
   * to mean much, and a second attempt doubles the work, so a slow candidate is probed first. The
   * attempts that lose are called off, and so are all if the race's own future is failed. Its
   * refusal says so if any attempt may yet take effect.
   */
  public static <T> CompletableFuture<T> change(
      Wire wire, PeerHealth peers, List<String> candidates, Rules<T> rules, Probe probe) {
    return start(wire, peers, candidates, rules, probe);
  }

  private static <T> CompletableFuture<T> start(
      Wire wire, PeerHealth peers, List<String> candidates, Rules<T> rules, @Nullable Probe probe) {
    long nowMs = wire.nowMs();
    var ordered = new ArrayList<String>();
    var avoided = new ArrayList<String>(0);
    candidates.forEach(id -> (peers.get(id).avoided(nowMs) ? avoided : ordered).add(id));
    ordered.addAll(avoided);
    var race =
        new Race<>(
            wire, peers, ordered.subList(0, Math.min(ordered.size(), MAX_ATTEMPTS)), rules, probe);
    CompletableFuture<T> result = race.outcome.open();
    race.tryNext();
    var _ = result.whenComplete((_, _) -> race.callOff());
    return result;
  }

  private void callOff() {
    for (CompletableFuture<T> attempt : attempts) {
      if (probe != null && !attempt.isDone()) {
        attempt.completeExceptionally(CALLED_OFF);
      }
    }
  }

  private synchronized @Nullable String takeNext() {
    if (lost || outcome.isGiven() || started == candidates.size()) {
      return null;
    }
    running++;
    return candidates.get(started++);
  }

  private void tryNext() {
    String candidate = takeNext();
    if (candidate == null) {
      return;
    }
    PeerHealth.Peer peer = peers.get(candidate);
    long sentAtMs = wire.nowMs();
    peer.asked(sentAtMs);
    CompletableFuture<T> call = rules.call().apply(candidate);
    attempts.add(call);
    if (outcome.isGiven()) {
      callOff();
    }
    hedgeLater(call.handle((_, _) -> false), candidate, sentAtMs);
    var _ =
        call.whenComplete(
            (answer, failure) -> {
              attempts.removeIf(CompletableFuture::isDone);
              if (failure == null) {
                rules.patience().answered(peer, 0, sentAtMs, wire.nowMs());
                outcome.give(answer, null);
              } else if (!CALLED_OFF.equals(failure)) {
                failed(peer, Failures.refusal(failure));
              }
            });
  }

  /** {@code waiting} ends with the attempt, or when the next is asked beside it. */
  private void hedgeLater(CompletableFuture<Boolean> waiting, String candidate, long sentAtMs) {
    long promptMs = rules.patience().promptMs();
    Runnable check =
        () -> {
          if (rules.patience().isOver(peers.get(candidate), sentAtMs, wire.nowMs())) {
            hedge(waiting);
          } else {
            probe(waiting, candidate);
            hedgeLater(waiting, candidate, sentAtMs);
          }
        };
    long afterMs = probe == null ? promptMs : Math.min((promptMs + 1) / 2, PROBE_EVERY_MS);
    Future<?> hedge = wire.eventLoop().schedule(check, afterMs, TimeUnit.MILLISECONDS);
    var _ = waiting.whenComplete((_, _) -> hedge.cancel(false));
  }

  private void hedge(CompletableFuture<Boolean> waiting) {
    if (waiting.complete(true)) {
      tryNext();
    }
  }

  private void probe(CompletableFuture<Boolean> waiting, String candidate) {
    if (probe != null) {
      long askedAtMs = wire.nowMs();
      PeerHealth.Peer peer = peers.get(candidate);
      var _ =
          probe
              .isBusy(candidate)
              .whenComplete(
                  (busy, failure) -> {
                    if (failure == null && busy) {
                      rules.patience().answered(peer, 0, askedAtMs, wire.nowMs());
                    } else if (failure != null && Failures.refusal(failure).code().leavesDoubt()) {
                      peer.failed(Failures.refusal(failure).code(), wire.nowMs());
                      hedge(waiting);
                    }
                  });
    }
  }

  private void failed(PeerHealth.Peer peer, TidemarkException refusal) {
    peer.failed(refusal.code(), wire.nowMs());
    if (rules.elsewhere().test(refusal.code())) {
      tryNext();
    }
    verdictAfter(refusal).ifPresent(verdict -> outcome.give(null, verdict));
  }

  /**
   * The race is lost when its last attempt fails, or by a refusal that any candidate would give.
   */
  private synchronized Optional<TidemarkException> verdictAfter(TidemarkException refusal) {
    inDoubt |= probe != null && refusal.code().leavesDoubt();
    if (--running > 0 && refusal.code().httpStatus() >= 429) {
      return Optional.empty();
    }
    lost = true;
    boolean saysTooMuch = inDoubt && refusal.code().retryable() && !refusal.code().leavesDoubt();
    return Optional.of(
        saysTooMuch
            ? refusal.inDoubt()
            : refusal.ofOnlyAttempt(refusal.isOfOnlyAttempt() && started == 1));
  }
}
