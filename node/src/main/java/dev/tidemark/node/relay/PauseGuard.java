package dev.tidemark.node.relay;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Wire;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps a node that wakes from a long pause from passing on the writes that waited in it.
 *
 * <p>Their callers have long since saved them through another node, and the catalog knows a key for
 * only ten minutes. Saved again, their rows would replace later ones.
 */
public final class PauseGuard {
  private static final long LONG_PAUSE_MS = 60_000;

  /** Ample for the node to read what its sockets hold, and to refuse it. */
  private static final long DRAIN_MS = 10_000;

  private final LongSupplier clock;
  private long lookedAtMs;
  private long drainedAtMs = Long.MIN_VALUE;

  /** It looks at the clock each second, until the wire is closed. */
  public PauseGuard(Wire wire, LongSupplier clock) {
    this.clock = clock;
    this.lookedAtMs = clock.getAsLong();
    var _ = wire.eventLoops().scheduleWithFixedDelay(this::justWoke, 1, 1, TimeUnit.SECONDS);
  }

  /** Makes one attempt at a write, or refuses it with a retryable error. */
  public <T> CompletableFuture<T> send(Supplier<CompletableFuture<T>> write) {
    return justWoke()
        ? CompletableFuture.failedFuture(
            new TidemarkException(ErrorCode.UNAVAILABLE, "the node has just woken from a pause"))
        : write.get();
  }

  private synchronized boolean justWoke() {
    long nowMs = clock.getAsLong();
    if (nowMs - lookedAtMs >= LONG_PAUSE_MS) {
      drainedAtMs = nowMs + DRAIN_MS;
    }
    lookedAtMs = nowMs;
    return nowMs < drainedAtMs;
  }
}
