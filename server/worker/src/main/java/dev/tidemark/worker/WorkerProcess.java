package dev.tidemark.worker;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreConditions;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.AdminServer;
import dev.tidemark.wire.ArchiveRelay;
import dev.tidemark.wire.Closer;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.DirectoryLock;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.RecentObjects;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker. */
public final class WorkerProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);

  private final Closer parts;

  private final String address;
  private final JobLanes jobs;
  private final StoreClaim claim;
  private final WriteService writes;

  /** Takes the planner's messages and sends heartbeats, off the event loop and in one order. */
  private final ScheduledExecutorService control;

  /** Returns once it listens. It finds the leading coordinator in the background. */
  public static WorkerProcess start(WorkerConfig config) throws IOException {
    return start(config, Mounts.OF_SYSTEM);
  }

  static WorkerProcess start(WorkerConfig config, Mounts mounts) throws IOException {
    var parts = new Closer();
    try {
      return new WorkerProcess(config, mounts, parts);
    } catch (IOException | RuntimeException e) {
      parts.close();
      throw e;
    }
  }

  private WorkerProcess(WorkerConfig config, Mounts mounts, Closer parts) throws IOException {
    this.parts = parts;
    long heap = Runtime.getRuntime().maxMemory();
    parts.own(new DirectoryLock(config.dir()));
    Wire wire = parts.own(new Wire(config.id(), 1, config.wire()));
    var metrics = new WorkerMetrics();
    ObjectStore store = parts.own(ObjectStore.open(config.store(), metrics::storeRequestEnded));
    store.setConditions(StoreConditions.parse(config.storeConditions()));
    wire.faults()
        .watch(
            plan ->
                store.setConditions(StoreConditions.parse(config.storeConditions(), plan.store())));

    control = Executors.newSingleThreadScheduledExecutor(Threads.named("control"));
    var started = new CompletableFuture<WorkerProcess>();
    CoordinatorLink link =
        parts.own(
            new CoordinatorLink(
                wire,
                config.coordinators(),
                message -> {
                  // What comes too early is as good as lost, and the planner says it again.
                  if (started.isDone()) {
                    started.join().received(message);
                  }
                },
                ArchiveRelay.to(
                    store.archive(() -> started.join().claim.requireLatestStamp())::serve)));
    link.keepNotes(store.tenancy()::exchangeNotes);
    Reach.show(Reach.Kind.WORKER, wire, link);
    parts.<AutoCloseable>own(control::shutdownNow);

    WarmUp.run();
    var recent = new RecentObjects(heap / 8);
    var courier = new DirectDelivery(wire, link, recent);
    var catalog = new CatalogClient(link);
    var names = new FileNames(wire::cluster);
    var cache = new ObjectCache(config.dir().resolve("scratch"), store);
    cache.evictLeftovers();
    ChangeBuilder builder =
        parts.own(
            new ChangeBuilder(store, names, cache, Job.Carry.KEPT_MS, recent, catalog::forUpload));

    claim = parts.own(new StoreClaim(store, wire, catalog, link, mounts));
    var scrub = new Scrub(catalog, store, wire);
    var sweep = new Sweep(catalog, store, claim, names, scrub);
    wire.health()
        .require(claim::whyUnclaimed)
        .warn(claim::warning)
        .warn(cache::damage)
        .warn(scrub::warning)
        .warn(store::trouble);
    var runner =
        new JobRunner(
            catalog,
            courier,
            builder,
            store,
            sweep,
            new JobHeap(heap, builder.engine.buildsOnDisk()),
            config.slots());
    jobs = parts.own(new JobLanes(runner, config.slots(), link::send, metrics));
    metrics.gauge("tidemark_worker_jobs", "Jobs running or queued.", jobs::running);
    writes = parts.own(new WriteService(wire, catalog, courier, builder, metrics, heap / 2));
    String bound = wire.listen(config.listen(), writes.handlers());
    address = Objects.requireNonNullElse(config.advertise(), bound);
    wire.advertise(address);
    wire.health().watchReadiness(link::isConnected);
    if (config.admin() != null) {
      parts.own(new AdminServer(wire, config.admin(), link::isConnected, metrics.registry));
    }

    started.complete(this);
    var _ =
        Periodic.schedule(
            control, () -> jobs.beat(address), 0, Timing.HEARTBEAT_MS, TimeUnit.MILLISECONDS);
    var _ = Periodic.schedule(control, writes::forgetAbandoned, 1, 1, TimeUnit.MINUTES);
    var _ = Periodic.schedule(control, courier::forgetOldNodes, 1, 1, TimeUnit.MINUTES);
    var evictor = Executors.newSingleThreadScheduledExecutor(Threads.named("cache"));
    parts.<AutoCloseable>own(evictor::shutdownNow);
    var _ = Periodic.schedule(evictor, cache::evictExpired, 1, 1, TimeUnit.SECONDS);
    LOG.info("Worker {} listens on {}", config.id(), bound);
  }

  /** Where query nodes reach it. */
  public String address() {
    return address;
  }

  private void received(ToPeer message) {
    if (control.isShutdown()) {
      return;
    }
    if (message instanceof ToPeer.Work work) {
      control.execute(() -> jobs.accept(work));

    } else if (message instanceof ToPeer.Leading(long term, _, _, _, _) && jobs.enter(term)) {
      control.execute(() -> jobs.beat(address));
    }
  }

  /** Lets the writes in hand finish, and abandons its jobs, which the planner gives out again. */
  @Override
  public void close() {
    parts.close();
  }
}
