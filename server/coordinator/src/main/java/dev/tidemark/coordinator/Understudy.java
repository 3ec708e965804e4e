package dev.tidemark.coordinator;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.wire.Periodic;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a follower run a {@link Rehearsal} whenever the catalog's history has doubled. */
final class Understudy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Understudy.class);

  /** A catalog that has taken fewer batches is small enough to be taken over cold. */
  private static final long FIRST_POSITION = 2_000;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("understudy").factory());
  private final CatalogReplica replica;
  private final PlannerSettings settings;
  private final BooleanSupplier leads;
  private long duePosition = FIRST_POSITION;

  Understudy(CatalogReplica replica, PlannerSettings settings, BooleanSupplier leads) {
    this.replica = replica;
    this.settings = settings;
    this.leads = leads;
    var _ = Periodic.schedule(thread, this::rehearseIfDue, 5, 5, TimeUnit.SECONDS);
  }

  private void rehearseIfDue() {
    long position = replica.position();
    if (position < duePosition || leads.getAsBoolean()) {
      return;
    }
    duePosition = 2 * position;
    long start = System.nanoTime();
    try {
      int saved = new Rehearsal(new Catalog(replica.image()), settings).run(leads);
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
