package dev.tidemark.coordinator;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.wire.Periodic;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a follower run a {@link Rehearsal} once it has caught up with a catalog that has a
 * collection, and again whenever the catalog's history has doubled.
 */
final class PlannerJitWarmup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerJitWarmup.class);

  private static final long FEWEST_BATCHES_BETWEEN = 2_000;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("planner-warmup").factory());
  private final CatalogReplica replica;
  private final PlannerSettings settings;
  private final BooleanSupplier leads;
  private final BooleanSupplier caughtUp;
  private long duePosition;
  private volatile boolean prepared;

  PlannerJitWarmup(
      CatalogReplica replica,
      PlannerSettings settings,
      BooleanSupplier caughtUp,
      BooleanSupplier leads) {
    this.caughtUp = caughtUp;
    this.replica = replica;
    this.settings = settings;
    this.leads = leads;
    var _ = Periodic.schedule(thread, this::tick, 0, Timing.TICK_MS, TimeUnit.MILLISECONDS);
  }

  /**
   * Whether it has run any rehearsal that was due when it caught up. In a rolling restart, the lead
   * comes to a member just after it has said that it is ready.
   */
  boolean isPrepared() {
    return prepared;
  }

  private void tick() {
    if (caughtUp.getAsBoolean()) {
      if (isDue()) {
        rehearse();
      } else {
        prepared = true;
      }
    }
  }

  private boolean isDue() {
    return replica.position() >= duePosition
        && replica.hasHadCollections()
        && !leads.getAsBoolean();
  }

  private void rehearse() {
    duePosition = 2 * replica.position();
    long start = System.nanoTime();
    try {
      int saved = new Rehearsal(new Catalog(replica.image()), settings).run(leads);
      // One that came before any collection could take a write has missed that path.
      duePosition += saved > 0 ? FEWEST_BATCHES_BETWEEN : 0;
      LOG.info(
          "Rehearsed a take-over with {} writes in {} ms",
          saved,
          (System.nanoTime() - start) / 1_000_000);
    } catch (RuntimeException | AssertionError e) {
      LOG.warn("A rehearsal of a take-over failed, which changes nothing", e);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
