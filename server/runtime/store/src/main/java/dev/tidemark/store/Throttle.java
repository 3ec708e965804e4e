package dev.tidemark.store;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Holds one kind of request back while the store asks for fewer, no wider and no deeper than it
 * refuses them ({@code ThrottleTest}).
 *
 * <p>S3 limits each prefix by itself, so only a folder that was refused is held back. It may send
 * two requests for each that the store accepts, so its rate never falls below what is allowed. If
 * none is accepted, single requests probe the store at gaps that double.
 */
final class Throttle {
  private static final long FIRST_GAP_MS = 50;
  private static final long MAX_GAP_MS = 1_000;

  /** A folder is free again once it has had no refusal for this long. */
  private static final long CALM_MS = 2 * MAX_GAP_MS;

  private static final int TURNS_PER_SUCCESS = 2;
  private static final int MAX_SAVED_TURNS = 32;

  private static final class Folder {
    int turns;
    long acceptedAtMs;
    long refusedAtMs;
    long probeAtMs;

    Folder(long nowMs) {
      acceptedAtMs = nowMs;
      probeAtMs = nowMs + FIRST_GAP_MS;
    }

    boolean isCalm(long nowMs) {
      return nowMs - refusedAtMs >= CALM_MS;
    }
  }

  private final LongSupplier clockMs;
  private final Map<String, Folder> refused = new HashMap<>();

  Throttle(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  synchronized boolean isOn(String folder) {
    Folder state = refused.get(folder);
    return state != null && !state.isCalm(clockMs.getAsLong());
  }

  /** Returns when a request may be sent, or throws if that is not before the deadline. */
  synchronized void awaitTurn(String folder, long deadlineMs)
      throws IOException, InterruptedException {
    for (long waitMs = tryTurn(folder); waitMs > 0; waitMs = tryTurn(folder)) {
      long leftMs = deadlineMs - clockMs.getAsLong();
      if (leftMs <= 0) {
        throw new IOException("the store has asked for fewer requests to /" + folder);
      }
      wait(Math.min(waitMs, leftMs));
    }
  }

  /** Takes a turn and returns 0, or else says how long it is until the next probe. */
  synchronized long tryTurn(String folder) {
    long nowMs = clockMs.getAsLong();
    Folder state = refused.get(folder);
    if (state == null || state.isCalm(nowMs)) {
      return 0;
    }
    if (state.turns > 0) {
      state.turns--;
    } else if (nowMs < state.probeAtMs) {
      return state.probeAtMs - nowMs;
    }
    state.probeAtMs = nowMs + Math.clamp(nowMs - state.acceptedAtMs, FIRST_GAP_MS, MAX_GAP_MS);
    return 0;
  }

  /** Returns the time since which the folder has had nothing but refusals. */
  synchronized long refused(String folder) {
    long nowMs = clockMs.getAsLong();
    if (!isOn(folder)) {
      refused.values().removeIf(state -> state.isCalm(nowMs));
    }
    Folder state = refused.computeIfAbsent(folder, _ -> new Folder(nowMs));
    state.refusedAtMs = nowMs;
    return state.acceptedAtMs;
  }

  synchronized void accepted(String folder) {
    Folder state = refused.get(folder);
    if (state != null) {
      state.acceptedAtMs = clockMs.getAsLong();
      state.turns = Math.min(MAX_SAVED_TURNS, state.turns + TURNS_PER_SUCCESS);
      notifyAll();
    }
  }
}
