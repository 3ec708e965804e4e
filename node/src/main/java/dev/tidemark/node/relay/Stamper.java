package dev.tidemark.node.relay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Hindsight;
import dev.tidemark.wire.KnownEpoch;
import dev.tidemark.wire.WorkerProtocol.Sealed;
import dev.tidemark.wire.WorkerProtocol.Stamp;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/**
 * Puts a {@link Stamp} on the writes that this node takes from clients for one cell.
 *
 * <p>It hears of a new collection only when a worker turns a write back. It then sends the write
 * again if the client still waits, which nobody does for a spare copy of one that has been
 * answered.
 */
public final class Stamper {
  private final KnownEpoch epoch;
  private final Hindsight newestCollection;

  public Stamper(KnownEpoch epoch, ScheduledExecutorService timer) {
    this.epoch = epoch;
    this.newestCollection = new Hindsight(timer);
  }

  /** Whether a write that arrived now could be stamped. */
  public boolean isReady() {
    return epoch.before(System.nanoTime()).isPresent();
  }

  /** Gives the write's change. {@code send} may make several copies, all with the one stamp. */
  public CompletableFuture<Long> save(
      Arrival arrival, Function<Stamp, CompletableFuture<Sealed>> send) {
    return save(arrival, newestCollection.before(arrival.readNanos()).orElse(0L), send);
  }

  private CompletableFuture<Long> save(
      Arrival arrival, long collection, Function<Stamp, CompletableFuture<Sealed>> send) {
    return epoch
        .before(arrival.readNanos())
        .map(known -> send.apply(new Stamp(known, collection)))
        .orElseGet(
            () -> unavailable("the write may be older than what this node knows of the cell"))
        .thenCompose(
            reply -> {
              if (reply.newerCollection() == 0) {
                return completedFuture(reply.change());
              }
              newestCollection.heard(reply.newerCollection(), Hindsight.DRAIN_MS);
              return arrival.abandoned().getAsBoolean()
                  ? unavailable("the client has hung up")
                  : save(arrival, reply.newerCollection(), send);
            });
  }

  private static <T> CompletableFuture<T> unavailable(String why) {
    return CompletableFuture.failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, why));
  }
}
