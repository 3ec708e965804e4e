package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.WorkerProtocol;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What query nodes ask of a worker. Large writes have their own lane, so small ones never wait. */
final class Writes implements AutoCloseable {
  private static final long SMALL_BYTES = 128 << 10;
  private static final int MAX_SMALL_WRITES = 512;
  private static final int MAX_LARGE_WRITES = 32;
  private static final Duration GRACE = Duration.ofSeconds(2);

  private final Sealer sealer;
  private final ExternalChanges external;
  private final WorkerMetrics metrics;
  private final WriteLane small;
  private final WriteLane large;
  private final long maxExternalBytes;

  Writes(CatalogClient catalog, ChangeBuilder builder, WorkerMetrics metrics, long heapBytes) {
    this.sealer = new Sealer(catalog, builder);
    this.external = new ExternalChanges(catalog, builder);
    this.metrics = metrics;
    this.small = new WriteLane("seal", MAX_SMALL_WRITES, heapBytes / 4);
    this.large = new WriteLane("large-seal", MAX_LARGE_WRITES, heapBytes - heapBytes / 4);
    this.maxExternalBytes = heapBytes / 8;
    metrics.gauge(
        "tidemark_worker_writes", "Writes in hand.", () -> small.inHand() + large.inHand());
  }

  Handlers handlers() {
    return new Handlers()
        .serve(
            WorkerProtocol.SEAL,
            (_, request) -> run(request.body().length, () -> sealer.seal(request)))
        .serve(WorkerProtocol.SUBMIT, (_, request) -> submit(request));
  }

  private CompletableFuture<Call.Saved> submit(WorkerProtocol.External request) {
    long bytes = ExternalChanges.bytesOf(request.change());
    if (bytes > maxExternalBytes) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "a worker with this heap verifies changes of up to "
              + maxExternalBytes
              + " bytes, and this one has "
              + bytes);
    }
    return run(bytes, () -> external.submit(request));
  }

  private CompletableFuture<Call.Saved> run(long bytes, BuildMemory.Work<Call.Saved> write) {
    long start = System.nanoTime();
    return (bytes <= SMALL_BYTES ? small : large)
        .run(bytes, write)
        .whenComplete((_, failure) -> metrics.writeEnded(failure, start));
  }

  @Override
  public void close() {
    small.stop(GRACE);
    large.stop(GRACE);
  }
}
