package dev.tidemark.store;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets one kind of store request done although some attempts fail, dawdle or hang. A failed attempt
 * is replaced at once. A slow one is joined by another, and the first to succeed wins. A store that
 * asks for fewer requests gets no hedges, and retries as the {@link Throttle} allows. A request
 * fails once each of its attempts has failed or hung, or once it has been held back for too long.
 */
final class Hedger {
  static final int MAX_ATTEMPTS = 6;

  /** Above this size a request's time is mostly transfer, which a second attempt only slows. */
  private static final long SMALL_BYTES = 2 << 20;

  static final long UNHEDGED_BYTES = SMALL_BYTES + 1;

  private static final double HEDGE_AT_MEDIANS = 2;
  private static final long MIN_HEDGE_MS = 30;
  private static final long USUAL_BYTES_PER_MS = 50_000;

  /** Hedges add at most this share of requests, so that they cannot sink a struggling store. */
  private static final double HEDGE_SHARE = 0.25;

  private static final double MAX_SAVED_HEDGES = 40;

  /**
   * Where more than that share are slow, hedges run out. So some are kept for the attempts that
   * need them most: those that have taken {@link #LATE} times as long as a slow one.
   */
  private static final double KEPT_FOR_LATE = 20;

  private static final int LATE = 3;

  /** An attempt is taken to hang after this long, plus its bytes at the slowest rate. */
  private static final long HANG_MS = 2_000;

  private static final long SLOWEST_BYTES_PER_MS = 100;
  private static final long PAUSE_AFTER_FAILURE_MS = 10;

  /** How long a request may be held back. Until then, refusals use up none of its attempts. */
  private static final long THROTTLED_MS = 5_000;

  private final ExecutorService threads;
  private final Throttle throttle = new Throttle(Hedger::nowMs);
  private double medianMs = MIN_HEDGE_MS / HEDGE_AT_MEDIANS;
  private double savedHedges = MAX_SAVED_HEDGES;

  private final Trouble trouble = new Trouble(Hedger::nowMs);

  /** One attempt at a request. It must end when its thread is interrupted. */
  interface Attempt<T> {
    T make() throws IOException;

    /** While this rises, the store is still answering, and the request does not hang. */
    default long progress() {
      return 0;
    }
  }

  Hedger(ExecutorService threads) {
    this.threads = threads;
  }

  Optional<String> trouble() {
    return trouble.reason();
  }

  /** For a listing or a batch of deletes, which may be long and which nobody waits for. */
  <T> T runPatiently(String key, Attempt<T> attempt) throws IOException {
    return run(key, UNHEDGED_BYTES, attempt, _ -> {}, true);
  }

  /**
   * Runs attempts until one succeeds, and interrupts the others.
   *
   * @param key what the request is for, or the folder of that
   * @param discard gets the result of each attempt that succeeds too late
   */
  <T> T run(String key, long bytes, Attempt<T> attempt, Consumer<T> discard) throws IOException {
    return run(key, bytes, attempt, discard, false);
  }

  private <T> T run(String key, long bytes, Attempt<T> attempt, Consumer<T> discard, boolean recurs)
      throws IOException {
    try (var race = new RunningAttempts<>(threads, attempt, discard);
        Trouble.Request _ = trouble.begin(hangMs(bytes))) {
      T result = run(key.substring(0, key.indexOf('/') + 1), bytes, race);
      trouble.succeeded();
      return result;
    } catch (InterruptedException e) {
      throw Interruptible.interrupted(e);
    } catch (IOException e) {
      trouble.failed(String.valueOf(e.getMessage()), recurs);
      throw e;
    }
  }

  private <T> T run(String folder, long bytes, RunningAttempts<T> race)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    IOException failure = new IOException("the store did not answer");
    boolean mayRetry = true;
    long giveUpAtMs = nowMs() + THROTTLED_MS;
    int refusals = 0;
    for (int sent = 1; mayRetry; sent++) {
      int made = sent - refusals;
      mayRetry = made < MAX_ATTEMPTS;
      throttle.awaitTurn(folder, giveUpAtMs);
      race.add();
      Future<T> done = await(race, bytes, made <= 2 && !throttle.isOn(folder));
      while (done != null) {
        try {
          T result = Interruptible.resultOf(done);
          throttle.accepted(folder);
          succeeded(bytes, (System.nanoTime() - start) / 1e6);
          return result;
        } catch (SlowDownException e) {
          long refusedSinceMs = throttle.refused(folder);
          if (++refusals == 1) {
            giveUpAtMs = refusedSinceMs + THROTTLED_MS;
          }
          mayRetry = nowMs() < giveUpAtMs;
          failure = e;
        } catch (IOException e) {
          failure = e;
        }
        // S3 refuses a hedge while the upload that it doubles is under way, as it would every
        // retry. Giving up then would cancel an upload that was about to succeed (S3FailureTest).
        boolean turnedAway =
            failure instanceof ConflictException || failure instanceof SlowDownException;
        if (race.anyOpen() && (!mayRetry || turnedAway)) {
          done = race.poll(hangMs(bytes));
        } else {
          done = null;
          Thread.sleep(
              mayRetry && !(failure instanceof SlowDownException)
                  ? PAUSE_AFTER_FAILURE_MS * (made - 1) * (made - 1)
                  : 0);
        }
      }
    }
    throw failure;
  }

  /** The next attempt to end, or null if it is time for another. */
  private <T> @Nullable Future<T> await(RunningAttempts<T> race, long bytes, boolean mayHedge)
      throws InterruptedException {
    if (bytes <= SMALL_BYTES && mayHedge) {
      long slowMs = hedgeAfterMs(bytes);
      Future<T> done = race.poll(slowMs);
      if (done != null || takeHedge(KEPT_FOR_LATE)) {
        return done;
      }
      done = race.poll((LATE - 1) * slowMs);
      if (done != null || takeHedge(0)) {
        return done;
      }
    }
    return race.poll(hangMs(bytes));
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  private static long hangMs(long bytes) {
    return HANG_MS + bytes / SLOWEST_BYTES_PER_MS;
  }

  private synchronized long hedgeAfterMs(long bytes) {
    return Math.max(MIN_HEDGE_MS, (long) (HEDGE_AT_MEDIANS * medianMs))
        + bytes / USUAL_BYTES_PER_MS;
  }

  private synchronized boolean takeHedge(double keep) {
    if (savedHedges < keep + 1) {
      return false;
    }
    savedHedges--;
    return true;
  }

  /** Nudges the estimate towards each sample, so it settles where half of them lie on each side. */
  private synchronized void succeeded(long bytes, double tookMs) {
    if (bytes <= SMALL_BYTES) {
      medianMs *= tookMs > medianMs ? 1.03 : 1 / 1.03;
    }
    savedHedges = Math.min(MAX_SAVED_HEDGES, savedHedges + HEDGE_SHARE);
  }
}
