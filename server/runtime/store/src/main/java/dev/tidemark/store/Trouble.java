package dev.tidemark.store;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What is known to be wrong with one kind of store request. A success clears nothing, as a store
 * that failed a quarter of all requests then looked sound most of the time (TroubleTest).
 */
final class Trouble {
  static final long SHOWN_MS = 10_000;

  /** One that is under way, until it is closed. */
  final class Request implements AutoCloseable {
    private final long overdueAtMs;

    private Request(long overdueAtMs) {
      this.overdueAtMs = overdueAtMs;
    }

    @Override
    public void close() {
      open.remove(this);
    }
  }

  private final LongSupplier clockMs;
  private final Set<Request> open = ConcurrentHashMap.newKeySet();
  private @Nullable String failure;
  private long failedAtMs;
  private boolean untilSuccess;

  Trouble(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** One that {@code recurs} by itself, as a sweep's does, is shown until the next succeeds. */
  synchronized void failed(String why, boolean recurs) {
    failure = why;
    failedAtMs = clockMs.getAsLong();
    untilSuccess = recurs;
  }

  synchronized void succeeded() {
    untilSuccess = false;
  }

  /** Takes the time after which the request is taken to hang. */
  Request begin(long hangMs) {
    var request = new Request(clockMs.getAsLong() + hangMs);
    open.add(request);
    return request;
  }

  synchronized Optional<String> reason() {
    long nowMs = clockMs.getAsLong();
    boolean hangs = open.stream().anyMatch(request -> nowMs > request.overdueAtMs);
    return Optional.ofNullable(failure)
        .filter(_ -> untilSuccess || nowMs - failedAtMs < SHOWN_MS)
        .or(() -> hangs ? Optional.of("it does not answer") : Optional.empty());
  }
}
