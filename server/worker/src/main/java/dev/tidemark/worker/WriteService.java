package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Sealer;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.status.Stage;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Outcomes;
import dev.tidemark.wire.Requester;
import dev.tidemark.wire.TraceNotes;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WorkerProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What query nodes ask of a worker. Large writes have their own lane, so small ones never wait. */
final class WriteService implements AutoCloseable {
  static final long SMALL_BYTES = Call.Append.MAX_BYTES;
  private static final int MAX_SMALL_WRITES = 512;
  private static final int MAX_LARGE_WRITES = 32;
  private static final Duration GRACE = Duration.ofSeconds(2);

  private final Threads threads = new Threads();
  private final Sealer<SealSteps.Request, SealSteps.Parsed> sealer;

  private final ExternalChanges external;
  private final Wire wire;
  private final SealSteps steps;
  private final ArrivingBodies bodies;
  private final WorkerMetrics metrics;
  private final WriteLane small;
  private final WriteLane large;

  WriteService(
      Wire wire,
      CatalogClient catalog,
      DirectDelivery courier,
      ChangeBuilder builder,
      WorkerMetrics metrics,
      long heapBytes) {
    this.steps = new SealSteps(wire, catalog, courier, builder, threads.executor());
    this.sealer = new Sealer<>(steps);
    this.external = new ExternalChanges(catalog, builder, heapBytes / 8);

    this.wire = wire;
    this.bodies = new ArrivingBodies(heapBytes / 8, steps::prepare);
    this.metrics = metrics;
    this.small = new WriteLane("seal", MAX_SMALL_WRITES, heapBytes / 4);
    this.large = new WriteLane("large-seal", MAX_LARGE_WRITES, heapBytes - heapBytes / 4);

    metrics.gauge(
        "tidemark_worker_writes", "Writes in hand.", () -> small.inHand() + large.inHand());
  }

  Handlers handlers() {
    return new Handlers()
        .serve(WorkerProtocol.PING, (_, _) -> CompletableFuture.completedFuture(true))
        .serveWhileWanted(WorkerProtocol.SEAL, (caller, seal) -> seal(caller, seal, null))
        .receive(WorkerProtocol.PART, (caller, part) -> bodies.add(caller, part, wire.nowMs()))
        .serveWhileWanted(WorkerProtocol.SEAL_PARTS, this::sealParts)
        .serve(WorkerProtocol.SUBMIT, (_, request) -> submit(request))
        .serve(WorkerProtocol.REVISED_IDS, (_, page) -> revisedIds(page));
  }

  void forgetAbandoned() {
    bodies.forgetAbandoned(wire.nowMs());
  }

  private CompletableFuture<WorkerProtocol.Sealed> sealParts(
      Requester caller, WorkerProtocol.Seal seal) {
    ArrivingBodies.Whole body =
        bodies.take(caller.connection(), Objects.requireNonNull(seal.lines().ahead()).body());
    boolean known = body.rules().state() == Future.State.SUCCESS;
    return seal(caller, seal.withBody(body.bytes()), known ? body.rules().resultNow() : null);
  }

  /** With {@code likely} rules, it is parsed while the catalog is asked whether to build it. */
  private CompletableFuture<WorkerProtocol.Sealed> seal(
      Requester caller, WorkerProtocol.Seal seal, @Nullable BuildRules likely) {
    int bytes = seal.lines().body().length;
    int fields = likely == null ? CollectionSpec.MAX_FIELDS : likely.spec().fields().size();
    LongSupplier weight = () -> BuildMemory.weigh(seal.lines().body(), fields);
    var laps = new Laps();
    Supplier<CompletableFuture<Call.Saved>> save =
        () -> {
          laps.ended(Stage.WAIT);
          var request =
              new SealSteps.Request(
                  seal, caller, laps, likely == null ? null : steps.parseEarly(likely, seal));
          return Outcomes.<Call.Saved>future(outcome -> sealer.seal(request, outcome));
        };
    return timed(
        bytes,
        laps,
        () ->
            (bytes <= SMALL_BYTES ? small : large)
                .run(seal.collection(), bytes, weight, () -> Failures.await(save.get())));
  }

  private CompletableFuture<WorkerProtocol.Sealed> submit(WorkerProtocol.External request) {
    long bytes = external.weigh(request.change());
    var laps = new Laps();
    return timed(
        bytes,
        laps,
        () ->
            (bytes <= SMALL_BYTES ? small : large)
                .run(request.collection(), bytes, () -> external.submit(request, laps)));
  }

  private CompletableFuture<WorkerProtocol.Ids> revisedIds(WorkerProtocol.SegmentPage page) {
    long bytes = external.weigh(new Change.Seal(List.of(page.segment())));
    return (bytes <= SMALL_BYTES ? small : large)
        .run(page.collection(), bytes, () -> external.revisedIds(page));
  }

  private CompletableFuture<WorkerProtocol.Sealed> timed(
      long bytes, Laps laps, Supplier<CompletableFuture<Call.Saved>> write) {
    long start = System.nanoTime();
    return write
        .get()
        .whenComplete((_, failure) -> metrics.writeEnded(failure, start))
        .thenApply(
            saved -> {
              TraceNotes.Held held = laps.saved(wire.id());
              if (held != null) {
                metrics.sealed(bytes, held);
              }
              return new WorkerProtocol.Sealed(saved, held);
            });
  }

  @Override
  public void close() {
    small.stop(GRACE);
    large.stop(GRACE);
    threads.close();
  }
}
